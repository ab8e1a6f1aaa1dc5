//! Runs a workload's pipeline on Kafka: sets time 0, times the faults, and decides when the drain is over.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{ScopedJoinHandle, scope, sleep};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use rayon::prelude::*;

use super::cluster::Topics;
use super::reader::Follower;
use super::terminal::Terminal;
use super::worker::Worker;
use crate::clock::Clock;
use crate::events::Generator;
use crate::history::{Ending, History, Reader, Target};
use crate::link::Cue;

const NOTICE: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(10);
const PROGRESS_EVERY: Duration = Duration::from_secs(5);

/// What the threads of a run share.
#[derive(Default)]
pub struct Scene {
    pub sent: AtomicU64,
    /// Sent to stream 0, so due to each tail reader.
    pub entered: AtomicU64,
    pub tail_events: AtomicU64,
    pub final_events: AtomicU64,
    stopped: AtomicBool,
}

impl Scene {
    pub fn stopped(&self) -> bool {
        self.stopped.load(SeqCst)
    }
}

/// `cue` tells whatever measures the brokers.
pub fn run(topics: &Topics, cue: &dyn Fn(Cue)) -> Result<History> {
    let (workload, scene) = (&topics.workload, &Scene::default());
    let terminals =
        (0..workload.terminals.clients).into_par_iter().map(|_| Terminal::connect(topics, "terminal"));
    let terminals = terminals.collect::<Result<Vec<_>>>()?;
    let stages = (1..=workload.last_stream()).into_par_iter();
    let workers = stages
        .flat_map(|stage| workload.workers_of(stage).into_par_iter().map(move |number| (stage, number)));
    let workers =
        workers.map(|(stage, number)| Worker::connect(topics, stage, number)).collect::<Result<Vec<_>>>()?;
    let mut readers = vec![Follower::new(topics, Reader::Final, workload.last_stream())];
    readers.extend((0..workload.tail_readers).map(|index| Follower::new(topics, Reader::Tail(index), 0)));

    let (clock, mut history) = (&Clock::new(SystemTime::now() + NOTICE), History::default());
    cue(Cue::Start { zero: clock.wall_zero });
    scope(|scope| {
        let terminals = terminals.into_iter().zip(0..).map(|(terminal, number)| {
            scope.spawn(move || terminal.run(&mut Generator::new(workload.clone(), number), clock, scene))
        });
        let terminals: Vec<_> = terminals.collect();
        let workers: Vec<_> =
            workers.into_iter().map(|worker| scope.spawn(|| worker.run(clock, scene))).collect();
        let readers: Vec<_> =
            readers.iter_mut().map(|reader| scope.spawn(|| reader.follow(clock, scene))).collect();

        clock.sleep_until(Duration::ZERO);
        let at_zero_s = topics.clients_cpu_s();
        let drained =
            direct(topics, clock, scene, cue, || terminals.iter().all(ScopedJoinHandle::is_finished));
        cue(Cue::Stop);
        scene.stopped.store(true, SeqCst);
        history.notes.ending = Some(Ending { at: clock.now(), drained, parts: 1 });
        history.notes.client_cpu_s = topics.clients_cpu_s() - at_zero_s;
        eprintln!("{}; reading every stream again", if drained { "drained" } else { "NOT drained" });
        terminals.into_iter().chain(workers).for_each(|thread| history.absorb(join(thread)));
        readers.into_iter().try_for_each(join)
    })?;

    topics.wait_until_stable()?;
    readers.extend(workload.streams().map(|stream| Follower::new(topics, Reader::Inspector(stream), stream)));
    readers.par_iter_mut().try_for_each(|reader| reader.finish(clock))?;
    history.readings.extend(readers.into_iter().map(Follower::into_reading));
    Ok(history)
}

/// Tells whether the pipeline drained in time. The run also stays for any fault that is left.
fn direct(
    topics: &Topics,
    clock: &Clock,
    scene: &Scene,
    cue: &dyn Fn(Cue),
    answered: impl Fn() -> bool,
) -> bool {
    let workload = &topics.workload;
    let (mut waiting, mut progress_at) = ((0..workload.faults.len()).collect::<Vec<_>>(), PROGRESS_EVERY);
    let mut down_until = vec![Duration::ZERO; workload.hosts as usize];
    loop {
        let now = clock.now().time();
        for index in waiting.extract_if(.., |index| workload.faults[*index].at <= now) {
            cue(Cue::Fault { index, targets: strike(topics, index, now, &mut down_until) });
        }
        let all_answered = answered();
        let [sent, entered, at_tails, at_end] =
            [&scene.sent, &scene.entered, &scene.tail_events, &scene.final_events]
                .map(|count| count.load(SeqCst));
        let drained =
            all_answered && at_end >= sent && at_tails >= entered * u64::from(workload.tail_readers);
        let calm =
            now >= workload.duration && waiting.is_empty() && down_until.iter().all(|until| *until < now);
        if (drained && calm) || now >= workload.drain_deadline() {
            return drained;
        }
        if now >= progress_at {
            eprintln!("{:>6.1} s  {sent} sent, {at_end} at the end", now.as_secs_f64());
            progress_at += PROGRESS_EVERY;
        }
        sleep(LOOK_EVERY);
    }
}

/// Each broker leads an even share of stream 0, so any will do that no other fault is holding down.
fn strike(topics: &Topics, index: usize, now: Duration, down_until: &mut [Duration]) -> Vec<Target> {
    let workload = &topics.workload;
    let (fault, mut brokers) = (workload.faults[index], (0..down_until.len()).collect::<Vec<_>>());
    brokers.sort_by_key(|&broker| {
        (down_until[broker] > now, workload.draw("targets", [index as u64, broker as u64]))
    });
    brokers.truncate(fault.count as usize);
    brokers.iter().for_each(|&broker| down_until[broker] = down_until[broker].max(now + fault.lasts));
    // A broker is both a host and a log server.
    let hosts = brokers.iter().filter(|_| !topics.store().is_kafka()).map(|it| Target::Owner(*it as u32));
    hosts.chain(brokers.iter().map(|it| Target::Log(*it as u32))).collect()
}

fn join<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().expect("a panic ends the process")
}
