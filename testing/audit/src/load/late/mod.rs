//! The fault in which a call reaches the cluster late: after its retry, after later calls, or after its sender gave up.
//!
//! A late copy is always one that could exist. Either its sender never heard an answer, or it heard of success, as it
//! would have from a retry. A call that was heard to fail is not copied, since no store could keep that answer true.

mod connection;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use fastrand::Rng;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime::{Builder, Runtime};

pub use self::connection::intercept;
use crate::record::{Answer, Fact, Recorder};

/// Some copies race the retry, some come a few calls later, and some outlive marks, leaders and processes.
const DELAYS_MS: [u64; 6] = [50, 500, 2000, 5000, 20_000, 120_000];
const MOST_COPIES: u8 = 3;
/// A kind of call is picked at most this often, so rare kinds are picked about as often as common ones.
const PICK_EVERY: Duration = Duration::from_millis(400);
/// How long a copy's connection stays open for its answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(20);

/// What befalls a call that has been picked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It arrives only later, and its sender hears nothing.
    Held,
    /// It arrives now and again later, and its sender hears nothing.
    Unanswered,
    /// It is answered as usual. If it succeeds, it arrives again later.
    Repeated,
}

/// Delivers the copies, on a thread that outlives their senders.
pub struct Redelivery {
    /// `None` once it has stopped.
    runtime: Mutex<Option<Runtime>>,
    recorder: Arc<Recorder>,
}

impl Redelivery {
    pub fn start(recorder: Arc<Recorder>) -> Arc<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build();
        Arc::new(Self { runtime: Mutex::new(Some(runtime.expect("it needs only a thread"))), recorder })
    }

    /// Copies that are still held are never sent, and no more calls are picked.
    pub fn stop(&self) {
        let runtime = self.runtime.lock().take();
        drop(runtime);
    }
}

/// Picks among the calls of one actor, or of many.
pub struct Picker {
    redelivery: Arc<Redelivery>,
    rng: Mutex<Rng>,
    last_picked: Mutex<FxHashMap<&'static str, Instant>>,
    is_paused: AtomicBool,
}

impl Picker {
    pub fn new(redelivery: &Arc<Redelivery>, rng: Rng) -> Arc<Self> {
        let (last_picked, is_paused) = Default::default();
        Arc::new(Self { redelivery: redelivery.clone(), rng: Mutex::new(rng), last_picked, is_paused })
    }

    /// Copies of calls that it has already picked are still delivered.
    pub fn set_paused(&self, is_paused: bool) {
        self.is_paused.store(is_paused, Relaxed);
    }

    pub fn pick(&self, call: &'static str) -> Option<Fate> {
        let mut last_picked = self.last_picked.lock();
        if last_picked.get(call).is_some_and(|last| last.elapsed() < PICK_EVERY)
            || self.is_paused.load(Relaxed)
            || self.redelivery.runtime.lock().is_none()
        {
            return None;
        }
        last_picked.insert(call, Instant::now());
        Some(match self.rng.lock().u8(..8) {
            0 => Fate::Held,
            1 => Fate::Unanswered,
            _ => Fate::Repeated,
        })
    }

    /// Has `deliver` send a copy of the call, once or more, and records how each was answered.
    pub fn deliver_later<F>(&self, call: &'static str, fate: Fate, deliver: impl Fn(&mut Rng) -> F)
    where
        F: Future<Output = Answer> + Send + 'static,
    {
        let runtime = self.redelivery.runtime.lock();
        let (Some(runtime), mut rng) = (&*runtime, self.rng.lock()) else { return };
        for _ in 0..rng.u8(1..=MOST_COPIES) {
            let longest_ms = DELAYS_MS[rng.usize(..DELAYS_MS.len())];
            let (delay, delivery) = (Duration::from_millis(rng.u64(..longest_ms)), deliver(&mut rng));
            let recorder = self.redelivery.recorder.clone();
            let (call, was_held, sent) = (call.into(), fate == Fate::Held, recorder.now());
            runtime.spawn(async move {
                tokio::time::sleep(delay).await;
                let at = recorder.now();
                let answer = tokio::time::timeout(ANSWER_TIMEOUT, delivery).await.unwrap_or(Answer::Unknown);
                recorder.add(Fact::Redelivered { call, was_held, sent, at, answer });
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_common_call_does_not_crowd_out_a_rare_one_and_none_is_picked_after_the_end() {
        let folder = tempfile::tempdir().unwrap();
        let redelivery = Redelivery::start(Arc::new(Recorder::create(folder.path()).unwrap()));
        let (picker, began) = (Picker::new(&redelivery, Rng::with_seed(0)), Instant::now());
        let picked = (0..1000).filter_map(|_| picker.pick("common")).count();
        assert!((1..=1 + began.elapsed().div_duration_f64(PICK_EVERY) as usize).contains(&picked));
        assert!(picker.pick("rare").is_some());
        redelivery.stop();
        assert!(picker.pick("another").is_none());
    }
}
