//! The judge of one log. It knows only what owners proposed, and what they were told.
//!
//! A log is its owners' proposals laid end to end in the order of their epochs, each owner's cut off where the
//! next began. So there is one rule: **an owner begins within its predecessor's proposals, and not before the last
//! that the predecessor is ever told is safe.** That fixes what every read must give, so nothing can be lost,
//! changed, doubled or moved unseen.

use std::collections::BTreeMap;

use anabranch_model::{LogId, OwnerEpoch};

pub struct History {
    log: LogId,
    reigns: BTreeMap<OwnerEpoch, Reign>,
}

#[derive(Default)]
struct Reign {
    first: u64,
    /// A number that tells each proposal from every other.
    proposals: Vec<u64>,
    acknowledged: u64,
}

impl Reign {
    fn end(&self) -> u64 {
        self.first + self.proposals.len() as u64
    }
}

impl History {
    pub fn new(log: LogId) -> Self {
        Self { log, reigns: BTreeMap::from([(OwnerEpoch(0), Reign::default())]) }
    }

    /// An owner has found the log to hold `length` items.
    pub fn took_over(&mut self, epoch: OwnerEpoch, length: u64) {
        let rival =
            self.reigns.insert(epoch, Reign { first: length, acknowledged: length, proposals: Vec::new() });
        assert!(rival.is_none(), "{} has two owners of epoch {epoch}", self.log);
        let (&predecessor, _) = self.reigns.range(..epoch).next_back().expect("epoch 0 is always there");
        self.check_succession(predecessor);
        self.check_succession(epoch);
    }

    /// Gives the proposal's place.
    pub fn proposed(&mut self, epoch: OwnerEpoch, item: u64) -> u64 {
        let reign = self.reigns.get_mut(&epoch).expect("it took over");
        reign.proposals.push(item);
        reign.end() - 1
    }

    /// An owner was told that the first `length` items are safe.
    pub fn acknowledged(&mut self, epoch: OwnerEpoch, length: u64) {
        let (log, reign) = (self.log, self.reigns.get_mut(&epoch).expect("it took over"));
        assert!(
            length <= reign.end(),
            "owner {epoch} of {log} was told of {length} items, more than it proposed"
        );
        assert!(length >= reign.acknowledged, "owner {epoch} of {log} had an acknowledgement taken back");
        reign.acknowledged = length;
        self.check_succession(epoch);
    }

    /// An owner found `item` at `place`.
    pub fn read(&self, epoch: OwnerEpoch, place: u64, item: u64) {
        let is_right = self.item(epoch, place) == Some(item);
        assert!(is_right, "owner {epoch} of {} found the wrong item at {place}", self.log);
    }

    /// What the log holds at `place`, for an owner that has taken over.
    pub fn item(&self, epoch: OwnerEpoch, place: u64) -> Option<u64> {
        let reign =
            self.reigns.range(..=epoch).map(|(_, reign)| reign).rfind(|reign| reign.first <= place)?;
        reign.proposals.get((place - reign.first) as usize).copied()
    }

    /// How many of its own proposals an owner was told are safe, if it has taken over.
    pub fn own_acknowledged(&self, epoch: OwnerEpoch) -> Option<u64> {
        self.reigns.get(&epoch).map(|reign| reign.acknowledged - reign.first)
    }

    fn check_succession(&self, epoch: OwnerEpoch) {
        let (log, reign) = (self.log, &self.reigns[&epoch]);
        let Some((successor, &Reign { first, .. })) = self.reigns.range(epoch.next()..).next() else {
            return;
        };
        let (safe, end) = (reign.acknowledged, reign.end());
        assert!(
            first >= safe,
            "{log} lost items: owner {epoch} was told of {safe}, but {successor} found {first}"
        );
        assert!(
            first <= end,
            "{log} gained items: owner {epoch} proposed {end}, but {successor} found {first}"
        );
    }
}

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;

    use super::*;

    const FIRST: OwnerEpoch = OwnerEpoch(1);
    const SECOND: OwnerEpoch = OwnerEpoch(2);

    /// The first owner has proposed 10, 11 and 12, and been told of 10.
    fn accepts(then: fn(&mut History)) -> bool {
        let mut history = History::new(LogId::Controller);
        history.took_over(FIRST, 0);
        [10, 11, 12].into_iter().for_each(|item| _ = history.proposed(FIRST, item));
        history.acknowledged(FIRST, 1);
        catch_unwind(move || then(&mut history)).is_ok()
    }

    #[test]
    fn a_successor_may_keep_any_part_of_what_was_not_acknowledged() {
        assert!(accepts(|history| {
            history.took_over(SECOND, 2);
            history.proposed(SECOND, 20);
            history.acknowledged(FIRST, 2);
            [10, 11, 20].into_iter().zip(0..).for_each(|(item, place)| history.read(SECOND, place, item));
        }));
    }

    #[test]
    fn a_lost_an_invented_or_a_doubled_item_is_rejected() {
        assert!(!accepts(|history| history.took_over(SECOND, 0)));
        assert!(!accepts(|history| history.took_over(SECOND, 4)));
        assert!(!accepts(|history| history.read(FIRST, 1, 10)));
    }

    #[test]
    fn an_old_owner_may_not_acknowledge_past_its_successor() {
        assert!(!accepts(|history| {
            history.took_over(SECOND, 1);
            history.acknowledged(FIRST, 2);
        }));
    }

    #[test]
    fn what_one_owner_recovered_may_not_vanish_for_the_next() {
        assert!(!accepts(|history| {
            history.took_over(SECOND, 3);
            history.took_over(SECOND.next(), 2);
        }));
    }
}
