//! The first part of the load, which also directs the run.

use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Result, bail};
use tokio::net::TcpListener;

use crate::director::{self, Venue};
use crate::history::{History, Part};
use crate::load::{self, Share};
use crate::store::{Address, Entrance};
use crate::threads::{Job, block_on};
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
