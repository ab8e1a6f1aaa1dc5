//! Faults that are not healed before progress is required, since all that progress needs is there.

use std::time::Duration;

use anyhow::Result;

use super::rig::Rig;
use crate::cluster::Role;
use crate::record::Fact;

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
