//! Prepares for a change of leader that is in no hurry, because the leader still serves.
//!
//! A new leader declares down every host that it cannot reach, and their containers stall until another host is found that
//! reaches their logs. The old leader can instead move them first, to successors that have replayed those logs.
//! It can also roll its own log to servers that the new leader reaches.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use anabranch_model::{LogId, NodeName};
use anabranch_registry::records::HostRecord;
use anabranch_wire::calls::health::{Component, Probe};
use anabranch_wire::calls::standby::Vacate;
use anabranch_wire::rpc::Peer;
use futures::StreamExt;
use futures::future::join_all;

use crate::leader::{ControllerContext, host_records};

/// In settle times. There may be no other host for a container, and the leader's own trouble must end all the same.
const LONGEST_WAIT: u32 = 6;

/// What standbys have asked of this controller, and what it has to tell them.
#[derive(Clone, Default)]
pub struct Handover(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// When each node was last named.
    asked: BTreeMap<Component, Instant>,
    in_use: BTreeSet<NodeName>,
}

impl Handover {
    pub fn ask(&self, Vacate { hosts, log_servers }: Vacate, now: Instant) -> bool {
        let mut state = self.state();
        let is_done = hosts.iter().all(|host| !state.in_use.contains(host));
        state.asked.extend(hosts.into_iter().filter(|_| !is_done).map(|host| (Component::Host(host), now)));
        state.asked.extend(log_servers.into_iter().map(|server| (Component::LogServer(server), now)));
        is_done
    }

    /// Records the hosts that are worth waiting for, and gives the nodes that standbys have named lately.
    pub fn update(&self, in_use: BTreeSet<NodeName>, is_recent: impl Fn(Instant) -> bool) -> Vec<Component> {
        let mut state = self.state();
        state.in_use = in_use;
        state.asked.retain(|_, at| is_recent(*at));
        state.asked.keys().cloned().collect()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("a panic stops the process")
    }
}

/// Waits until no host that this controller cannot reach has a container, or until the `leader` cannot see to that.
pub async fn prepare(context: &ControllerContext, leader: &Peer) {
    let ControllerContext { env, peers, settings, .. } = context;
    let if_unheard = async |HostRecord { name, address, .. }: HostRecord| {
        let answer = env.timeout(settings.rpc_timeout, peers.node(&name, &address).call(&Probe)).await;
        answer.is_none_or(|it| it.is_err()).then_some(name)
    };
    let vacate = async {
        let records = pin!(host_records(context.clone())).next().await.unwrap_or_default();
        loop {
            let unheard = join_all(records.iter().cloned().map(if_unheard)).await;
            let hosts = Vec::from_iter(unheard.into_iter().flatten());
            if hosts.is_empty() || leader.call(&Vacate { hosts, log_servers: Vec::new() }).await != Ok(false)
            {
                return;
            }
            env.sleep(settings.tick).await;
        }
    };
    env.timeout(settings.settle_time * LONGEST_WAIT, vacate).await;
}

/// Asks the `leader` to move its log off the servers that this controller cannot reach.
pub async fn ask_for_roll(context: &ControllerContext, leader: &Peer) {
    let log_servers = context.logs.members_out_of_reach(LogId::Controller).await;
    _ = leader.call(&Vacate { hosts: Vec::new(), log_servers }).await;
}
