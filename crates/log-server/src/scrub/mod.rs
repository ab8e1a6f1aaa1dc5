//! Reads the journal back from the disk, again and again, so that damage is found while other copies can still repair it.
//!
//! The server stops holding any entry that its next start would not find intact (`file`). The log's owner sees that in its
//! next survey, and repairs it like any missing copy. What the server can make again by itself, it writes again.
//!
//! A pass is slow, unless an operator's wait needs one. Only a pass that began after that wait counts for it.

mod file;
mod window;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Instant;

use anabranch_wire::calls::log_server::{ScrubReport, WaitId};
use parking_lot::Mutex;
use tokio::sync::watch;

use self::file::scrub_file;
use crate::folder::Manifests;
use crate::journal::Journal;
use crate::server::Shared;
use crate::tuning::{HURRIED_SCRUB_BYTES_PER_S, SCRUB_BYTES_PER_S, SCRUB_PAUSE};

/// A wait that has been forgotten only gets another pass.
const REMEMBERED_WAITS: usize = 256;

pub struct Scrubber {
    started: Instant,
    /// Passes are numbered from 1.
    begun: Mutex<u64>,
    /// Each with the first pass that counts for it.
    waits: Mutex<VecDeque<(WaitId, u64)>>,
    wanted: watch::Sender<u64>,
    /// The last whole pass, and when it began.
    finished: watch::Sender<Option<(u64, Instant)>>,
    damaged: Mutex<u64>,
}

impl Scrubber {
    pub fn new(now: Instant) -> Self {
        let (begun, waits, wanted, finished, damaged) = Default::default();
        Self { started: now, begun, waits, wanted, finished, damaged }
    }

    pub fn report(&self, now: Instant) -> ScrubReport {
        let age = self.finished.borrow().map(|(_, began)| now - began);
        ScrubReport { age, running_for: now - self.started, damaged: *self.damaged.lock() }
    }

    /// Ends once a whole pass has been made since the server first heard of `wait`.
    pub async fn await_pass(&self, wait: WaitId) {
        let (needed, mut finished) = (self.first_pass_for(wait), self.finished.subscribe());
        let counts = finished.wait_for(|it| it.is_some_and(|(pass, _)| pass >= needed));
        drop(counts.await.expect("this holds the sender"));
    }

    fn first_pass_for(&self, wait: WaitId) -> u64 {
        let mut waits = self.waits.lock();
        if let Some(&(_, pass)) = waits.iter().find(|(known, _)| *known == wait) {
            return pass;
        }
        let pass = *self.begun.lock() + 1;
        waits.push_front((wait, pass));
        waits.truncate(REMEMBERED_WAITS);
        self.wanted.send_replace(pass);
        pass
    }

    async fn make_pass(&self, shared: &Shared, manifests: &Manifests, bytes_per_second: f64) {
        let (pass, began) = (self.begin_pass(), shared.env.now());
        let turns = Vec::from_iter(shared.state.lock().store.journal.files.turns());
        for turn in turns {
            let damaged = scrub_file(shared, turn, bytes_per_second).await;
            *self.damaged.lock() += damaged;
        }
        let manifest = shared.state.lock().store.journal.manifest.encode();
        // One that is being replaced just now differs too, and is only written once more.
        if !manifests.both_begin_with(&manifest).await {
            shared.env.count("journal_manifest_rewritten");
            rewrite(shared, Journal::write_manifest).await;
        }
        self.finished.send_replace(Some((pass, began)));
    }

    fn begin_pass(&self) -> u64 {
        let mut begun = self.begun.lock();
        *begun += 1;
        *begun
    }
}

pub async fn scrub_journal(shared: &Shared, manifests: &Manifests) -> Infallible {
    let scrubber = &shared.scrubber;
    let mut wanted = scrubber.wanted.subscribe();
    loop {
        let routine = async {
            shared.env.sleep_roughly(SCRUB_PAUSE).await;
            scrubber.make_pass(shared, manifests, SCRUB_BYTES_PER_S).await;
        };
        tokio::select! {
            biased;
            _ = wanted.changed() => {}
            () = routine => continue,
        }
        // No later wait cuts this one short, or a series of them would let none end.
        scrubber.make_pass(shared, manifests, HURRIED_SCRUB_BYTES_PER_S).await;
    }
}

/// Waits until the jobs that `queue` adds are durable.
async fn rewrite(shared: &Shared, queue: impl FnOnce(&mut Journal)) {
    let written = shared.update(|state| {
        queue(&mut state.store.journal);
        shared.journal_writes.wait(state.store.journal.queued_jobs() as u64)
    });
    written.await;
}
