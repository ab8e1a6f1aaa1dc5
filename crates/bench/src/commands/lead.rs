//! The first part of the load, which also directs the run.

use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Result, bail};
use tokio::net::TcpListener;

use crate::director::{self, Venue};
use crate::history::{History, Part};
use crate::load::{self, Share, block_on};
use crate::store::{Address, Entrance};
use crate::workload::Workload;

/// Runs the first share of the load, and the director beside it.
pub fn lead(
    workload: &Arc<Workload>,
    share: Share,
    entrance: Entrance,
    address: &Address,
    listener: std::net::TcpListener,
    machines: u32,
    not_before: SystemTime,
) -> Result<History> {
    let (for_load, its_entrance, at) = (workload.clone(), entrance.clone(), address.clone());
    let load = Job::start("load", async move || load::run(for_load, share, its_entrance, &at).await);
    let parts = (0..machines).map(Part::Servers).chain((0..share.parts).map(Part::Load)).collect();
    listener.set_nonblocking(true)?;
    let venue = Venue { workload, entrance: &entrance, parts, not_before };
    let notes = block_on(async { director::run(TcpListener::from_std(listener)?, venue).await });
    match (load.finish(), notes) {
        (Err(first), Err(second)) => bail!("{second:#}; {first:#}"),
        (history, notes) => {
            let mut history = history?;
            history.notes.absorb(notes?);
            Ok(history)
        }
    }
}

/// A part that runs on a thread of this process.
pub struct Job<T>(std::thread::JoinHandle<Result<T>>);

impl<T: Send + 'static> Job<T> {
    pub fn start(name: &str, work: impl AsyncFnOnce() -> Result<T> + Send + 'static) -> Self {
        Self(
            std::thread::Builder::new()
                .name(name.into())
                .spawn(|| block_on(work()))
                .expect("a thread can be started"),
        )
    }

    pub fn finish(self) -> Result<T> {
        self.0.join().expect("a panic ends the process")
    }
}
