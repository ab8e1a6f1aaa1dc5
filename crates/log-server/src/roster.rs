//! Keeps the list of the cluster's log servers on this one's disk, so that a rebuild of the registry knows whom to wait for.
//!
//! A new server joins only once its witnesses have stored a list that has it (`join`). So a rebuild that hears from every
//! server on every list that it finds has missed none.
//!
//! The list has each server's mark as well, which shows a rebuild whether a disk is an old copy. It makes no request of its own
//! for those, so they are fresh only at the server that publishes their total (`mark_total`).

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use anabranch_model::{NodeName, Result};
use anabranch_platform::{Disk, Env};
use anabranch_registry::rebuild::{Generation, Roster, RosterEntry};
use anabranch_registry::records::LogServerRecord;
use anabranch_registry::{Marks, Registry};
use anabranch_wire::calls::log_server::MarkNumber;
use tokio::sync::{Notify, watch};

use crate::folder::disk_failed;
use crate::tuning::FULL_DISK_RETRY;
use crate::two_copies::TwoCopies;

const FILE_NAMES: [&str; 2] = ["roster-a", "roster-b"];

pub struct RosterFile {
    copies: TwoCopies,
    /// `None` if the disk has none that is intact.
    pub stored: Option<Roster>,
}

impl RosterFile {
    /// For each of its two files. An entry takes about 120 bytes.
    pub fn room_bytes(budget_bytes: u64, block_bytes: u64) -> u64 {
        (budget_bytes / 4096).clamp(1 << 10, 256 << 10).next_multiple_of(block_bytes)
    }

    pub async fn read(disk: &Arc<dyn Disk>) -> Result<Self> {
        let (copies, body) = TwoCopies::read(disk, FILE_NAMES).await;
        Ok(Self { copies, stored: body.as_deref().map(Roster::decode).transpose()? })
    }

    pub fn generation(&self) -> Generation {
        self.stored.as_ref().map(|it| it.generation).unwrap_or_default()
    }

    /// From now on, the disk refuses the registries before this one. Both files get it, so that damage to one changes nothing.
    pub async fn adopt(&mut self, registry: &Registry, generation: Generation) -> Result<()> {
        let roster = Roster { generation, ..self.stored.clone().unwrap_or_default() };
        for _ in FILE_NAMES {
            self.copies.write(&roster.encode(registry)?).await.map_err(disk_failed)?;
        }
        self.stored = Some(roster);
        Ok(())
    }
}

/// Joins the task that keeps the roster to the rest of the server.
pub struct RosterKeeper {
    /// The latest that any part of the server has read.
    marks: watch::Sender<Marks>,
    fresh_marks_wanted: Notify,
    /// This server's own in the stored roster. That lists every server which had made a mark before this one was made.
    stored_mark: watch::Sender<MarkNumber>,
    room_bytes: u64,
}

impl RosterKeeper {
    pub fn new(marks: Marks, room_bytes: u64) -> Self {
        let (marks, stored_mark) = (watch::Sender::new(marks), watch::Sender::default());
        Self { marks, fresh_marks_wanted: Notify::new(), stored_mark, room_bytes }
    }

    pub fn offer(&self, marks: &Marks) {
        self.marks.send_if_modified(|known| {
            let is_later = marks.total() > known.total();
            if is_later {
                known.clone_from(marks);
            }
            is_later
        });
    }

    /// Gives `mark`, or an earlier one if the stored roster is older. It is then soon replaced.
    pub fn limit(&self, mark: MarkNumber) -> MarkNumber {
        let stored = *self.stored_mark.borrow();
        if stored < mark {
            self.fresh_marks_wanted.notify_one();
        }
        stored.min(mark)
    }

    pub async fn run(
        &self,
        env: &Env,
        registry: &Registry,
        own: &NodeName,
        mut file: RosterFile,
    ) -> Result<Infallible> {
        let (mut servers, mut offers) = (registry.follow::<LogServerRecord>(), self.marks.subscribe());
        let (mut unlisted, mut removed, mut is_wanted) = (BTreeSet::new(), BTreeSet::new(), false);
        drop(servers.next().await);
        loop {
            let listed = BTreeMap::from_iter(servers.view().values().map(|it| (it.name.clone(), it.clone())));
            let has_newcomer = listed.keys().any(|it| offers.borrow().of(it).is_none());
            // A removal must be in a roster that is later than any which lacks it.
            let mut stored_members = file.stored.iter().flat_map(|it| &it.members);
            let has_leaver =
                stored_members.any(|(name, it)| it.record.is_some() && !listed.contains_key(name));
            if is_wanted || has_newcomer || has_leaver {
                self.offer(&Marks::read(registry).await?);
            }
            let marks = offers.borrow_and_update().clone();
            let now_unlisted = BTreeSet::from_iter(marks.servers().filter(|it| !listed.contains_key(it)));
            if std::mem::replace(&mut unlisted, now_unlisted) != unlisted {
                removed = find_removed(registry, &unlisted).await?;
            }
            let entry = |name: NodeName| {
                let entry = RosterEntry { record: listed.get(&name).cloned(), mark: marks.of(&name) };
                (name, entry)
            };
            let members = marks.servers().filter(|it| !removed.contains(it)).map(entry).collect();
            let (generation, level) = (file.generation(), env.level().get());
            let roster =
                Roster { generation, level, total: marks.total(), members, removed: removed.clone() };
            if is_wanted || file.stored.as_ref().is_none_or(|stored| is_worth_storing(&roster, stored)) {
                let bytes = roster.encode(registry)?;
                match async {
                    file.copies.reserve(self.room_bytes).await.and(file.copies.write(&bytes).await)
                }
                .await
                {
                    Ok(()) => file.stored = Some(roster),
                    Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                        env.sleep(FULL_DISK_RETRY).await;
                        continue;
                    }
                    Err(error) => return Err(disk_failed(error)),
                }
                self.stored_mark.send_replace(marks.of(own).map(|it| it.number).unwrap_or_default());
            }
            is_wanted = tokio::select! {
                biased;
                () = self.fresh_marks_wanted.notified() => true,
                _ = offers.changed() => false,
                () = async { drop(servers.next().await) } => false,
            };
        }
    }
}

/// The others of `unlisted` are joining.
async fn find_removed(registry: &Registry, unlisted: &BTreeSet<NodeName>) -> Result<BTreeSet<NodeName>> {
    if unlisted.is_empty() {
        return Ok(BTreeSet::new());
    }
    let mut removed = &registry.ever_registered::<LogServerRecord>().await? & unlisted;
    if !removed.is_empty() {
        // The watch may lag.
        let listed = registry.list_patiently::<LogServerRecord>().await?.entries;
        listed.iter().for_each(|(_, it)| _ = removed.remove(&it.value.name));
    }
    Ok(removed)
}

/// Marks alone are worth a write once there is about one more for each server.
fn is_worth_storing(roster: &Roster, stored: &Roster) -> bool {
    let records =
        |it: &Roster| Vec::from_iter(it.members.iter().map(|(name, it)| (name.clone(), it.record.clone())));
    roster.total >= stored.total + roster.members.len() as u64
        || roster.level != stored.level
        || records(roster) != records(stored)
}
