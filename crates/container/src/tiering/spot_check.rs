//! Notices that a running host's storage has the badge and lacks objects, though it is on the volume where it was. That may be a
//! snapshot, or a bucket, which has no volumes.
//!
//! Before a put, an owner looks for the few objects that a copy is likeliest to lack: an old copy lacks the latest, and an unfinished
//! one the last by name. It also lists all its objects, unless the storage has many places. A long listing gets only a share of the time.
//! Of many puts, only a few are checked ([`anabranch_storage::CheckBudget`]). Once the puts have stopped, the owner looks in rounds of
//! collection, ever more seldom. Reads and the collector may miss other objects.
//! Whichever finds one missing stops the puts, and has everything checked as after a takeover (`object_check`).

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use anabranch_container_state::ObjectNumber;
use anabranch_container_state::object_set::ObjectId;
use anabranch_model::{Error, Result, StreamId};
use futures::StreamExt;

use super::object_check::unlisted;
use crate::Container;
use crate::tuning::{
    BLOCK_FETCHES, LATEST_OBJECTS_CHECKED, LISTING_SHARE, LONGEST_WAIT_FOR_CHECK, OBJECTS_LISTED_FREELY,
    PLACES_ASKED_FREELY,
};

#[derive(Default)]
pub(crate) struct Sample {
    latest: VecDeque<ObjectId>,
    last_by_name: Option<ObjectId>,
    /// A listing of all the objects costs no more than a look for these.
    is_few: bool,
    /// Of collection, since an object was last recorded.
    idle_rounds: u64,
    /// What has been found missing, for the full check to begin with.
    pub missed: Vec<ObjectId>,
}

impl Sample {
    pub fn note_recorded(&mut self, object: ObjectId) {
        self.idle_rounds = 0;
        self.latest.push_front(object);
        self.latest.truncate(LATEST_OBJECTS_CHECKED);
    }

    /// Tells whether this round is to look. The first after an object is not an idle one.
    fn begin_round(&mut self) -> bool {
        self.idle_rounds += 1;
        (self.idle_rounds - 1).is_power_of_two()
    }

    /// `in_use` is in order.
    pub fn note_in_use(
        &mut self,
        in_use: impl Iterator<Item = (StreamId, Range<u64>)>,
        is_unused: impl Fn(&ObjectId) -> bool,
    ) {
        self.latest.retain(|it| !is_unused(it));
        let mut objects = 0;
        let last = in_use
            .inspect(|(_, it)| objects += it.end - it.start)
            .max_by_key(|(stream, _)| in_order_of_names(*stream));
        self.last_by_name = last.map(|(stream, numbers)| (stream, ObjectNumber(numbers.end - 1)));
        self.is_few = objects <= OBJECTS_LISTED_FREELY as u64;
    }
}

/// Its digits, moved to the left, so that 9 comes after 10.
fn in_order_of_names(stream: StreamId) -> u128 {
    u128::from(stream.0) * 10_u128.pow(u64::MAX.ilog10() - stream.0.max(1).ilog10())
}

impl Container {
    /// Stops the puts if the listing lacks anything, or has anything foreign. As after a takeover, one that fails or is very slow does not.
    pub(crate) async fn list_before_put(&self) {
        let list = async || {
            let (in_use, list) = (self.surely_in_use(), self.foreign.list_own(self));
            if let Some(Ok(listed)) = self.env.timeout(LONGEST_WAIT_FOR_CHECK, list).await {
                self.note_missing(unlisted(self, &in_use, &listed));
            }
        };
        if self.claim.storage().places().len() > PLACES_ASKED_FREELY {
            return;
        }
        if self.sample.lock().is_few {
            return list().await;
        }
        // Other puts wait here for the outcome.
        let mut due = self.next_listing.lock().await;
        let began = self.env.now();
        if began >= *due {
            list().await;
            *due = began + (self.env.now() - began) * LISTING_SHARE;
        }
    }

    /// Fails unless the storage seems to be the one that has this container's objects.
    pub(crate) async fn look_before_put(&self, stream: StreamId) -> Result<()> {
        let newest = self.inspect(|state| state.shelves().get(&stream)?.next_object().0.checked_sub(1));
        self.spot_check(newest.map(|number| (stream, ObjectNumber(number)))).await
    }

    /// A put must follow this at once, or the storage may have been replaced in between.
    pub(crate) fn require_no_objection(&self) -> Result<()> {
        self.require_own_storage()?;
        self.require_none_missed()?;
        self.storage_checks.require_no_objection(self.id)
    }

    /// Fails if the storage may be another cluster's. Nothing may then be put or deleted.
    pub(crate) fn require_own_storage(&self) -> Result<()> {
        self.claim.require_home()?;
        self.foreign.require_none()?;
        self.storage_checks.require_none_foreign(self.id)
    }

    pub(crate) async fn check_new_objects(&self) {
        if self.sample.lock().begin_round() && *self.may_put.borrow() {
            self.spot_check(None).await.ok();
        }
    }

    async fn spot_check(&self, more: Option<ObjectId>) -> Result<()> {
        let mut objects = BTreeSet::from_iter(more);
        {
            let sample = self.sample.lock();
            objects.extend(sample.latest.iter().chain(&sample.last_by_name));
        }
        let failures = self.failures_to_find(&Vec::from_iter(objects)).await;
        let (missing, others): (Vec<_>, _) =
            failures.into_iter().partition(|it| matches!(it.1, Error::NotFound(_)));
        self.note_missing(missing.into_iter().map(|(object, _)| object).collect());
        self.require_none_missed()?;
        others.into_iter().next().map_or(Ok(()), |(_, error)| Err(error))
    }

    fn require_none_missed(&self) -> Result<()> {
        let reason = "long-term storage lacks objects, so it may be an old or unfinished copy";
        self.may_put.borrow().then_some(()).ok_or_else(|| Error::Unavailable(reason.into()))
    }

    /// Asks whether each exists, unless its stream is gone. It reads none, since an old one may be archived.
    pub(crate) async fn failures_to_find(&self, objects: &[ObjectId]) -> Vec<(ObjectId, Error)> {
        let look = async |(stream, number): ObjectId| {
            let name = self.inspect(|state| self.object_name(state, stream, number)).ok()?;
            Some(((stream, number), self.storage.require(&name.to_string()).await.err()?))
        };
        let looks = futures::stream::iter(objects.to_vec()).map(look).buffered(BLOCK_FETCHES);
        looks.filter_map(std::future::ready).collect().await
    }

    /// Stops the puts, unless retention has released all of these.
    pub(crate) fn note_missing(&self, mut objects: Vec<ObjectId>) {
        if objects.is_empty() || !*self.may_put.borrow() {
            return;
        }
        let in_use = self.surely_in_use();
        objects.retain(|it| in_use.contains(it));
        if !objects.is_empty() {
            self.may_put.send_modify(|may_put| (*may_put, self.sample.lock().missed) = (false, objects));
        }
    }
}
