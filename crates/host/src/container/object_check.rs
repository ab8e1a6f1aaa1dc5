//! Makes sure, after a takeover, that long-term storage has the objects that the log refers to.
//!
//! The badge cannot tell that a copy of the storage is unfinished, or lacks what was put since the badge was last
//! replaced. The log can. An old copy lacks some stream's newest object, so nothing is put until each of those has been
//! found. The older ones need a listing, which may take long. One of those that is missing is reported and holds nothing up.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use anabranch_model::{Error, Result, StreamId};
use anabranch_platform::Backoff;
use anabranch_wire::calls::orders::ObjectCheck;
use futures::StreamExt;

use super::Container;
use super::collect::surely_in_use;
use super::object::ObjectName;
use crate::state::{ObjectNumber, State};
use crate::tuning::{BLOCK_FETCHES, LONGEST_STORAGE_RETRY_PAUSE, POLL_INTERVAL};

pub(super) async fn check_objects(container: Arc<Container>) {
    let mut check =
        Check { container: &container, inherited: container.inspect(surely_in_use), logged: BTreeSet::new() };
    check.await_newest().await;
    container.may_put.set(()).expect("it is checked once");
    check.await_all().await;
    check.report(ObjectCheck::NoneKnownMissing);
}

struct Check<'a> {
    container: &'a Container,
    /// The earlier owners' objects that were in use at the takeover.
    inherited: BTreeMap<StreamId, Range<ObjectNumber>>,
    /// The missing objects that the host's log has named.
    logged: BTreeSet<(StreamId, ObjectNumber)>,
}

impl Check<'_> {
    async fn await_newest(&mut self) {
        let container = self.container;
        let newest =
            |(&stream, numbers): (_, &Range<ObjectNumber>)| (stream, ObjectNumber(numbers.end.0 - 1));
        let mut unfound = Vec::from_iter(self.inherited.iter().map(newest));
        let mut backoff = Backoff::new(POLL_INTERVAL, LONGEST_STORAGE_RETRY_PAUSE);
        while let Err(error) = self.look_for(&mut unfound).await {
            let has_backlog = container.inspect(State::oldest_body).is_some();
            *container.tiering_error.lock() = has_backlog.then(|| error.to_string());
            backoff.wait(&container.env).await;
        }
        *container.tiering_error.lock() = None;
    }

    async fn await_all(&mut self) {
        let container = self.container;
        let mut unfound = loop {
            match self.unlisted().await {
                Ok(unlisted) => break unlisted,
                Err(_) => self.report_failure(),
            }
            container.env.sleep(container.settings.collect_interval).await;
        };
        while self.look_for(&mut unfound).await.is_err() {
            container.env.sleep(container.settings.collect_interval).await;
        }
    }

    async fn unlisted(&self) -> Result<Vec<(StreamId, ObjectNumber)>> {
        let container = self.container;
        if self.inherited.values().all(|numbers| numbers.end.0 - numbers.start.0 == 1) {
            return Ok(Vec::new());
        }
        let listing = container.storage.list(&ObjectName::folder(container.id)).await?;
        let names = listing.keys().filter_map(|name| ObjectName::parse(container.id, name));
        let listed = container.inspect(|state| {
            let counts =
                |name: &ObjectName| container.object_name(state, name.stream, name.number) == Ok(*name);
            BTreeSet::from_iter(names.filter(counts).map(|name| (name.stream, name.number)))
        });
        let all = self.inherited.iter().flat_map(|(&stream, numbers)| {
            (numbers.start.0..numbers.end.0).map(move |number| (stream, ObjectNumber(number)))
        });
        Ok(all.filter(|object| !listed.contains(object)).collect())
    }

    /// Takes out those that are there, or are no longer in use. Fails if any is left.
    async fn look_for(&mut self, objects: &mut Vec<(StreamId, ObjectNumber)>) -> Result<()> {
        let container = self.container;
        let look = async |name: ObjectName| {
            Some((name, container.storage.get(&name.to_string(), 0..1).await.err()?))
        };
        let looks = futures::stream::iter(self.names_of(objects)).map(look).buffered(BLOCK_FETCHES);
        let mut failures: Vec<_> = looks.filter_map(std::future::ready).collect().await;
        // Retention may have released some meanwhile.
        let in_use = container.inspect(surely_in_use);
        failures.retain(|(name, _)| in_use.get(&name.stream).is_some_and(|it| it.contains(&name.number)));
        *objects = failures.iter().map(|(name, _)| (name.stream, name.number)).collect();

        let missing = failures.iter().filter(|(_, error)| matches!(error, Error::NotFound(_)));
        self.report_missing(&Vec::from_iter(missing.map(|(name, _)| *name)))?;
        failures.pop().map_or(Ok(()), |(_, error)| {
            self.report_failure();
            Err(error)
        })
    }

    fn names_of(&self, objects: &[(StreamId, ObjectNumber)]) -> Vec<ObjectName> {
        self.container.inspect(|state| {
            let name = |&(stream, number): &_| self.container.object_name(state, stream, number).ok();
            objects.iter().filter_map(name).collect()
        })
    }

    fn report_missing(&mut self, missing: &[ObjectName]) -> Result<()> {
        let Some(first) = missing.first() else { return Ok(()) };
        for name in missing.iter().filter(|name| self.logged.insert((name.stream, name.number))) {
            tracing::error!(%name, "an object is missing; see \"Missing objects\" in the runbook");
        }
        self.container.env.count("objects_missing");
        let what = match missing.len() - 1 {
            0 => first.to_string(),
            others => format!("{first} and {others} more"),
        };
        self.report(ObjectCheck::Missing(what.clone()));
        Err(Error::Unavailable(format!(
            "long-term storage lacks {what}, so it may be an old or unfinished copy"
        )))
    }

    /// Nodes must be restarted in turn during an outage of storage too, so that is not waited for.
    fn report_failure(&self) {
        if *self.container.object_check.lock() == ObjectCheck::UnderWay {
            self.report(ObjectCheck::NoneKnownMissing);
        }
    }

    fn report(&self, check: ObjectCheck) {
        if std::mem::replace(&mut *self.container.object_check.lock(), check.clone()) != check {
            self.container.report_due.notify_waiters();
        }
    }
}
