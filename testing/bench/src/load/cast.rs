//! Starts one part's terminals, workers and readers on their threads, and passes faults on to them.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use futures::stream::FuturesUnordered;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use super::scene::Scene;
use super::sizing::{readers, terminal_threads, wake_up_spacing};
use super::{Share, reader, terminals, worker};
use crate::affliction::{Afflict, Afflictions};
use crate::history::{History, Reader, Target};
use crate::threads::Threads;

pub struct Cast {
    scene: Arc<Scene>,
    share: Share,
    cores: usize,
    /// For each kind of client.
    most_threads: usize,
    pub running: FuturesUnordered<JoinHandle<Result<History>>>,
    terminals: Vec<mpsc::UnboundedSender<(usize, u32)>>,
    workers: BTreeMap<u32, Afflict>,
}

impl Cast {
    pub fn new(scene: Arc<Scene>, share: Share) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let parts_here = if scene.workload.client_machines == 0 { share.parts as usize } else { 1 };
        let most_threads = (cores / 2).div_ceil(parts_here);
        let (running, terminals, workers) = Default::default();
        Self { scene, share, cores, most_threads, running, terminals, workers }
    }

    pub fn start_terminals(&mut self) -> Result<Threads> {
        let (scene, tally) = (&self.scene, &self.scene.tally);
        let clients: Vec<_> = self.share.of(0..scene.workload.terminals.clients).collect();
        let wanted = terminal_threads(&scene.workload, self.cores) / f64::from(self.share.parts);
        let count = (wanted.ceil() as usize).min(self.most_threads).min(clients.len()).max(1);
        let mut threads = Threads::new("terminals", count)?;
        let spacing = wake_up_spacing(&scene.workload, self.cores);
        for thread in 0..count {
            let (sender, drops) = mpsc::unbounded_channel();
            let clients = clients.iter().copied().skip(thread).step_by(count).collect();
            [&tally.connecting, &tally.producing, &tally.working].iter().for_each(|counter| counter.add(1));
            self.terminals.push(sender);
            self.running.push(threads.spawn(terminals::run(scene.clone(), clients, drops, spacing)));
        }
        Ok(threads)
    }

    pub fn start_workers(&mut self) -> Result<Threads> {
        let (scene, workload) = (&self.scene, &self.scene.workload);
        let all = (1..=workload.last_stream())
            .flat_map(|stage| workload.workers_of(stage).map(move |it| (stage, it)));
        let mine: Vec<_> = self.share.of(all).collect();
        let mut threads = Threads::new("workers", mine.len().min(self.most_threads))?;
        for (stage, number) in mine {
            let name = format!("stage{stage}-worker-{number}");
            let (afflict, faults) = Afflictions::new(workload, Target::Worker(number), name);
            [&scene.tally.connecting, &scene.tally.working].iter().for_each(|counter| counter.add(1));
            self.workers.insert(number, afflict);
            self.running.push(threads.spawn(worker::run(scene.clone(), stage, number, faults)));
        }
        Ok(threads)
    }

    /// Tail readers have threads of their own, as their latency is judged in milliseconds.
    pub fn start_readers(&mut self, tails: bool) -> Result<Threads> {
        let (scene, tally) = (&self.scene, &self.scene.tally);
        let mine = self.share.of(readers(&scene.workload, self.share.parts));
        let mine: Vec<_> = mine.filter(|(reader, ..)| matches!(reader, Reader::Tail(_)) == tails).collect();
        let mut threads =
            Threads::new(if tails { "tails" } else { "readers" }, mine.len().min(self.most_threads))?;
        for (reader, stream, keys) in mine {
            [&tally.connecting, &tally.reading].iter().for_each(|counter| counter.add(1));
            tally.catching_up.add(matches!(reader, Reader::Catchup(_)).into());
            self.running.push(threads.spawn(reader::run(scene.clone(), reader, stream, keys)));
        }
        Ok(threads)
    }

    /// Undoes what faults remain, which tells the workers that the run has stopped.
    pub fn end_faults(&mut self) {
        self.workers.clear();
    }

    pub fn hit(&self, fault: usize, target: Target) {
        match target {
            Target::Client(number) => {
                self.terminals.iter().for_each(|thread| _ = thread.send((fault, number)))
            }
            Target::Worker(number) => _ = self.workers.get(&number).map(|worker| worker.send(fault)),
            Target::Owner(_)
            | Target::Log(_)
            | Target::Controller(_)
            | Target::Etcd(_)
            | Target::LongTerm => {}
        }
    }
}
