//! Makes sure that long-term storage has the objects that the log refers to, and lets nothing be put there otherwise.
//!
//! The badge cannot tell that a copy of the storage is unfinished, or lacks what was put since the badge was last
//! replaced. The log can. The check is made after a takeover, whenever the storage has been replaced, and whenever an
//! object has been missed (`spot_check`).
//!
//! An old copy lacks some stream's newest object, so nothing is put until each of those has been found. The older ones
//! need a listing and their sizes (`sizes`), which may take long or fail. Puts wait a while for that too, and for as long as any is known to be missing.
//!
//! The containers share the storage, so each also goes by what the others have found (`StorageChecks`).

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Instant;

use anabranch_container_state::State;
use anabranch_container_state::object::{ObjectName, is_cut_short};
use anabranch_container_state::object_set::{ObjectId, ObjectSet};
use anabranch_ledger::SpaceClass;
use anabranch_model::{Error, Result};
use anabranch_platform::Backoff;
use anabranch_registry::records::StorageVerdict;
use anabranch_storage_guard::sizes::{Listed, Survey, find_cut_short, survey};
use anabranch_wire::calls::orders::ObjectCheck;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::Container;
use crate::tuning::{LONGEST_STORAGE_RETRY_PAUSE, LONGEST_WAIT_FOR_CHECK, POLL_INTERVAL};

pub(crate) async fn check_objects(container: Arc<Container>) {
    let mut swaps = container.storage_checks.swaps.clone();
    loop {
        swaps.mark_unchanged();
        let in_use = container.surely_in_use();
        container.sample.lock().note_in_use(in_use.ranges(), |_| false);
        let mut check = Check {
            container: &container,
            began: container.env.now(),
            in_use,
            has_missed: false,
            logged: BTreeSet::new(),
        };
        check.await_newest().await;
        let is_complete = tokio::select! {
            biased;
            is_complete = check.await_all(await_doubt(&container, &mut swaps)) => is_complete,
            never = allow_puts_meanwhile(&container) => match never {},
        };
        if is_complete {
            // What was found before the missing ones came may have been in other storage.
            if check.has_missed || !container.sample.lock().missed.is_empty() {
                continue;
            }
            check.report(ObjectCheck::NoneKnownMissing);
            allow_puts(&container);
            await_doubt(&container, &mut swaps).await;
        }
        // A later owner may have collected the object. This one finds out that there is one only by writing to its log.
        let barrier = container.durably(SpaceClass::Control, |_| Ok(()));
        container.env.timeout(container.settings.rpc_timeout, barrier).await;
    }
}

pub(crate) async fn exchange_verdicts(container: Arc<Container>) {
    let Container { id, epoch, env, storage_checks, .. } = &*container;
    let hear = async {
        env.timeout(LONGEST_WAIT_FOR_CHECK, storage_checks.await_others(*id)).await;
        container.has_heard_others.set(()).expect("they are waited for once");
    };
    let tell = async {
        let (mut lacks, mut foreign, mut told) =
            (container.verdict.subscribe(), container.foreign.found.subscribe(), None);
        loop {
            let (lacks_objects, has_foreign) =
                (*lacks.borrow_and_update(), foreign.borrow_and_update().is_some());
            if container.is_halted() {
                return;
            }
            let verdict = lacks_objects.map(|lacks_objects| StorageVerdict {
                epoch: *epoch,
                lacks_objects,
                has_foreign,
            });
            if let Some(verdict) = verdict.filter(|it| told.replace(*it) != Some(*it)) {
                storage_checks.publish(*id, verdict).await;
            }
            tokio::select! {
                biased;
                _ = lacks.changed() => {}
                _ = foreign.changed() => {}
            }
        }
    };
    futures::join!(hear, tell, container.foreign.stop_host_if_behind(&container));
}

/// Ends, with puts forbidden, once an object has been missed or the storage has been replaced.
async fn await_doubt<T>(container: &Container, swaps: &mut watch::Receiver<T>) {
    let mut may_put = container.may_put.subscribe();
    let is_missed = |may_put: &bool| !may_put && !container.sample.lock().missed.is_empty();
    tokio::select! {
        biased;
        () = may_put.wait_for(is_missed).map(drop) => {}
        Ok(()) = swaps.changed() => drop(container.may_put.send_replace(false)),
    }
}

/// A miss that another thread has noted just now must not be overwritten.
fn allow_puts(container: &Container) {
    container.may_put.send_modify(|may_put| *may_put = container.sample.lock().missed.is_empty());
}

async fn allow_puts_meanwhile(container: &Container) -> Infallible {
    container.env.sleep(LONGEST_WAIT_FOR_CHECK).await;
    if !matches!(*container.object_check.lock(), ObjectCheck::Missing(_)) {
        allow_puts(container);
    }
    std::future::pending().await
}

/// Those of `wanted` that are not among the `listed`, or have a size that no whole object has.
pub(crate) fn unlisted(container: &Container, wanted: &ObjectSet, listed: &[Listed]) -> Vec<ObjectId> {
    let whole = those_that_count(container, wanted, listed).into_iter().filter(|it| !is_cut_short(it.1));
    let whole = BTreeSet::from_iter(whole.map(|(name, _)| name.id()));
    wanted.objects().filter(|object| !whole.contains(object)).collect()
}

/// Leaves out what replaced owners have put under the same numbers.
fn those_that_count(container: &Container, wanted: &ObjectSet, listed: &[Listed]) -> Vec<Listed> {
    container.inspect(|state| {
        listed
            .iter()
            .filter(|(name, _)| wanted.contains(&name.id()) && name.is_recorded(state))
            .copied()
            .collect()
    })
}

struct Findings {
    unlisted: Vec<ObjectId>,
    cut_short: Vec<ObjectName>,
    /// Some objects could not be examined.
    is_partial: bool,
}

struct Check<'a> {
    container: &'a Container,
    began: Instant,
    /// The objects that were in use when the check began.
    in_use: ObjectSet,
    has_missed: bool,
    /// The missing objects that the host's log has named.
    logged: BTreeSet<ObjectId>,
}

impl Check<'_> {
    /// Also waits for any that have been missed.
    async fn await_newest(&mut self) {
        let missed = std::mem::take(&mut self.container.sample.lock().missed);
        let objects = BTreeSet::from_iter(self.in_use.newest_of_each_stream().into_iter().chain(missed));
        self.await_objects(Vec::from_iter(objects), &[]).await;
    }

    /// Tells whether every object has been examined. One that cannot be read may prevent that for ever, so `doubt` cuts it short.
    async fn await_all(&mut self, doubt: impl Future<Output = ()>) -> bool {
        if self.in_use.is_empty() {
            return true;
        }
        let reading_since = Mutex::new(None);
        let Findings { unlisted, cut_short, is_partial } = tokio::select! {
            biased;
            found = self.examine(&reading_since) => found,
            () = doubt => return false,
            found = self.list_while_reads_hang(&reading_since) => found,
        };
        let unfound = BTreeSet::from_iter(unlisted.into_iter().chain(cut_short.iter().map(ObjectName::id)));
        self.await_objects(Vec::from_iter(unfound), &cut_short).await;
        if is_partial {
            self.container.env.sleep(LONGEST_STORAGE_RETRY_PAUSE).await;
        }
        !is_partial
    }

    /// Tries until it has examined every object, or found some to be lacking.
    async fn examine(&self, reading_since: &Mutex<Option<Instant>>) -> Findings {
        let (container, began) = (self.container, self.container.env.now());
        let on_progress = || *reading_since.lock() = Some(container.env.now());
        let mut backoff = Backoff::new(POLL_INTERVAL, container.settings.collect_interval);
        loop {
            let pages = container.open_cut_pages(&on_progress).await;
            if pages.is_ok() {
                container.manifest_updates.ask();
            }
            *reading_since.lock() = None;
            let in_use = container.surely_in_use();
            match container.foreign.list_own(container).await {
                Ok(listed) => {
                    let listed = those_that_count(container, &in_use, &listed);
                    let Survey { cut_short, failure } =
                        survey(&*container.storage, &listed, &on_progress).await;
                    *reading_since.lock() = None;
                    let (unlisted, failure) =
                        (unlisted(container, &in_use, &listed), pages.err().or(failure));
                    let is_partial = failure.is_some();
                    match failure.filter(|_| unlisted.is_empty() && cut_short.is_empty()) {
                        None => return Findings { unlisted, cut_short, is_partial },
                        Some(error) if container.env.now() - began > LONGEST_WAIT_FOR_CHECK => {
                            self.go_by_listing(error)
                        }
                        Some(_) => {}
                    }
                }
                Err(error) => self.report_failure(&error),
            }
            backoff.wait(&container.env).await;
        }
    }

    /// Ends only if the listing lacks objects. A read that hangs is not made again, since each may hold a thread.
    async fn list_while_reads_hang(&self, reading_since: &Mutex<Option<Instant>>) -> Findings {
        let (container, mut known_hang) = (self.container, None);
        loop {
            let since = *reading_since.lock();
            container.env.sleep(LONGEST_WAIT_FOR_CHECK).await;
            let hangs = || since.is_some() && since == *reading_since.lock();
            if !hangs() || since == known_hang {
                continue;
            }
            let in_use = container.surely_in_use();
            match container.foreign.list_own(container).await.map(|it| unlisted(container, &in_use, &it)) {
                _ if !hangs() => {}
                Ok(unlisted) if unlisted.is_empty() => {
                    known_hang = since;
                    self.go_by_listing("a read gets no answer");
                }
                Ok(unlisted) => return Findings { unlisted, cut_short: Vec::new(), is_partial: true },
                Err(error) => self.report_failure(&error),
            }
        }
    }

    /// Every object is listed, and some cannot be read. Whatever was missing before must then stop no container's puts.
    fn go_by_listing(&self, why: impl Display) {
        self.report(ObjectCheck::Failing(format!("{}: {why}", ObjectCheck::ALL_LISTED)));
        self.container.verdict.send_replace(Some(false));
        allow_puts(self.container);
    }

    async fn await_objects(&mut self, mut unfound: Vec<ObjectId>, cut_short: &[ObjectName]) {
        let container = self.container;
        let mut backoff = Backoff::new(POLL_INTERVAL, LONGEST_STORAGE_RETRY_PAUSE);
        while let Err(error) = self.look_for(&mut unfound, cut_short).await {
            let has_backlog = container.inspect(State::oldest_body).is_some();
            *container.tiering_error.lock() = has_backlog.then(|| error.to_string());
            backoff.wait(&container.env).await;
        }
        *container.tiering_error.lock() = None;
    }

    /// Takes out those that are there, or are no longer in use. Fails if any is left.
    async fn look_for(&mut self, objects: &mut Vec<ObjectId>, cut_short: &[ObjectName]) -> Result<()> {
        let container = self.container;
        let (mut failures, mut to_read) = (Vec::new(), BTreeSet::from_iter(objects.iter().copied()));
        for name in cut_short {
            let object = (name.stream, name.number);
            if container.inspect(|state| name.is_recorded(state)) && to_read.remove(&object) {
                failures.extend(self.require_whole(name).await.err().map(|error| (object, error)));
            }
        }
        failures.extend(container.failures_to_find(&Vec::from_iter(to_read)).await);
        // Retention may have released some meanwhile.
        let in_use = container.surely_in_use();
        failures.retain(|(object, _)| in_use.contains(object));
        *objects = failures.iter().map(|(object, _)| *object).collect();

        let missing = failures.iter().filter(|(_, error)| matches!(error, Error::NotFound(_)));
        let names = container.inspect(|state| {
            Vec::from_iter(
                missing
                    .filter_map(|&((stream, number), _)| container.object_name(state, stream, number).ok()),
            )
        });
        self.report_missing(&names).await?;
        failures.pop().map_or(Ok(()), |(_, error)| {
            self.report_failure(&error);
            Err(error)
        })
    }

    /// A read of its first byte would not tell.
    async fn require_whole(&self, name: &ObjectName) -> Result<()> {
        let (storage, path) = (&*self.container.storage, name.to_string());
        match storage.list(&path).await?.remove(&path) {
            Some(bytes) if find_cut_short(storage, &[(*name, bytes)]).await?.is_empty() => Ok(()),
            _ => Err(Error::NotFound(path)),
        }
    }

    async fn report_missing(&mut self, missing: &[ObjectName]) -> Result<()> {
        let Some(first) = missing.first() else { return Ok(()) };
        self.container.may_put.send_replace(false);
        self.has_missed = true;
        let what = match missing.len() - 1 {
            0 => first.to_string(),
            others => format!("{first} and {others} more"),
        };
        self.report(ObjectCheck::Missing(what.clone()));
        self.raise_alarm(missing).await;
        Err(Error::Unavailable(format!(
            "long-term storage lacks {what}, so it may be an old or unfinished copy"
        )))
    }

    /// A later owner may have collected them, unless a write that follows the look is durable. A full log takes none, though.
    async fn raise_alarm(&mut self, missing: &[ObjectName]) {
        let container = self.container;
        let is_new = missing.iter().any(|name| !self.logged.contains(&name.id()));
        if is_new && !container.serving().is_ok_and(|core| core.is_log_full()) {
            let barrier = container.durably(SpaceClass::Control, |_| Ok(()));
            if container.env.timeout(container.settings.rpc_timeout, barrier).await != Some(Ok(())) {
                return;
            }
        }
        for name in missing.iter().filter(|name| self.logged.insert(name.id())) {
            tracing::error!(%name, "an object is missing or cut short; see \"Missing objects\" in the runbook");
        }
        container.env.count("objects_missing");
    }

    /// Only a failure that lasts is shown.
    fn report_failure(&self, error: &Error) {
        let has_lasted = self.container.env.now() - self.began > LONGEST_WAIT_FOR_CHECK;
        if has_lasted && *self.container.object_check.lock() == ObjectCheck::UnderWay {
            self.report(ObjectCheck::Failing(error.to_string()));
        }
    }

    fn report(&self, check: ObjectCheck) {
        if matches!(check, ObjectCheck::Missing(_) | ObjectCheck::NoneKnownMissing) {
            self.container.verdict.send_replace(Some(check != ObjectCheck::NoneKnownMissing));
        }
        if std::mem::replace(&mut *self.container.object_check.lock(), check.clone()) != check {
            self.container.report_due.notify_waiters();
        }
    }
}
