//! Fits transfers to the link to a location. Storage gives each request a fixed time, so too many bytes on their way at
//! once would have all of them fail together, again and again.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::tuning::{PROMPT_CALL, READ_PART_BYTES, UPLOAD_WINDOW_BYTES};

pub struct Link {
    sizes: Mutex<Sizes>,
    /// Uploads begin in the order in which they have asked.
    queue: tokio::sync::Mutex<()>,
    upload_ended: Notify,
}

struct Sizes {
    uploading: usize,
    upload_window: usize,
    last_large_upload: Duration,
    read_part: usize,
}

/// Its bytes count as on their way until it is dropped.
pub struct Upload<'a> {
    link: &'a Link,
    bytes: usize,
    /// All that was on its way once it had begun.
    crowd_bytes: usize,
}

impl Default for Link {
    fn default() -> Self {
        let sizes = Sizes {
            uploading: 0,
            last_large_upload: Duration::ZERO,
            upload_window: UPLOAD_WINDOW_BYTES.start,
            read_part: READ_PART_BYTES.start,
        };
        Self { sizes: sizes.into(), queue: Default::default(), upload_ended: Notify::new() }
    }
}

impl Link {
    /// An upload that is larger than the window goes alone.
    pub async fn begin_upload(&self, bytes: usize) -> Upload<'_> {
        let _first = self.queue.lock().await;
        loop {
            {
                let mut sizes = self.sizes.lock();
                if sizes.uploading == 0 || sizes.uploading + bytes <= sizes.upload_window {
                    sizes.uploading += bytes;
                    return Upload { link: self, bytes, crowd_bytes: sizes.uploading };
                }
            }
            self.upload_ended.notified().await;
        }
    }

    pub fn read_part_bytes(&self) -> usize {
        self.sizes.lock().read_part
    }

    /// `bytes` is 0 for a read that has failed.
    pub fn note_read(&self, bytes: usize, took: Duration) {
        let part = &mut self.sizes.lock().read_part;
        let next = if took < PROMPT_CALL { (*part).max(2 * bytes) } else { (*part).min(bytes / 2) };
        *part = next.clamp(READ_PART_BYTES.start, READ_PART_BYTES.end);
    }
}

impl Upload<'_> {
    /// So each object need not find out afresh how slow the link is.
    pub fn least_timeout(&self) -> Duration {
        self.link.sizes.lock().last_large_upload * 3
    }

    pub fn end(self, is_stored: bool, took: Duration) {
        if is_stored && self.bytes >= UPLOAD_WINDOW_BYTES.start {
            self.link.sizes.lock().last_large_upload = took;
        }
        let window = &mut self.link.sizes.lock().upload_window;
        let next = match (is_stored, took < PROMPT_CALL) {
            // Objects differ a little in size, and a second one must fit.
            (true, true) => (*window).max(2 * self.crowd_bytes + self.bytes / 2),
            (true, false) => window.saturating_sub(self.bytes / 2),
            (false, true) => *window,
            (false, false) => 0,
        };
        *window = next.clamp(UPLOAD_WINDOW_BYTES.start, UPLOAD_WINDOW_BYTES.end);
    }
}

impl Drop for Upload<'_> {
    fn drop(&mut self) {
        self.link.sizes.lock().uploading -= self.bytes;
        self.link.upload_ended.notify_one();
    }
}
