//! How much a worker reads before it has seen the store take its output.
//!
//! A worker with a backlog could take in tens of megabytes at once, and need a minute to flush them to a throttled
//! store. Its transaction would time out, or a worker that keeps being killed would never commit. So a worker is on
//! *trial* when it is new, and whenever the store is throttling it. It then flushes after each portion, and the next
//! portion is what the store would take in a second.
//!
//! A commit that met no throttling ends the trial: a store that is wide, or far away, is slow to take even a little, and
//! more flushes would only slow it further. One quick flush ends a new worker's too. After throttling it proves only
//! that the log has a little room again, so there a portion is at most twice the last.

use std::time::Instant;

use crate::tuning::{LEAST_PORTION_BYTES, PASSING_PORTION_BYTES, PORTION_TIME};

#[derive(Clone, Copy, PartialEq)]
enum Reason {
    New,
    Throttled,
}

pub struct Trial {
    /// `None` while there is no trial.
    reason: Option<Reason>,
    portion_bytes: usize,
    taken_bytes: usize,
    flushing_since: Option<Instant>,
}

impl Trial {
    pub fn new() -> Self {
        Self {
            reason: Some(Reason::New),
            portion_bytes: LEAST_PORTION_BYTES,
            taken_bytes: 0,
            flushing_since: None,
        }
    }

    pub fn take(&mut self, bytes: usize) {
        self.taken_bytes += bytes;
    }

    pub fn wants_flush(&mut self, now: Instant) -> bool {
        if self.reason.is_some() && self.taken_bytes >= self.portion_bytes {
            self.flushing_since.get_or_insert(now);
        }
        self.flushing_since.is_some()
    }

    pub fn note_flushed(&mut self, now: Instant) {
        let took = now - self.flushing_since.expect("a flush was wanted");
        let bytes = (self.taken_bytes as f64 * PORTION_TIME.div_duration_f64(took)) as usize;
        match self.reason {
            Some(Reason::New) if bytes >= PASSING_PORTION_BYTES => self.end(),
            Some(Reason::New) => self.portion_bytes = bytes.max(LEAST_PORTION_BYTES),
            _ => self.portion_bytes = bytes.clamp(LEAST_PORTION_BYTES, self.portion_bytes.saturating_mul(2)),
        }
        self.start_again();
    }

    pub fn on_throttled(&mut self) {
        self.reason = Some(Reason::Throttled);
    }

    pub fn end(&mut self) {
        (self.reason, self.portion_bytes) = (None, LEAST_PORTION_BYTES);
    }

    pub fn start_again(&mut self) {
        (self.taken_bytes, self.flushing_since) = (0, None);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::testing::some_instant;

    /// The sizes in KiB of the first few flushes, if 100 MiB are read and the store takes so many KiB a second.
    fn flushes_at(mut trial: Trial, kib_per_s: u32) -> Vec<u32> {
        let (mut now, mut unflushed_kib) = (some_instant(), 0);
        let read = |_| {
            trial.take(1 << 10);
            unflushed_kib += 1;
            trial.wants_flush(now).then(|| {
                now += Duration::from_secs(unflushed_kib.into()) / kib_per_s;
                trial.note_flushed(now);
                std::mem::take(&mut unflushed_kib)
            })
        };
        (0..100 << 10).filter_map(read).take(3).collect()
    }

    #[test]
    fn a_slow_store_gets_a_second_of_work_at_a_time_and_a_fast_one_is_tried_once() {
        assert_eq!(flushes_at(Trial::new(), 2048), [512, 2048, 2048]);
        assert_eq!(flushes_at(Trial::new(), 64), [512, 512, 512]);
        assert_eq!(flushes_at(Trial::new(), 32_768), [512]);
    }

    #[test]
    fn after_throttling_a_quick_flush_only_doubles_the_portion() {
        let mut trial = Trial::new();
        trial.end();
        trial.on_throttled();
        assert_eq!(flushes_at(trial, 32_768), [512, 1024, 2048]);
    }
}
