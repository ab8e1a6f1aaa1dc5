//! Kafka's clients, against real brokers for comparison, or against the store's listeners. See `testing/bench/README.md`.
//!
//! Only the clients are different. The events, the measuring, the faults, the checker and the report are a run's own.
//! Kafka's clients block, so each terminal instance, worker and reader is a thread.

mod brokers;
mod cluster;
mod pipeline;
mod producer;
mod reader;
mod settings;
mod terminal;
mod worker;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};

use self::cluster::Cluster;
pub use self::settings::Settings;
use crate::clock::Clock;
use crate::events::Planned;
use crate::history::{History, Reader, Reading, Sent};
use crate::plain::Subject;
use crate::servers::{Site, Watched};
use crate::workload::{Action, Fault, Mode, Rate, Role, Trigger, Workload};

const WARM_UP_COMMIT_EVERY: Duration = Duration::from_secs(1);

pub fn run(workload: &Arc<Workload>, settings: Settings, folder: &Path) -> Result<History> {
    refuse_what_cannot_be_honoured(workload)?;
    let (site, cluster) = Cluster::start(workload, settings, folder)?;
    let mut gentle =
        Workload { duration: cluster.settings.warm_up, faults: Vec::new(), ..(**workload).clone() };
    gentle.terminals.rate = Rate::new(&[(0.0, cluster.settings.warm_up_events_per_s)]);
    gentle.stages.rows.iter_mut().for_each(|stage| stage.commit_every = WARM_UP_COMMIT_EVERY);
    cluster.warm_up(gentle, |topics| pipeline::run(topics, &|_| ()).map(drop))?;

    let servers = Watched::start(workload, site);
    let mut history = pipeline::run(&cluster.create(workload, "stream")?, &|cue| servers.cue(cue))?;
    history.notes.absorb(servers.finish()?);
    Ok(history)
}

pub fn lend_brokers(settings: Settings, folder: &Path) -> Result<()> {
    let (_site, cluster) = Cluster::start(&crate::plain::workload(1 << 30, 1)?, settings, folder)?;
    println!("{}", cluster.addresses);
    std::io::copy(&mut std::io::stdin(), &mut std::io::sink())?;
    Ok(())
}

fn refuse_what_cannot_be_honoured(workload: &Workload) -> Result<()> {
    let Workload { stages, segments, faults, .. } = workload;
    let of_a_broker = |fault: &Fault| {
        (fault.role, fault.on) == (Role::Host, Trigger::Time)
            && matches!(fault.action, Action::Crash | Action::Pause)
    };
    let refusals = [
        (segments.len() > 1, "`segments` with several rows: it cannot split or merge partitions in order"),
        (workload.zones > 1, "`zones`: the benchmark gives its brokers no racks"),
        (workload.autoscale.is_some(), "`autoscale`: it does not scale by itself"),
        (
            stages.rows.iter().any(|row| row.mode == Mode::Stage),
            "mode \"stage\": a transaction has one producer",
        ),
        (stages.state, "`state`: its clients keep none, and the benchmark does not run Kafka Streams"),
        (stages.abandon_share > 0.0, "`abandon_share`: the benchmark has no hung worker for it"),
        (workload.retention.is_some(), "`retention_s`: the benchmark sets no retention for it"),
        (!workload.catchups.is_empty(), "`catchup`: the benchmark has no catch-up reader for it"),
        (!faults.iter().all(of_a_broker), "`faults` other than a host's crash or pause at a set time"),
        (!faults.is_empty() && segments[0].1 < workload.hosts, "`faults` with fewer segments than hosts"),
    ];
    let refused: Vec<_> =
        refusals.into_iter().filter_map(|(applies, what)| applies.then_some(what)).collect();
    if !refused.is_empty() {
        bail!("Kafka's clients cannot be run with {}", refused.join("; nor with "));
    }
    Ok(())
}

/// One topic, for plain writes.
pub struct Plain(cluster::Topics);

impl Plain {
    pub fn start(workload: &Arc<Workload>, settings: Settings, folder: &Path) -> Result<(Site, Self)> {
        let (site, cluster) = Cluster::start(workload, settings, folder)?;
        let limit = cluster.settings.warm_up;
        cluster.warm_up((**workload).clone(), |topics| {
            let clock = Clock::new(SystemTime::now());
            crate::plain::write(&Self(topics.clone()), workload, &clock, limit).map(drop)
        })?;
        Ok((site, Self(cluster.create(workload, "stream")?)))
    }
}

impl Subject for Plain {
    fn write(&self, events: &mut dyn Iterator<Item = Planned>, clock: &Clock) -> Result<Vec<Sent>> {
        let terminal = terminal::Terminal::connect(&self.0, "plain")?;
        Ok(terminal.run(events, clock, &pipeline::Scene::default()).sent)
    }

    fn read(&self, clock: &Clock) -> Result<Reading> {
        let mut reader = reader::Follower::new(&self.0, Reader::Final, 0);
        reader.finish(clock)?;
        Ok(reader.into_reading())
    }
}
