//! The uploads that a container has under way.
//!
//! What bypasses the log makes small objects, which are in a hurry. So more of those go at once, and one that is slow
//! holds up only its own stream's.
//!
//! A log's room comes free only as uploads end. So on slow storage objects shrink, and less is under way at once.
//! More large ones go at once only while they have their usual size, the last was prompt, and none has taken twice as long as that did.

use std::future::poll_fn;
use std::task::Poll;
use std::time::{Duration, Instant};

use anabranch_model::StreamId;
use anabranch_platform::{Env, Task};
use futures::FutureExt;

use crate::Settings;
use crate::tuning::{LONGEST_WANTED_UPLOAD, PROMPT_UPLOAD, SMALL_OBJECT_SHARE, SMALLEST_OBJECT_SHARE};

pub(crate) struct Uploads<T> {
    env: Env,
    most_large: usize,
    most_large_if_prompt: usize,
    usual_object_bytes: u64,
    object_bytes: u64,
    last_took: Duration,
    /// Oldest first.
    all: Vec<Upload<T>>,
}

struct Upload<T> {
    stream: StreamId,
    bytes: u64,
    began: Instant,
    task: Task<T>,
}

impl<T: Send + 'static> Uploads<T> {
    pub fn new(env: &Env, settings @ &Settings { uploads, object_bytes, .. }: &Settings) -> Self {
        Self {
            env: env.clone(),
            most_large: uploads,
            most_large_if_prompt: settings.most_uploads(),
            usual_object_bytes: object_bytes,
            object_bytes,
            last_took: Duration::ZERO,
            all: Vec::new(),
        }
    }

    pub fn has_room(&self) -> bool {
        let bytes: u64 = self.all.iter().map(|upload| upload.bytes).sum();
        let object_bytes = self.object_bytes();
        // A quiet stream's tiny object is prompt even on storage for which the others have had to shrink.
        let is_prompt = object_bytes == self.usual_object_bytes
            && self.last_took < PROMPT_UPLOAD
            && self.stalled_for() < 2 * self.last_took;
        let most_large = if is_prompt { self.most_large_if_prompt } else { self.most_large };
        let large_would_fit = bytes + object_bytes <= most_large as u64 * object_bytes;
        self.all.len() < most_large * if large_would_fit { SMALL_OBJECT_SHARE } else { 1 }
    }

    /// How long the oldest upload has taken so far.
    pub fn stalled_for(&self) -> Duration {
        self.all.first().map_or(Duration::ZERO, |oldest| self.env.now() - oldest.began)
    }

    pub fn upload_time(&self) -> Duration {
        self.last_took.max(self.stalled_for())
    }

    /// How large the next object should be. Nothing is known of the storage until an upload has ended, and further large
    /// ones could only put that off.
    pub fn next_object_bytes(&self) -> u64 {
        let is_beside_the_first = self.last_took.is_zero() && !self.all.is_empty();
        let share = if is_beside_the_first { SMALL_OBJECT_SHARE as u64 } else { 1 };
        self.object_bytes().min(self.usual_object_bytes.div_ceil(share))
    }

    /// An upload shows that storage is slow well before it ends.
    fn object_bytes(&self) -> u64 {
        let after_oldest =
            self.all.first().map(|oldest| self.object_bytes_after(oldest.bytes, self.stalled_for()));
        self.object_bytes.min(after_oldest.unwrap_or(u64::MAX))
    }

    fn object_bytes_after(&self, bytes: u64, took: Duration) -> u64 {
        let fitting_bytes = (bytes as f64 * LONGEST_WANTED_UPLOAD.div_duration_f64(took)) as u64;
        let bytes = if took > LONGEST_WANTED_UPLOAD {
            fitting_bytes
        } else {
            fitting_bytes.clamp(self.object_bytes, 2 * self.object_bytes)
        };
        bytes.clamp(self.usual_object_bytes.div_ceil(SMALLEST_OBJECT_SHARE), self.usual_object_bytes)
    }

    pub fn begin(&mut self, stream: StreamId, bytes: u64, upload: impl Future<Output = T> + Send + 'static) {
        self.all.push(Upload { stream, bytes, began: self.env.now(), task: self.env.spawn(upload) });
    }

    /// Waits for the oldest upload of any stream to end. Safe to cancel.
    ///
    /// Also gives how long a small one would have taken. Judged by a large one's time, nothing would be held for an
    /// object. It would all take the log, from which objects are large, and so the mistake would never be found.
    pub async fn next(&mut self) -> (T, Duration) {
        let (index, output) = poll_fn(|cx| {
            for index in 0..self.all.len() {
                let is_oldest = self.all[..index].iter().all(|older| older.stream != self.all[index].stream);
                if is_oldest && let Poll::Ready(output) = self.all[index].task.poll_unpin(cx) {
                    return Poll::Ready((index, output));
                }
            }
            Poll::Pending
        })
        .await;
        let Upload { bytes, began, .. } = self.all.remove(index);
        self.last_took = self.env.now() - began;
        self.object_bytes = self.object_bytes_after(bytes, self.last_took);
        let in_small_ones = (bytes * SMALL_OBJECT_SHARE as u64) as f64 / self.usual_object_bytes as f64;
        (output, self.last_took.div_f64(in_small_ones.max(1.0)))
    }
}

#[cfg(test)]
mod tests {
    use anabranch_world::World;

    use super::*;

    const MEGABYTE: u64 = 1 << 20;

    #[test]
    fn a_slow_upload_holds_up_only_its_own_stream_and_a_large_one_is_timed_as_if_small() {
        World::run(0, async |world| {
            let mut uploads = Uploads::new(&world.env(), &Settings::default());
            for (stream, megabytes, seconds) in [(0, 16, 8), (0, 1, 1), (1, 1, 3)] {
                let upload = world.sleep(Duration::from_secs(seconds)).map(move |()| seconds);
                uploads.begin(StreamId(stream), megabytes * MEGABYTE, upload);
            }
            for expected in [(3, 3), (8, 2), (1, 8)] {
                let (which, took) = uploads.next().await;
                assert_eq!((which, took.as_secs()), expected);
            }
        });
    }

    #[test]
    fn more_go_at_once_if_they_are_small() {
        let at_once = |megabytes| {
            World::run(0, async |world| {
                let mut uploads = Uploads::new(&world.env(), &Settings::default());
                while uploads.has_room() {
                    uploads.begin(StreamId(0), megabytes * MEGABYTE, async {});
                }
                uploads.all.len()
            })
        };
        assert_eq!([1, 4, 16, 24].map(at_once), [8, 5, 2, 2]);
    }
}
