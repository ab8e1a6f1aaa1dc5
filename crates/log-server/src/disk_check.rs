//! Shows that the disk still has its files and takes writes, to a caller who may give up another copy on that evidence.
//!
//! A server answers from memory, so an answer alone shows neither. Checks that come together share one write.

use std::io;

use futures::future::join;
use tokio::sync::watch;

use crate::server::Shared;
use crate::tuning::DISK_CHECK_TIMEOUT;

/// Counts the writes of a task that makes one at a time.
#[derive(Default)]
pub struct WriteCount(watch::Sender<Counts>);

#[derive(Default)]
struct Counts {
    begun: u64,
    finished: u64,
}

impl WriteCount {
    pub fn begin(&self) {
        self.0.send_modify(|it| it.begun += 1);
    }

    pub fn finish(&self) {
        self.0.send_modify(|it| it.finished += 1);
    }

    /// Waits for any write that is under way, and so many `more`.
    pub fn wait(&self, more: u64) -> impl Future<Output = ()> + use<> {
        let (wanted, mut counts) = (self.0.borrow().begun + more, self.0.subscribe());
        async move { drop(counts.wait_for(|it| it.finished >= wanted).await.expect("this holds the sender")) }
    }
}

pub async fn require_sound_disk(shared: &Shared) -> io::Result<()> {
    let check = async {
        let writes = join(shared.mark_writes.wait(1), shared.journal_writes.wait(0));
        shared.mark_write_wanted.notify_one();
        writes.await;
        shared.folder.require_files_in_place().await
    };
    shared.env.timeout(DISK_CHECK_TIMEOUT, check).await.unwrap_or_else(|| Err(io::ErrorKind::TimedOut.into()))
}
