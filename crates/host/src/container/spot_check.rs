//! Notices that a running host's storage has been replaced by a copy that has the badge, and lacks objects.
//!
//! An owner lists all its objects before a put. That takes longer the more there are, so it gets only a share of the time.
//! It always looks for the few objects that a copy is likeliest to lack: an old copy lacks the latest, and an unfinished
//! one the last by name. It does so before each put and in each round of collection. Reads and the collector may miss others.
//! Whichever finds one missing stops the puts, and has everything checked as after a takeover (`object_check`).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use anabranch_model::{Error, Result, StreamId};
use futures::StreamExt;

use super::Container;
use super::collect::surely_in_use;
use super::object::ObjectName;
use super::object_check::{ObjectId, unlisted};
use crate::state::ObjectNumber;
use crate::tuning::{BLOCK_FETCHES, LATEST_OBJECTS_CHECKED, LISTING_SHARE, LONGEST_WAIT_FOR_CHECK};

#[derive(Default)]
pub(super) struct Sample {
    latest: VecDeque<ObjectId>,
    last_by_name: Option<ObjectId>,
    /// Recorded since the last round. Each is looked for once, since it may have been put just before the copy came.
    unconfirmed: Vec<ObjectId>,
    /// What has been found missing, for the full check to begin with.
    pub missed: Vec<ObjectId>,
}

impl Sample {
    pub fn note_recorded(&mut self, object: ObjectId) {
        self.unconfirmed.push(object);
        self.latest.push_front(object);
        self.latest.truncate(LATEST_OBJECTS_CHECKED);
    }

    pub fn note_in_use(&mut self, in_use: &BTreeMap<StreamId, Range<ObjectNumber>>) {
        let is_in_use = |(stream, number): &ObjectId| in_use.get(stream).is_none_or(|it| *number >= it.start);
        self.latest.retain(is_in_use);
        self.unconfirmed.retain(is_in_use);
        let last =
            in_use.iter().filter(|(_, it)| !it.is_empty()).max_by_key(|(stream, _)| stream.to_string());
        self.last_by_name = last.map(|(&stream, numbers)| (stream, ObjectNumber(numbers.end.0 - 1)));
    }
}

impl Container {
    /// Stops the puts if the listing lacks anything. As after a takeover, one that fails or is very slow does not.
    pub(super) async fn list_before_put(&self) {
        // Other puts wait here for the outcome.
        let mut due = self.next_listing.lock().await;
        let began = self.env.now();
        if began < *due {
            return;
        }
        let (in_use, folder) = (self.inspect(surely_in_use), ObjectName::folder(self.id));
        if !in_use.is_empty()
            && let Some(Ok(listing)) =
                self.env.timeout(LONGEST_WAIT_FOR_CHECK, self.storage.list(&folder)).await
        {
            let parse = |(name, bytes): (String, u64)| Some((ObjectName::parse(self.id, &name)?, bytes));
            let listed = Vec::from_iter(listing.into_iter().filter_map(parse));
            self.note_missing(unlisted(self, &in_use, &listed));
        }
        *due = began + (self.env.now() - began) * LISTING_SHARE;
    }

    /// Fails unless the storage seems to be the one that has this container's objects.
    pub(super) async fn check_before_put(&self, stream: StreamId) -> Result<()> {
        let newest = self.inspect(|state| state.shelves().get(&stream)?.next_object().0.checked_sub(1));
        self.spot_check(newest.map(|number| (stream, ObjectNumber(number)))).await?;
        self.verdicts.objector(self.id).map_or(Ok(()), |other| {
            Err(Error::Unavailable(format!(
                "long-term storage lacks objects of container {other}, so it may be an old or unfinished copy"
            )))
        })
    }

    pub(super) async fn check_new_objects(&self) {
        let unconfirmed = self.sample.lock().unconfirmed.clone();
        if *self.may_put.borrow() && self.spot_check(unconfirmed.iter().copied()).await.is_ok() {
            self.sample.lock().unconfirmed.drain(..unconfirmed.len());
        }
    }

    async fn spot_check(&self, more: impl IntoIterator<Item = ObjectId>) -> Result<()> {
        let mut objects = BTreeSet::from_iter(more);
        {
            let sample = self.sample.lock();
            objects.extend(sample.latest.iter().chain(&sample.last_by_name));
        }
        let failures = self.failures_to_find(&Vec::from_iter(objects)).await;
        let (missing, others): (Vec<_>, _) =
            failures.into_iter().partition(|it| matches!(it.1, Error::NotFound(_)));
        self.note_missing(missing.into_iter().map(|(object, _)| object).collect());
        if !*self.may_put.borrow() {
            return Err(Error::Unavailable(
                "long-term storage lacks objects, so it may be an old or unfinished copy".into(),
            ));
        }
        others.into_iter().next().map_or(Ok(()), |(_, error)| Err(error))
    }

    /// Reads a byte of each, unless its stream is gone.
    pub(super) async fn failures_to_find(&self, objects: &[ObjectId]) -> Vec<(ObjectId, Error)> {
        let look = async |(stream, number): ObjectId| {
            let name = self.inspect(|state| self.object_name(state, stream, number)).ok()?;
            Some(((stream, number), self.storage.get(&name.to_string(), 0..1).await.err()?))
        };
        let looks = futures::stream::iter(objects.to_vec()).map(look).buffered(BLOCK_FETCHES);
        looks.filter_map(std::future::ready).collect().await
    }

    /// Stops the puts, unless retention has released all of these.
    pub(super) fn note_missing(&self, mut objects: Vec<ObjectId>) {
        if objects.is_empty() || !*self.may_put.borrow() {
            return;
        }
        let in_use = self.inspect(surely_in_use);
        objects.retain(|(stream, number)| in_use.get(stream).is_some_and(|it| it.contains(number)));
        if !objects.is_empty() {
            self.sample.lock().missed = objects;
            self.may_put.send_replace(false);
        }
    }
}
