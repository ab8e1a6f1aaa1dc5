//! The test of whether a log server's disk belongs to this history of the cluster.
//!
//! A copy or a restore numbers its marks on from the snapshot, as the original does, so a number says nothing of where a mark
//! was made. A boot is random, and belongs to one history for life. So the registry keeps the last mark of each boot that has
//! ended. A disk is from this history's past only if its mark is no later than that of the boot which made it.

use anabranch_model::{BootId, NodeName, Result};
use anabranch_wire::calls::log_server::MarkNumber;
use serde::{Deserialize, Serialize};

use crate::records::JournalMark;
use crate::{Record, Registry};

/// A disk from before so many starts is refused like another history's. It would hold nothing that is still needed.
const KEPT_BOOTS: usize = 1024;

/// The last mark of each of a server's boots, newest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarkHistory(Vec<(BootId, MarkNumber)>);

impl Record for MarkHistory {
    const FOLDER: &str = "mark-histories/";
    type Key = NodeName;
}

impl MarkHistory {
    /// Waits for the registry for as long as it takes.
    pub async fn read(registry: &Registry, server: &NodeName) -> Result<Self> {
        Ok(registry.get_patiently::<Self>(server).await?.map(|it| it.value).unwrap_or_default())
    }

    /// Takes `mark` for the last of its boot.
    pub fn add(&mut self, mark: &JournalMark) {
        self.0.retain(|(boot, _)| *boot != mark.identity.boot);
        self.0.insert(0, (mark.identity.boot, mark.number));
    }

    /// Forgets the oldest boots, but never the one that the disk in use still `names`.
    pub fn trim(&mut self, names: Option<BootId>) {
        let oldest = self.0.split_off(self.0.len().min(KEPT_BOOTS));
        self.0.extend(oldest.into_iter().filter(|(boot, _)| Some(*boot) == names));
    }

    pub fn has(&self, boot: BootId) -> bool {
        self.0.iter().any(|(it, _)| *it == boot)
    }

    /// Whether it has `boot`, and `other` did not come after that.
    pub fn is_no_earlier(&self, boot: BootId, other: BootId) -> bool {
        self.0.iter().find(|(it, _)| [boot, other].contains(it)).is_some_and(|(it, _)| *it == boot)
    }

    /// The last mark from before `boot` began. A boot that is not here is taken for the latest.
    pub fn last_before(&self, boot: BootId) -> MarkNumber {
        let place = self.0.iter().position(|(it, _)| *it == boot).map_or(0, |it| it + 1);
        self.0.get(place).map_or(MarkNumber(0), |(_, last)| *last)
    }

    /// The first of `boots` that got as far as this mark, in this history.
    pub fn first_to_reach(&self, mark: MarkNumber, boots: &[BootId]) -> Option<BootId> {
        self.0.iter().rev().find(|(boot, last)| *last >= mark && boots.contains(boot)).map(|(boot, _)| *boot)
    }
}

#[cfg(test)]
mod tests {
    use anabranch_model::Lineage;
    use anabranch_wire::calls::log_server::Identity;

    use super::*;

    #[test]
    fn a_server_that_restarts_in_a_loop_keeps_the_boot_that_its_disk_names() {
        let mut history = MarkHistory::default();
        for number in 1..2 * KEPT_BOOTS as u64 {
            let identity = Identity { boot: BootId(number), lineage: Lineage(1) };
            history.add(&JournalMark { identity, position: 0, number: MarkNumber(number) });
            history.trim(Some(BootId(2)));
        }
        assert_eq!(history.0.len(), KEPT_BOOTS + 1);
        assert_eq!(history.first_to_reach(MarkNumber(2), &[BootId(2)]), Some(BootId(2)));
        assert_eq!(history.first_to_reach(MarkNumber(3), &[BootId(2)]), None);
    }
}
