//! Notices that the controller's log has lost a takeover, since this host has had a leader that the log does not list.
//!
//! A leader asks for reports only once its takeover is in the registry, so a sound log lists every leader that a host has
//! heard. The host keeps a leader that is missing, and names it to every later one. Any of those may be deposed before it
//! has acted on the word.

use anabranch_wire::calls::orders::{LeaderId, RecentLeaders};

#[derive(Default)]
pub(super) struct LastLeader {
    /// The latest whose log listed the one before it.
    leader: Option<LeaderId>,
    /// A leader that is no earlier has lacked it, so it has not merely become too old to be listed.
    is_lost: bool,
}

impl LastLeader {
    /// Gives the leader that the caller's log lacks, if any. One that has been deposed unawares hears of its successor.
    pub fn compare_with(&mut self, listed: &RecentLeaders) -> Option<LeaderId> {
        let caller = listed.newest()?;
        let is_missing =
            |it: &LeaderId| !listed.contains(*it) && (self.is_lost || !listed.may_have_dropped(*it));
        let missing = self.leader.filter(is_missing);
        match missing {
            Some(missing) => self.is_lost |= caller.epoch >= missing.epoch,
            None => *self = Self { leader: Some(caller), is_lost: false },
        }
        missing
    }
}

#[cfg(test)]
mod tests {
    use anabranch_model::{BootId, OwnerEpoch};

    use super::*;

    fn ask(host: &mut LastLeader, epochs: impl IntoIterator<Item = u64>) -> Option<u64> {
        let mut listed = RecentLeaders::default();
        epochs.into_iter().for_each(|it| listed.push(LeaderId { epoch: OwnerEpoch(it), boot: BootId(1) }));
        host.compare_with(&listed).map(|it| it.epoch.0)
    }

    #[test]
    fn a_lost_leader_is_named_through_any_number_of_takeovers_until_a_log_lists_it_again() {
        let mut host = LastLeader::default();
        assert_eq!(ask(&mut host, [1, 2]), None);
        for newest in 3..200 {
            assert_eq!(ask(&mut host, [1].into_iter().chain(3..=newest)), Some(2));
        }
        assert_eq!(ask(&mut host, [1, 2, 200]), None);
    }

    #[test]
    fn another_leader_with_the_epoch_of_a_lost_one_does_not_pass_for_it() {
        let [lost, other] = [1, 2].map(|boot| LeaderId { epoch: OwnerEpoch(7), boot: BootId(boot) });
        let mut host = LastLeader::default();
        let named = [lost, other].map(|leader| {
            let mut listed = RecentLeaders::default();
            listed.push(leader);
            host.compare_with(&listed)
        });
        assert_eq!(named, [None, Some(lost)]);
    }

    #[test]
    fn a_host_that_has_missed_many_leaders_and_heard_a_deposed_one_accuses_no_sound_log() {
        let mut host = LastLeader::default();
        assert_eq!(ask(&mut host, [1, 2]), None);
        assert_eq!(ask(&mut host, [1]), Some(2));
        assert_eq!(ask(&mut host, 1..200), None);
    }
}
