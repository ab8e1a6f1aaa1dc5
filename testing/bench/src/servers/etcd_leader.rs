//! Tells the director which member of etcd leads, since the loss of a zone strikes that one's.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;

use super::requests::http_client;
use crate::clock::Clock;
use crate::link::News;
use crate::store::Address;
use crate::workload::{Fault, Role, Trigger, Workload};

/// Looking costs etcd CPU, so it is done only from shortly before a fault until that must have begun.
const LOOK_EVERY: Duration = Duration::from_secs(1);
const LOOKS_AHEAD: u32 = 2;

/// `members` are those on this machine, each with the address of its metrics.
pub async fn tell(
    workload: &Workload,
    members: Vec<(u32, Address)>,
    clock: Clock,
    mut tell_director: impl AsyncFnMut(News) -> Result<()>,
) -> Result<Infallible> {
    let client = http_client(None)?;
    let leads = async |(index, metrics): &(u32, Address)| {
        let answer = client.get(format!("http://{metrics}/metrics")).timeout(LOOK_EVERY).send().await.ok()?;
        answer.text().await.ok()?.lines().any(|line| line == "etcd_server_is_leader 1").then_some(*index)
    };
    let is_near = |fault: &Fault| {
        let latest = fault.at + if fault.on == Trigger::Time { LOOK_EVERY } else { Fault::PATIENCE };
        (fault.at.saturating_sub(LOOKS_AHEAD * LOOK_EVERY)..=latest).contains(&clock.now().time())
    };
    loop {
        if workload.faults.iter().any(|fault| fault.role == Role::Zone && is_near(fault)) {
            for leader in join_all(members.iter().map(leads)).await.into_iter().flatten() {
                tell_director(News::EtcdLeader(leader)).await?;
            }
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
