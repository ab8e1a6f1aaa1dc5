//! Faults that are not healed before progress is required, since all that progress needs is there.

use std::time::Duration;

use anabranch_client::{ErrorKind, NodeRole};
use anyhow::Result;

use super::probe::{RUNTIME, within, write};
use super::rig::Rig;
use crate::chore::Step;
use crate::cluster::{End, Network, Role};
use crate::load::STALLED_AFTER;
use crate::record::{Fact, Rule};
use crate::schedule::Harm;

/// At the load's pace, this is several times a log server's budget.
const FILLS_THE_LOGS_MS: u64 = 30_000;

/// A host goes for good while pulls between the others are failing, and then a second one does.
pub fn lost_host(rig: &mut Rig) -> Result<()> {
    let [first, second, _] = rig.three(Role::Host);
    let hosts = rig.all(&[Role::Host]);
    for host in [first, second] {
        rig.pass_ms(4000)?;
        rig.cut(&hosts, &hosts)?;
        rig.pass_ms(6000)?;
        rig.kill(&[host])?;
        rig.pass_ms(3000)?;
        rig.mend()?;
        rig.progress()?;
    }
    Ok(())
}

/// Every machine loses power, and one log server never returns. The operator says so, as the runbook asks.
pub fn lost_log_server(rig: &mut Rig) -> Result<()> {
    let ([lost, ..], mut others) = (rig.three(Role::LogServer), rig.everything());
    rig.kill(&others)?;
    others.retain(|&node| node != lost);
    rig.start(&others)?;
    rig.pass_ms(10_000)?;
    rig.declare_lost(lost)?;
    rig.progress()
}

/// Two hosts are left, and they reach everything but each other.
pub fn last_hosts_apart(rig: &mut Rig) -> Result<()> {
    let [lost, one, other] = rig.three(Role::Host);
    rig.kill(&[lost])?;
    rig.cut(&[one], &[other])?;
    rig.pass_ms(10_000)?;
    rig.progress()
}

/// Every answer of the registry is late, and containers have to move.
pub fn slow_registry(rig: &mut Rig) -> Result<()> {
    let [host, ..] = rig.three(Role::Host);
    rig.note("the registry answers 400 ms late");
    rig.storm.cluster.proxies.iter().for_each(|proxy| proxy.delay(Duration::from_millis(400)));
    rig.kill(&[host])?;
    rig.progress()?;
    rig.start(&[host])?;
    rig.pass_ms(10_000)?;
    rig.progress()
}

pub fn host_without_registry(rig: &mut Rig) -> Result<()> {
    let [host, ..] = rig.three(Role::Host);
    without_registry(rig, host)
}

pub fn leader_without_registry(rig: &mut Rig) -> Result<()> {
    without_registry(rig, rig.leader()?)
}

fn without_registry(rig: &mut Rig, node: usize) -> Result<()> {
    rig.cut(&[node], &rig.all(&[Role::Etcd]))?;
    rig.pass_ms(FILLS_THE_LOGS_MS)?;
    rig.progress()
}

pub fn host_cannot_write_registry(rig: &mut Rig) -> Result<()> {
    let [host, ..] = rig.three(Role::Host);
    cannot_write_registry(rig, host)
}

pub fn leader_cannot_write_registry(rig: &mut Rig) -> Result<()> {
    cannot_write_registry(rig, rig.leader()?)
}

fn cannot_write_registry(rig: &mut Rig, node: usize) -> Result<()> {
    rig.note(&format!("{}'s writes to the registry are lost", rig.storm.cluster.nodes[node].name));
    rig.storm.cluster.proxies.iter().for_each(|proxy| proxy.lose_writes_of(Network::ip(node).into()));
    // Twice, since the controller's log grows slowly, and the hosts' must then fill around it.
    for _ in 0..2 {
        rig.pass_ms(FILLS_THE_LOGS_MS)?;
        rig.progress()?;
    }
    if rig.storm.cluster.proxies.iter().all(|proxy| proxy.writes_lost() == 0) {
        rig.storm.say("NOT TESTED: no write was lost".into());
    }
    Ok(())
}

/// After a power cut one log server stays away. The leader changes more often than a takeover would wait for it.
pub fn changing_leaders(rig: &mut Rig) -> Result<()> {
    let stream = rig.create(&rig.client()?, "probe", 6)?;
    rig.must("a write", write(stream.clone(), "before"))?;
    let ([lost, ..], mut others) = (rig.three(Role::LogServer), rig.everything());
    rig.kill(&others)?;
    others.retain(|&node| node != lost);
    rig.start(&others)?;
    rig.pass_ms(30_000)?;
    let written = RUNTIME.spawn(write(stream, "after"));
    for _ in 0..STALLED_AFTER.as_secs() / 15 {
        let leader = rig.leader()?;
        rig.pass_ms(15_000)?;
        if written.is_finished() {
            return rig.progress();
        }
        rig.restart(&[leader])?;
    }
    rig.stalled("a write, while the leader kept changing".into())
}

/// Writers are cut from each host in turn while no controller runs, and then while the registry is out too.
pub fn no_controller(rig: &mut Rig) -> Result<()> {
    let (hosts, mut streams) = (rig.all(&[Role::Host]), Vec::new());
    for &host in hosts.repeat(2).iter() {
        let client = rig.client_at(host, None)?;
        let stream = rig.create(&client, &format!("probe-{}", streams.len()), 1)?;
        rig.must("a write", write(stream.clone(), "before"))?;
        streams.push(stream);
    }
    for (role, streams) in [Role::Controller, Role::Etcd].into_iter().zip(streams.chunks(hosts.len())) {
        rig.kill(&rig.all(&[role]))?;
        for &host in &hosts {
            rig.inflict(&Harm::Cut { from: vec![End::Clients], to: vec![End::Node(host)], both_ways: true })?;
            for stream in streams {
                rig.must(&format!("a write with no {}", role.word()), write(stream.clone(), "after"))?;
            }
            rig.mend()?;
        }
    }
    rig.start(&rig.everything())?;
    rig.recover()
}

/// Drains that would leave too little, and one that must last through a restart of everything.
pub fn drains(rig: &mut Rig) -> Result<()> {
    let (client, recorder) = (rig.client()?, rig.recorder());
    for (role, kind) in [(Role::Host, NodeRole::Host), (Role::LogServer, NodeRole::LogServer)] {
        let [first, second, last] = rig.three(role);
        let drained = if role == Role::Host { &[first, second][..] } else { &[first] };
        rig.operate(&Vec::from_iter(drained.iter().map(|&node| Step::Tell("drain", node))))?;
        rig.restart(&rig.everything())?;
        rig.progress()?;
        let name = &rig.storm.cluster.nodes[last].name;
        let answer = within(STALLED_AFTER, client.drain_node(kind, name, |_| {})).map_err(|it| it.kind());
        recorder.compare(Rule::Drains, &format!("the drain of {name}"), Err(ErrorKind::Refused), answer);
        if role == Role::Host {
            let readiness = [first, second, last].map(|host| rig.http_status(host, "/readyz", None));
            recorder.compare(Rule::Drains, "the hosts' readiness", [503, 503, 200], readiness);
        }
        rig.operate(&Vec::from_iter(drained.iter().map(|&node| Step::Tell("undrain", node))))?;
        rig.operate(&[Step::Wait])?;
    }
    rig.recover()
}

/// With both standbys frozen the leader cannot be lost, so the cluster is not whole.
pub fn frozen_standbys(rig: &mut Rig) -> Result<()> {
    let (leader, mut standbys) = (rig.leader()?, rig.all(&[Role::Controller]));
    standbys.retain(|&node| node != leader);
    rig.freeze(&standbys)?;
    rig.pass_ms(3000)?;
    let mut wait = rig.storm.cluster.operate(&["node", "wait", "--controllers", "3"])?;
    rig.pass_ms(5000)?;
    if wait.ended()?.is_some_and(|status| status.success()) {
        let despite = "two of three controllers had been frozen for 3 s".into();
        rig.storm.load.recorder().add(Fact::CalledWhole { despite });
    }
    rig.start(&standbys)?;
    rig.recover()
}

/// Outages that outlast hasty clients' deadlines, so that applications have errors to go on from.
pub fn interruptions(rig: &mut Rig) -> Result<()> {
    for round in 0..12 {
        let role = [Role::Controller, Role::Host, Role::Controller, Role::LogServer][round % 4];
        let count = if role == Role::Controller { 3 } else { rig.rng.usize(1..=2) };
        let nodes = &rig.three(role)[..count];
        if rig.rng.bool() { rig.kill(nodes) } else { rig.freeze(nodes) }?;
        let span_ms = rig.rng.u64(1500..3500);
        rig.pass_ms(span_ms)?;
        rig.start(nodes)?;
        rig.pass_ms(4000)?;
    }
    rig.recover()
}

/// The logs have begun on two servers. One of those is lost for good, and only then does the third first start.
/// The keepers were only those two, so by design the logs wait until the operator declares it lost.
pub fn late_log_server(rig: &mut Rig) -> Result<()> {
    let servers = rig.all(&[Role::LogServer]);
    let lost = servers[rig.rng.usize(..2)];
    rig.pass_ms(5000)?;
    rig.kill(&[lost])?;
    rig.start(&servers[2..])?;
    rig.pass_ms(10_000)?;
    rig.declare_lost(lost)?;
    rig.progress()?;
    rig.restart(&rig.owners())?;
    rig.progress()
}
