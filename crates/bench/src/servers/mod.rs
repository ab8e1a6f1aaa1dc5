//! One machine's servers: it carries out their faults, and measures them from outside.

mod firewall;
mod keeper;
mod requests;
mod site;
mod watched;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anabranch_processes::Role;
use anyhow::Result;
use tokio::runtime::Builder;
use tokio::sync::{mpsc, oneshot, watch};

use self::keeper::Keeper;
pub use self::site::{Machines, Registry, Site, list};
pub use self::watched::Watched;
use crate::affliction::{Afflict, Afflictions};
use crate::clock::Clock;
use crate::history::{Notes, Part, Program, Target};
use crate::link::{self, Cue};
use crate::meter::{self, Meter};
use crate::store::Address;
use crate::workload::Workload;

const PEAKS_EVERY: Duration = Duration::from_millis(50);

pub async fn run(workload: &Workload, part: Part, site: Site, director: &Address) -> Result<Notes> {
    let (mut incoming, _outgoing) = link::join(director, part, &workload.source).await?;
    follow(workload, part, site, async || incoming.receive().await).await
}

/// `next_cue` must be safe to cancel.
async fn follow(
    workload: &Workload,
    part: Part,
    mut site: Site,
    mut next_cue: impl AsyncFnMut() -> Result<Cue>,
) -> Result<Notes> {
    let clock = loop {
        if let Cue::Start { zero } = next_cue().await? {
            break Clock::new(zero);
        }
    };
    let (reports, mut reported) = mpsc::channel(site.nodes.len());
    let (done, _) = watch::channel(());
    let mut kept = Kept::start(workload, &mut site, clock, &reports, &done)?;
    drop(reports);

    clock.until(Duration::ZERO).await;
    let mut etcd: Vec<_> =
        site.etcd.iter().map(|(name, pid)| Meter::start(name.clone(), Program::Registry, *pid)).collect();
    let (until_stop, stop) = oneshot::channel();
    let counting =
        tokio::spawn(requests::count(std::mem::take(&mut site.counters), site.certs.clone(), stop));
    let mut until_stop = Some(until_stop);
    let (mut notes, mut ticks) =
        (Notes { parts: vec![part], ..Notes::default() }, tokio::time::interval(PEAKS_EVERY));
    loop {
        tokio::select! {
                    biased;
                    cue = next_cue() => match cue? {
                        Cue::Fault { index, targets } => kept.hit(index, &targets),
                        Cue::Stop => {
                            etcd.iter_mut().zip(&site.etcd).try_for_each(|(meter, (_, pid))| meter.update(*pid))?;
                            kept.faults.clear();
        until_stop.take();
                        }
                        Cue::Done => break,
                        Cue::Prepare | Cue::Start { .. } | Cue::Inspect(_) => {}
                    },
                    Some(report) = reported.recv() => notes.absorb(report?),
                    _ = ticks.tick(), if !kept.faults.is_empty() => kept.note_peaks(&mut notes),
                }
    }
    drop(until_stop);
    notes.absorb(counting.await??);
    drop(done);
    while let Some(report) = reported.recv().await {
        notes.absorb(report?);
    }
    for (meter, (name, pid)) in etcd.into_iter().zip(&site.etcd) {
        notes.processes.push(meter.usage);
        notes.mishaps.extend((meter::resident_bytes(*pid) == 0).then(|| format!("{name} ended by itself")));
    }
    notes.processes.sort_by(|a, b| a.name.cmp(&b.name));
    Ok(notes)
}

/// The servers, once each is in the hands of its keeper.
#[derive(Default)]
struct Kept {
    faults: Vec<(Option<Target>, Afflict)>,
    /// The process ids of each host and the log server beside it.
    pairs: BTreeMap<usize, Vec<Arc<AtomicU32>>>,
    log_folders: Vec<PathBuf>,
}

impl Kept {
    fn start(
        workload: &Workload,
        site: &mut Site,
        clock: Clock,
        reports: &mpsc::Sender<Result<Notes>>,
        done: &watch::Sender<()>,
    ) -> Result<Self> {
        let mut kept = Self::default();
        for node in site.nodes.drain(..) {
            let (pid, index) = (Arc::new(AtomicU32::new(node.process.id())), node.index as u32);
            let target = match node.role {
                Role::Host => Some(Target::Owner(index)),
                Role::LogServer => Some(Target::Log(index)),
                Role::Controller => Some(Target::Controller(index)),
                Role::FileStore => Some(Target::LongTerm),
                Role::Registry => None,
            };
            if matches!(node.role, Role::Host | Role::LogServer) {
                kept.pairs.entry(node.index).or_default().push(pid.clone());
            }
            kept.log_folders.extend((node.role == Role::LogServer).then(|| node.folder.clone()));
            let (afflict, faults) =
                Afflictions::new(workload, target.unwrap_or(Target::LongTerm), node.name.clone());
            kept.faults.push((target, afflict));
            let firewall = site.firewall.take_if(|_| node.role == Role::Host);
            let certs = site.certs.as_ref().map(|certs| certs.node.clone());
            let keeper = Keeper { node, faults, pid, file_stores: site.file_stores, firewall, certs };
            let (runtime, reports, done) =
                (Builder::new_current_thread().enable_all().build()?, reports.clone(), done.subscribe());
            std::thread::Builder::new().name("keeper".into()).spawn(move || {
                let notes = runtime.block_on(keeper.run(clock, done));
                reports.blocking_send(notes).ok();
            })?;
        }
        Ok(kept)
    }

    fn hit(&self, fault: usize, targets: &[Target]) {
        let hit =
            self.faults.iter().filter(|(target, _)| target.is_some_and(|target| targets.contains(&target)));
        hit.for_each(|(_, afflict)| _ = afflict.send(fault));
    }

    fn note_peaks(&self, notes: &mut Notes) {
        let memory = |pids: &Vec<Arc<AtomicU32>>| {
            pids.iter().map(|pid| meter::resident_bytes(pid.load(Relaxed))).sum()
        };
        notes.peak_memory_bytes = self.pairs.values().map(memory).fold(notes.peak_memory_bytes, u64::max);
        let disks = self.log_folders.iter().map(|folder| meter::disk_bytes(folder));
        notes.peak_log_bytes = disks.fold(notes.peak_log_bytes, u64::max);
    }
}
