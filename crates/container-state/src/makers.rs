//! Who has made this container's objects, as far as this log knows.
//!
//! A *maker* is one owner of the log, for as long as the cluster has no break. Its 64 random bits are in the name of every
//! object that it puts, and it is logged before the first. So a cluster and a copy of it never give two objects one name,
//! although they count alike, and each can tell from its own log which objects are the other's.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anabranch_model::{Lsn, OwnerEpoch, StreamId};
use anabranch_storage::Pin;
use serde::{Deserialize, Serialize};

use super::ObjectNumber;

/// Orders a container's makers. It is the owner's epoch, or else the next free number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MakerNumber(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Maker {
    pub number: MakerNumber,
    /// The makers of objects in the oldest format have none, and are in no log.
    pub nonce: Option<u64>,
    /// The place of the storage that has all its objects. With none, they are spread by their names.
    pub place: Option<u16>,
}

impl Maker {
    pub fn parse(text: &str) -> Option<Self> {
        let (text, place) = Pin::split_from(text);
        let (number, nonce) = match text.split_once('_') {
            Some((number, nonce)) => (number, Some(u64::from_str_radix(nonce, 16).ok()?)),
            None => (text, None),
        };
        Some(Self { number: MakerNumber(number.parse().ok()?), nonce, place: place.map(|pin| pin.0) })
    }
}

impl fmt::Display for Maker {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.number.0)?;
        self.nonce.map_or(Ok(()), |nonce| write!(f, "_{nonce:016x}"))?;
        self.place.map_or(Ok(()), |place| Pin(place).fmt(f))
    }
}

#[derive(Serialize, Deserialize)]
pub struct NewMaker {
    pub owner: OwnerEpoch,
    pub nonce: u64,
    pub place: Option<u16>,
    /// The epoch of the controller that leads.
    pub leader: OwnerEpoch,
    /// How much of the log is acknowledged. No earlier maker of this log has planned an object any later.
    pub position: Lsn,
}

/// One maker's objects of one stream.
pub type Series = (StreamId, Maker);

/// An operator's word that another cluster's objects may stay.
#[derive(Serialize, Deserialize)]
pub struct Acceptance {
    /// Each use of `--accept-foreign` has another, and covers only what is there at the time.
    pub id: u64,
    /// Each with its first foreign object.
    pub series: BTreeMap<Series, ObjectNumber>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Provenance {
    /// It belongs to this log's history. There it planned nothing once the log was acknowledged past `end`.
    Known { leader: OwnerEpoch, end: Option<Lsn> },
    /// It is too old for the log to tell.
    Forgotten,
    /// It belongs to another history, or to a later owner.
    Unknown,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Makers {
    logged: BTreeMap<MakerNumber, LoggedMaker>,
    /// The first that was ever logged. Any before it have no nonce.
    first: Option<MakerNumber>,
    /// None from this one on has been forgotten.
    remembered_from: MakerNumber,
    accepted: BTreeMap<Series, ObjectNumber>,
    last_acceptance: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct LoggedMaker {
    nonce: u64,
    place: Option<u16>,
    leader: OwnerEpoch,
    end: Option<Lsn>,
}

impl Makers {
    /// For a restored container: those of a backup, with their nonces. Any other run of that backup counts as forgotten.
    pub fn inherited(makers: impl Iterator<Item = (MakerNumber, u64)>) -> Self {
        let logged = |nonce| LoggedMaker { nonce, place: None, leader: OwnerEpoch(0), end: Some(Lsn(0)) };
        let logged = BTreeMap::from_iter(makers.map(|(number, nonce)| (number, logged(nonce))));
        let remembered_from = MakerNumber(logged.last_key_value().map_or(0, |(last, _)| last.0 + 1));
        Self { first: logged.keys().next().copied(), logged, remembered_from, ..Self::default() }
    }

    /// The present one, with the leader's epoch under which it was logged.
    pub fn latest(&self) -> Option<(MakerNumber, OwnerEpoch)> {
        self.logged.last_key_value().map(|(&number, it)| (number, it.leader))
    }

    pub fn next_number(&self, owner: OwnerEpoch) -> MakerNumber {
        MakerNumber(self.latest().map_or(owner.0, |(last, _)| owner.0.max(last.0 + 1)))
    }

    /// For a number that the log has recorded with an object.
    pub fn get(&self, number: MakerNumber) -> Maker {
        let logged = self.logged.get(&number);
        Maker { number, nonce: logged.map(|it| it.nonce), place: logged.and_then(|it| it.place) }
    }

    pub fn provenance(&self, Maker { number, nonce, place }: Maker) -> Provenance {
        match self.logged.get(&number) {
            Some(it) if (Some(it.nonce), it.place) == (nonce, place) => {
                Provenance::Known { leader: it.leader, end: it.end }
            }
            None if nonce.is_none() && self.first.is_none_or(|first| number < first) => {
                Provenance::Known { leader: OwnerEpoch(0), end: None }
            }
            None if number < self.remembered_from => Provenance::Forgotten,
            _ => Provenance::Unknown,
        }
    }

    pub fn is_accepted(&self, series: Series, object: ObjectNumber) -> bool {
        self.accepted.get(&series).is_some_and(|first| object >= *first)
    }

    /// Of the makers whose objects have been accepted, and that this log does not know.
    pub fn foreign_nonces(&self) -> BTreeSet<u64> {
        let makers = self.accepted.keys().map(|(_, maker)| *maker);
        makers.filter(|it| self.get(it.number) != *it).filter_map(|it| it.nonce).collect()
    }

    pub fn last_acceptance(&self) -> Option<u64> {
        self.last_acceptance
    }

    /// Those that are not `in_use`, but for the last `kept` of them.
    pub fn needless(&self, in_use: &BTreeSet<MakerNumber>, kept: usize) -> Vec<MakerNumber> {
        let unused =
            self.logged.iter().rev().filter(|(it, maker)| maker.end.is_some() && !in_use.contains(it));
        unused.skip(kept).map(|(&number, _)| number).collect()
    }

    pub(super) fn add(&mut self, NewMaker { owner, nonce, place, leader, position }: NewMaker) {
        let number = self.next_number(owner);
        if let Some(mut last) = self.logged.last_entry() {
            last.get_mut().end = Some(position);
        }
        self.first.get_or_insert(number);
        self.logged.insert(number, LoggedMaker { nonce, place, leader, end: None });
    }

    pub(super) fn forget(&mut self, numbers: &[MakerNumber]) {
        for number in numbers {
            let forgotten = self.logged.remove(number);
            assert!(forgotten.is_none_or(|it| it.end.is_some()), "the present maker is not forgotten");
            self.remembered_from = self.remembered_from.max(MakerNumber(number.0 + 1));
        }
    }

    pub(super) fn accept(&mut self, Acceptance { id, series }: Acceptance) {
        self.last_acceptance = Some(id);
        for (series, first) in series {
            self.accepted.entry(series).and_modify(|it| *it = first.min(*it)).or_insert(first);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn maker(number: u64, nonce: Option<u64>) -> Maker {
        Maker { number: MakerNumber(number), nonce, place: None }
    }

    /// Each one's nonce, leader and position are its place in the list.
    fn logged_by(owners: &[u64]) -> Makers {
        let mut makers = Makers::default();
        for (&owner, nonce) in owners.iter().zip(0..) {
            let (owner, leader) = (OwnerEpoch(owner), OwnerEpoch(nonce));
            makers.add(NewMaker { owner, nonce, place: None, leader, position: Lsn(nonce) });
        }
        makers
    }

    fn known(leader: u64, end: Option<u64>) -> Provenance {
        Provenance::Known { leader: OwnerEpoch(leader), end: end.map(Lsn) }
    }

    #[test]
    fn a_maker_is_known_only_by_its_number_and_its_nonce_together() {
        let makers = logged_by(&[5, 5, 6]);
        assert_eq!(makers.provenance(maker(6, Some(1))), known(1, Some(2)));
        assert_eq!(makers.provenance(maker(7, Some(2))), known(2, None));
        for other in [maker(6, Some(2)), maker(8, Some(2)), maker(4, Some(0))] {
            assert_eq!(makers.provenance(other), Provenance::Unknown);
        }
    }

    #[test]
    fn a_maker_without_a_nonce_is_known_only_if_it_came_before_all_that_have_one() {
        let makers = logged_by(&[5, 8]);
        assert_eq!(makers.provenance(makers.get(MakerNumber(4))), known(0, None));
        assert_eq!([5, 6].map(|it| makers.provenance(maker(it, None))), [Provenance::Unknown; 2]);
    }

    #[test]
    fn only_old_makers_without_objects_are_forgotten_and_they_raise_no_alarm() {
        let mut makers = logged_by(&[1, 2, 3, 4, 5]);
        makers.forget(&makers.needless(&[MakerNumber(2)].into(), 1));
        let found = [1, 2, 3, 4, 5].map(|it| makers.provenance(maker(it, Some(it - 1))));
        let forgotten = Provenance::Forgotten;
        assert_eq!(found, [forgotten, known(1, Some(2)), forgotten, known(3, Some(4)), known(4, None)]);
    }
}
