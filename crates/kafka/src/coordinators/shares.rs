//! Keeps any one client from filling a shard. It may hold three quarters of what the others leave.

use anabranch_model::{ClientName, codec};
use kafka_protocol::ResponseError as Code;

use super::{Shard, Tables};
use crate::access::Actor;
use crate::failure::{Failure, Outcome};
use crate::tuning::MEMORY_BYTES_PER_ROW;

impl Shard {
    /// As [`Shard::require_room`], for bytes that a client's groups or transactional ids would gain.
    pub fn require_share(&self, actor: &Actor, bytes: usize) -> Outcome<()> {
        self.require_room(bytes)?;
        let is_fair = actor.is_admin
            || bytes == 0
            || self.percent_full(bytes) < 50
            || self.tables().bytes_of(&actor.client) + bytes <= 3 * self.free_bytes().saturating_sub(bytes);
        let why = "this client's groups and transactional ids take too much room";
        is_fair.then_some(()).ok_or_else(|| Failure::new(Code::PolicyViolation, why))
    }
}

impl Tables {
    fn bytes_of(&self, client: &Option<ClientName>) -> usize {
        let mut bytes = 0;
        for (name, _) in self.groups.iter().filter(|(_, group)| group.owner == *client) {
            let offsets =
                self.offsets_of(name).map(|(key, it)| key.0.len() + key.1.len() + it.metadata.len());
            let members = self.members_of(name).map(|member| 2 * (member.bytes() + member.assignment.len()));
            let sent = self.sent_to(name).map(|row| codec::encoded_bytes(&row));
            let rows = offsets
                .chain(members)
                .chain(sent)
                .chain([name.len()])
                .chain(self.memberships.get(name).map(|_| name.len()));
            bytes += rows.map(|bytes| MEMORY_BYTES_PER_ROW + bytes).sum::<usize>();
        }
        for row @ (id, _) in self.transactional_ids.iter().filter(|(_, row)| row.owner == *client) {
            let last_commit = self.last_commits.get(id).map_or(0, |_| MEMORY_BYTES_PER_ROW + id.len());
            let history =
                self.histories.get(id).map_or(0, |it| MEMORY_BYTES_PER_ROW + codec::encoded_bytes(&(id, it)));
            bytes += MEMORY_BYTES_PER_ROW + codec::encoded_bytes(&row) + last_commit + history;
        }
        bytes
    }
}
