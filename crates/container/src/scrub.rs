//! Reads the container's objects back from long-term storage, slowly, so that damage is found before a reader needs them.
//!
//! A missing object is reported as after any other look (`object_check`). One that is damaged or cannot be read stays in
//! the status, and is tried again, until it is mended or no longer in use. A pass begins at a random object, so takeovers
//! starve none.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_container_state::object::{self, BLOCK_BYTES, Header, ObjectName};
use anabranch_container_state::object_set::{ObjectId, ObjectSet};
use anabranch_model::{Error, Result};
use anabranch_wire::calls::log_server::ScrubReport;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Container;
use crate::tuning::{FIRST_SCRUB_AFTER, LEAST_SCRUB_CHARGE_BYTES, SCRUB_READ_TIMEOUT, SCRUB_RETRY_PAUSE};

pub(crate) struct Scrubber {
    started: Instant,
    /// When the last whole pass began.
    last_pass: Mutex<Option<Instant>>,
    faults: Mutex<BTreeMap<ObjectId, String>>,
    found: Notify,
}

impl Scrubber {
    pub fn new(now: Instant) -> Self {
        Self { started: now, last_pass: Mutex::default(), faults: Mutex::default(), found: Notify::new() }
    }

    pub fn report(&self, now: Instant) -> ScrubReport {
        let (age, damaged) = (self.last_pass.lock().map(|it| now - it), self.faults.lock().len() as u64);
        ScrubReport { age, running_for: now - self.started, damaged }
    }

    pub fn first_fault(&self) -> Option<String> {
        self.faults.lock().values().next().cloned()
    }
}

pub(crate) async fn scrub_objects(container: Arc<Container>) {
    if container.settings.scrub_bytes_per_second > 0 {
        futures::join!(make_passes(&container), check_faults_again(&container));
    }
}

async fn make_passes(container: &Container) {
    let Container { env, settings, scrubber, .. } = container;
    env.sleep(settings.scrub_interval.min(FIRST_SCRUB_AFTER)).await;
    loop {
        let began = env.now();
        // A page that cannot be opened lies in an object, which is then reported.
        env.timeout(SCRUB_READ_TIMEOUT, container.open_cut_pages(&|| ())).await;
        let (mut in_use, mut listed_at) = (container.surely_in_use(), began);
        for object in from_anywhere(&in_use.clone(), env.random_fraction()) {
            if env.now() > listed_at + SCRUB_RETRY_PAUSE {
                (in_use, listed_at) = (container.surely_in_use(), env.now());
            }
            if in_use.contains(&object) {
                check(container, object).await;
            }
        }
        *scrubber.last_pass.lock() = Some(began);
        env.sleep_until(began + settings.scrub_interval).await;
    }
}

fn from_anywhere(objects: &ObjectSet, fraction: f64) -> impl Iterator<Item = ObjectId> {
    let first = (objects.ranges().map(|(_, it)| it.end - it.start).sum::<u64>() as f64 * fraction) as usize;
    objects.objects().skip(first).chain(objects.objects().take(first))
}

/// As many as are mended, and then one that is not, after each pause.
async fn check_faults_again(container: &Container) {
    let (scrubber, mut last) = (&container.scrubber, None);
    loop {
        while scrubber.faults.lock().is_empty() {
            scrubber.found.notified().await;
        }
        container.env.sleep(SCRUB_RETRY_PAUSE).await;
        let in_use = container.surely_in_use();
        scrubber.faults.lock().retain(|object, _| in_use.contains(object));
        let faulty = Vec::from_iter(scrubber.faults.lock().keys().copied());
        let (earlier, later) = faulty.split_at(faulty.partition_point(|it| Some(*it) <= last));
        for &object in later.iter().chain(earlier) {
            last = Some(object);
            if !check(container, object).await {
                break;
            }
        }
    }
}

/// Tells whether the object is now free of faults.
async fn check(container: &Container, object: ObjectId) -> bool {
    let Container { env, scrubber, .. } = container;
    let mut outcome = verify(container, object).await;
    // One bad read, or a short outage, must not accuse an object.
    if outcome.is_err() && !scrubber.faults.lock().contains_key(&object) {
        if !matches!(outcome, Err(Error::Damaged(_) | Error::NotFound(_))) {
            env.sleep(SCRUB_RETRY_PAUSE).await;
        }
        outcome = verify(container, object).await;
    }
    match outcome {
        Ok(()) => {}
        Err(Error::NotFound(_)) => container.note_missing(vec![object]),
        Err(error) => {
            if scrubber.faults.lock().insert(object, error.reason()).is_none() {
                tracing::error!(%error, "a scrub cannot read an object; see \"Damage and scrubbing\" in the runbook");
                scrubber.found.notify_one();
            }
            return false;
        }
    }
    scrubber.faults.lock().remove(&object);
    true
}

async fn verify(container: &Container, (stream, number): ObjectId) -> Result<()> {
    let name = container.inspect(|state| container.object_name(state, stream, number))?;
    // Most objects are a little larger than the size at which they are put, and should take one request.
    let request_bytes = (container.settings.object_bytes * 5 / 4).next_multiple_of(BLOCK_BYTES);
    let (mut parts, mut read_bytes, mut object_bytes) = (Vec::new(), 0, u64::MAX);
    while read_bytes < object_bytes && read_bytes == parts.len() as u64 * request_bytes {
        let part = match read(container, &name, read_bytes, request_bytes).await {
            // It is archived.
            Err(Error::Unreadable(_)) => return Ok(()),
            read => read?,
        };
        if parts.is_empty() {
            object_bytes = Header::decode(&name, &part).ok_or_else(|| name.damaged(0))?.object_bytes;
        }
        read_bytes += part.len() as u64;
        parts.push(part);
    }
    let whole = if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() };
    for checked_bytes in object::verify(name, &whole)? {
        container.bulk_scheduler.wait(checked_bytes?).await;
    }
    Ok(())
}

/// It queues behind readers, and leaves slow storage to the writers who wait for it.
async fn read(container: &Container, name: &ObjectName, offset: u64, bytes: u64) -> Result<Bytes> {
    let Container { env, settings, storage, .. } = container;
    while container.core.lock().is_throttled() {
        env.sleep(SCRUB_RETRY_PAUSE).await;
    }
    let read = {
        let (_turn, path) = (container.cold_reads.acquire().await, name.to_string());
        env.timeout(SCRUB_READ_TIMEOUT, storage.get(&path, offset..offset + bytes)).await
    };
    let read = read.unwrap_or_else(|| Err(Error::Unavailable(format!("a read of {name} gets no answer"))));
    let charged_bytes = read.as_ref().map_or(0, |it| it.len() as u64).max(LEAST_SCRUB_CHARGE_BYTES);
    env.sleep(Duration::from_secs_f64(charged_bytes as f64 / settings.scrub_bytes_per_second as f64)).await;
    read
}
