//! What a keeper holds, and how it answers each call. Nothing here does I/O.

use std::collections::BTreeSet;

use anabranch_model::{BootId, LogId, NodeName};
use anabranch_wire::calls::keepers::{
    Ballot, ChangeKeepers, InstallKeepers, KeepLog, KeeperSet, KeeperStatus, Kept, KeptLog, KeptLogs, Vote,
};
use serde::{Deserialize, Serialize};

/// All that is stored.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    pub set: Option<KeeperSet>,
    pub promised: Ballot,
    pub accepted: Option<(Ballot, KeeperSet)>,
    pub logs: KeptLogs,
}

/// What has yet to be given to the disk.
#[derive(Default)]
pub struct Unsaved {
    pub logs: BTreeSet<LogId>,
    pub has_other_changes: bool,
}

pub struct KeeperState {
    name: NodeName,
    boot: BootId,
    /// The boots of which this one is known to remember every answer.
    earlier_boots: Vec<BootId>,
    contents: Contents,
    unsaved: Unsaved,
    changes: u64,
    /// How many of those its last vote from memory rested on.
    pub told_unsaved: u64,
    pub silent: BTreeSet<NodeName>,
}

impl KeeperState {
    pub fn new(name: NodeName, boot: BootId, earlier_boots: Vec<BootId>, contents: Contents) -> Self {
        Self {
            name,
            boot,
            earlier_boots,
            contents,
            unsaved: Unsaved::default(),
            changes: 0,
            told_unsaved: 0,
            silent: BTreeSet::new(),
        }
    }

    pub fn contents(&self) -> &Contents {
        &self.contents
    }

    /// The boot that its set names, if it can stand for that. Otherwise its own.
    pub fn counted_boot(&self) -> BootId {
        let named = self.contents.set.as_ref().and_then(|it| it.members.get(&self.name));
        named.copied().filter(|it| self.earlier_boots.contains(it)).unwrap_or(self.boot)
    }

    /// How many there have been. An answer waits until the disk has as many.
    pub fn changes(&self) -> u64 {
        self.changes
    }

    pub fn take_unsaved(&mut self) -> Unsaved {
        std::mem::take(&mut self.unsaved)
    }

    pub fn status(&self) -> KeeperStatus {
        let Contents { set, promised, accepted, .. } = &self.contents;
        let (set, is_sealed, silent) = (set.clone(), accepted.is_some(), self.silent.clone());
        KeeperStatus { boot: self.counted_boot(), set, promised: *promised, is_sealed, silent }
    }

    pub fn keep(&mut self, KeepLog { set, log, kept }: KeepLog) -> Kept {
        let boot = self.counted_boot();
        let Contents { set: own, accepted, logs, .. } = &mut self.contents;
        if let Some(later) = own.as_ref().filter(|own| own.number > set) {
            return Kept::Moved(later.clone());
        }
        let counts = own.as_ref().is_some_and(|own| own.number == set && own.names(&self.name, boot));
        if !counts || accepted.is_some() {
            return Kept::DoesNotCount;
        }
        let (held, has_record) = (logs.entry(log).or_default(), !kept.record.is_empty());
        if kept.claim < held.claim {
            return Kept::Superseded(held.claim.epoch);
        }
        if kept.claim > held.claim || kept.version > held.version {
            held.merge(kept);
            self.unsaved.logs.insert(log);
            self.changes += 1;
        }
        let record = if has_record { Vec::new() } else { held.record.clone() };
        Kept::Stored(KeptLog { record, ..*held })
    }

    pub fn vote(&mut self, ChangeKeepers { set, ballot, successor }: ChangeKeepers) -> Option<Vote> {
        let contents = &mut self.contents;
        contents.set.as_ref().filter(|own| own.number == set && ballot >= contents.promised)?;
        contents.promised = ballot;
        let mut logs = KeptLogs::new();
        if let Some(successor) = successor {
            (contents.accepted, logs) = (Some((ballot, successor)), contents.logs.clone());
        }
        self.note_change();
        Some(Vote { boot: self.counted_boot(), accepted: self.contents.accepted.clone(), logs })
    }

    pub fn install(&mut self, InstallKeepers { set, logs }: InstallKeepers) {
        if self.contents.set.as_ref().is_none_or(|own| own.number < set.number) {
            self.contents = Contents { set: Some(set), logs, ..Contents::default() };
            self.silent.clear();
            self.note_change();
        }
    }

    /// Has the disk take a write. The other keepers then find out if that is stuck.
    pub fn test_disk(&mut self) {
        self.changes += 1;
    }

    fn note_change(&mut self) {
        self.unsaved.has_other_changes = true;
        self.changes += 1;
    }
}

#[cfg(test)]
mod tests {
    use anabranch_model::OwnerEpoch;
    use anabranch_wire::calls::keepers::{Claim, RecordVersion, SetNumber};

    use super::*;

    fn keeper() -> (KeeperState, KeeperSet) {
        let name: NodeName = "a".parse().unwrap();
        let set = KeeperSet { number: SetNumber::default(), members: [(name.clone(), BootId(1))].into() };
        (
            KeeperState::new(
                name,
                BootId(1),
                Vec::new(),
                Contents { set: Some(set.clone()), ..Contents::default() },
            ),
            set,
        )
    }

    fn write(epoch: u64, writes: u64) -> KeepLog {
        let claim = Claim { epoch: OwnerEpoch(epoch), ..Claim::default() };
        let kept = KeptLog { claim, version: RecordVersion { claim, writes }, record: vec![writes as u8] };
        KeepLog { set: SetNumber::default(), log: LogId::Controller, kept }
    }

    #[test]
    fn neither_an_earlier_owner_nor_a_late_copy_of_a_write_takes_a_record_back() {
        let (mut keeper, _) = keeper();
        [2, 1]
            .into_iter()
            .for_each(|writes| assert!(matches!(keeper.keep(write(5, writes)), Kept::Stored(_))));
        assert_eq!(keeper.keep(write(4, 9)), Kept::Superseded(OwnerEpoch(5)));
        assert_eq!(keeper.contents().logs[&LogId::Controller].record, [2]);
    }

    #[test]
    fn only_the_latest_ballot_seals_a_keeper_which_then_takes_nothing_from_owners() {
        let (mut keeper, set) = keeper();
        let change = |round, successor| ChangeKeepers {
            set: set.number,
            ballot: Ballot { round, nonce: 0 },
            successor,
        };
        assert!(keeper.vote(change(2, None)).is_some());
        assert_eq!(keeper.vote(change(1, Some(set.clone()))), None);
        assert!(matches!(keeper.keep(write(1, 1)), Kept::Stored(_)));
        assert_eq!(keeper.vote(change(2, Some(set.clone()))).unwrap().logs.len(), 1);
        assert_eq!(keeper.keep(write(1, 2)), Kept::DoesNotCount);
    }
}
