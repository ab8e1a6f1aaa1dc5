//! Where a worker asks its group to start. That counts only for a new group, and is never dropped without a word.
//!
//! A program gives the same start each time it runs, so the group's own is accepted, with a warning. So is the head, which
//! is where a group starts anyway. Any other shows that someone means to move the group, and the controller refuses it.

use anabranch_model::{Checksum, Error, GroupName, Position, Result, codec};
use anabranch_platform::Env;
use anabranch_wire::calls::control::{GroupOrigin, ListGroups};

use super::member::Member;
use crate::{Start, Stream, position};

pub struct GroupStart {
    pub origin: GroupOrigin,
    asked: Option<Position>,
}

impl GroupStart {
    pub async fn resolve(source: &Stream, group: &GroupName, start: Start) -> Result<Self> {
        let (origin, asked) = match start {
            Start::Unspecified => (GroupOrigin::Head, None),
            Start::Head => (GroupOrigin::Head, Some(source.head().await?)),
            Start::Tail => (GroupOrigin::Tail, Some(source.tail().await?)),
            Start::Time(time) => {
                let (found, own) = (source.position_at(time).await, ListGroups { only: Some(group.clone()) });
                // Compaction passes any time in the end, and the program that made the group must still run.
                let is_outlived = matches!(found, Err(Error::Truncated { .. }))
                    && !source.hosts().query(&own).await?.is_empty();
                (
                    GroupOrigin::At(Checksum::of(&codec::encode(&time))),
                    (!is_outlived).then_some(found).transpose()?,
                )
            }
            Start::At(position) => {
                position::require_usable(&position, source).await?;
                (GroupOrigin::At(Checksum::of(&codec::encode(&position.places))), Some(position))
            }
        };
        Ok(Self { origin, asked })
    }

    /// The head is left to the controller, since retention may move it.
    pub fn position(&self) -> Option<Position> {
        self.asked.clone().filter(|_| self.origin != GroupOrigin::Head)
    }

    pub fn warn_unless_applied(self, env: &Env, member: &Member) {
        let Some(asked) = self.asked else { return };
        let (group, first_position) = (member.membership.group.clone(), member.first_position());
        let warn = async move {
            if first_position.await.is_some_and(|found| position::differ(&found, &asked)) {
                tracing::warn!(
                    "group {group} goes on from its last commit, and not from the start that was given, which counts only \
                     for a new group; to start there, stop its workers and reset or delete the group"
                );
            }
        };
        env.spawn(warn).detach();
    }
}
