//! One machine's servers: it carries out their faults, and measures them from outside.

mod etcd_leader;
mod firewall;
mod keeper;
mod requests;
mod site;
mod watched;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::pin::pin;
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
use crate::history::{Notes, Part, Target};
use crate::link::{self, Cue, News};
use crate::meter;
use crate::store::Address;
use crate::workload::Workload;

const PEAKS_EVERY: Duration = Duration::from_millis(50);

pub async fn run(workload: &Workload, part: Part, site: Site, director: &Address) -> Result<Notes> {
    let (mut incoming, mut outgoing) = link::join(director, part, &workload.source).await?;
    let tell = async |news| outgoing.send(&news).await;
    follow(workload, part, site, async || incoming.receive().await, tell).await
}

/// `next_cue` must be safe to cancel.
async fn follow(
    workload: &Workload,
    part: Part,
    mut site: Site,
    mut next_cue: impl AsyncFnMut() -> Result<Cue>,
    tell_director: impl AsyncFnMut(News) -> Result<()>,
) -> Result<Notes> {
    let clock = loop {
        if let Cue::Start { zero } = next_cue().await? {
            break Clock::new(zero);
        }
    };
    let (reports, mut reported) = mpsc::channel(site.nodes.len());
    let (done, _) = watch::channel(());
    let members = site.etcd.iter().filter_map(|it| Some((it.index as u32, it.http.clone()?))).collect();
    let mut kept = Kept::start(workload, &mut site, clock, &reports, &done)?;
    drop(reports);

    clock.until(Duration::ZERO).await;
    let mut telling = pin!(etcd_leader::tell(workload, members, clock, tell_director));
    let firewall = site.firewall.clone();
    let cross_zone_bytes = || firewall.as_ref().map_or(Ok(0), |it| it.cross_zone_bytes());
    let crossed_before = cross_zone_bytes()?;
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
                    kept.faults.clear();
                    until_stop.take();
                    notes.cross_zone_bytes = cross_zone_bytes()? - crossed_before;
                }
                Cue::Done => break,
                Cue::Prepare | Cue::Start { .. } | Cue::Inspect(_) => {}
            },
            Some(report) = reported.recv() => notes.absorb(report?),
            _ = ticks.tick(), if !kept.faults.is_empty() => kept.note_peaks(&mut notes),
            never = &mut telling => match never? {},
        }
    }
    drop(until_stop);
    notes.absorb(counting.await??);
    drop(done);
    while let Some(report) = reported.recv().await {
        notes.absorb(report?);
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
        let members = site.etcd.drain(..).map(|node| (node, true));
        for (node, is_etcd) in site.nodes.drain(..).map(|node| (node, false)).chain(members) {
            let (pid, index) = (Arc::new(AtomicU32::new(node.process.id())), node.index as u32);
            let target = match node.role {
                Role::Host => Some(Target::Owner(index)),
                Role::LogServer => Some(Target::Log(index)),
                Role::Controller => Some(Target::Controller(index)),
                Role::FileStore => Some(Target::LongTerm),
                Role::Registry => is_etcd.then_some(Target::Etcd(index)),
            };
            if matches!(node.role, Role::Host | Role::LogServer) {
                kept.pairs.entry(node.index).or_default().push(pid.clone());
            }
            kept.log_folders.extend((node.role == Role::LogServer).then(|| node.folder.clone()));
            let (afflict, faults) =
                Afflictions::new(workload, target.unwrap_or(Target::LongTerm), node.name.clone());
            kept.faults.push((target, afflict));
            let firewall = site.firewall.clone().filter(|_| node.role == Role::Host);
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
