//! The two tasks that change the disk: one carries out the journal's jobs, and one allocates files ahead of it.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use anabranch_model::BootId;
use anabranch_platform::Timing;

use crate::folder::Manifests;
use crate::journal::Job;
use crate::rate_limit::RateLimit;
use crate::server::Shared;

const FULL_DISK_RETRY: Duration = Duration::from_secs(1);

/// One job at a time, each durable before the next. The first failure is final.
pub async fn write_jobs(shared: &Shared, manifests: &Manifests, boot: BootId) -> io::Result<Infallible> {
    let mut limit = RateLimit::new(&shared.env, shared.write_limit.subscribe());
    loop {
        while !shared.state.lock().store.journal.has_jobs() {
            shared.job_queued.notified().await;
        }
        wait_for_sync_group(shared).await;
        let job = shared.state.lock().store.journal.next_job().expect("only this task takes jobs");
        shared.journal_writes.begin();
        match job {
            Job::Batch { slot, offset, mut batch } => {
                let (taken, bytes) = (shared.env.now(), batch.buffer.len());
                limit.earn(&shared.env, bytes).await;
                let began = shared.env.now();
                batch.date(shared.env.wall_clock());
                batch.buffer = shared.folder.file(slot).write_synced(offset, batch.buffer).await?;
                shared.env.metrics().time(Timing::Sync, shared.env.now() - began);
                shared.update(|state| {
                    state.store.journal.note_pace(bytes, shared.env.now() - taken);
                    state.store.note_written(batch);
                    shared.note_synced(state, boot)
                })?;
                shared.batch_written.notify_one();
            }
            Job::Summary { slot, offset, buffer } => {
                limit.earn(&shared.env, buffer.len()).await;
                shared.folder.file(slot).write_synced(offset, buffer).await?;
            }
            Job::Manifest(buffer) => {
                limit.earn(&shared.env, 2 * buffer.len()).await;
                manifests.write(buffer).await?;
            }
            Job::Delete(slots) => {
                for slot in slots {
                    shared.folder.remove(slot).await?;
                }
                tracing::info!("the journal is within its budget");
                shared.update(|_| {});
            }
        }
        shared.journal_writes.finish();
    }
}

async fn wait_for_sync_group(shared: &Shared) {
    let rpc_timeout = || shared.state.lock().sync_group.rpc_timeout(shared.env.now());
    if let Some(limit) = rpc_timeout() {
        let all_come = async {
            while rpc_timeout().is_some() {
                shared.job_queued.notified().await;
            }
        };
        shared.env.timeout(limit, all_come).await;
    }
    shared.state.lock().sync_group.note_sync();
}

pub async fn allocate_files(shared: &Shared) -> io::Result<Infallible> {
    let file_bytes = shared.state.lock().store.journal.geometry().file_bytes;
    let mut was_full = false;
    loop {
        while !shared.state.lock().store.wants_file() {
            shared.file_wanted.notified().await;
        }
        let slot = shared.folder.unused_slot();
        match shared.folder.allocate(slot, file_bytes).await {
            Ok(()) => {
                was_full = false;
                shared.update(|state| state.store.note_allocated(Some(slot)));
            }
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                shared.env.count("log_server_disk_full");
                if !std::mem::replace(&mut was_full, true) {
                    tracing::warn!("the file system is full, so the journal cannot grow to its budget");
                }
                shared.update(|state| state.store.note_allocated(None));
                // Owners go at the pace of their fullest server, but go on without one that has stopped.
                if !shared.state.lock().store.lets_data_finish_a_file() {
                    return Err(io::Error::other(format!(
                        "it is too full to be of use; make room for at least three journal files of {file_bytes} bytes"
                    )));
                }
                shared.env.sleep(FULL_DISK_RETRY).await;
            }
            Err(error) => return Err(error),
        }
    }
}
