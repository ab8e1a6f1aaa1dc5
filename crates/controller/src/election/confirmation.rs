//! What a standby makes sure of before it replaces a leader that may only be overloaded, or that only it cannot hear.
//!
//! The load follows the lead. So replacing a leader for it stalls commits, makes more work, and cures nothing.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anabranch_model::Address;
use anabranch_registry::records::Owner;
use anabranch_wire::calls::health::{Component, Probe};
use anabranch_wire::rpc::Peer;

use super::challenge::reaches_log_servers;
use crate::leader::ControllerContext;
use crate::tuning::*;

/// The recent changes of leader after which the former one proved to be alive. Every controller counts them, so they
/// cannot depose each other in turn.
#[derive(Clone, Default)]
pub struct NeedlessChanges(Arc<Mutex<Option<Spared>>>);

#[derive(Clone, Copy)]
struct Spared {
    until: Instant,
    relapses: u32,
}

impl NeedlessChanges {
    pub fn record(&self, now: Instant) {
        let mut spared = self.0.lock().expect("a panic stops the process");
        let earlier = spared.filter(|it| now < it.until + LEADER_RELAPSE_WITHIN);
        let relapses = earlier.map_or(0, |it| (it.relapses + 1).min(MOST_LEADER_RELAPSES));
        *spared = Some(Spared { until: now + LEADER_SPARED_FOR * (1 << relapses), relapses });
    }

    fn spared(&self, now: Instant) -> Option<Spared> {
        self.0.lock().expect("a panic stops the process").filter(|it| now < it.until)
    }

    /// How much longer than usual the leader may be silent. One whose machine is not running sends no beacon either.
    pub fn grace(&self, now: Instant) -> Duration {
        self.spared(now).map_or(Duration::ZERO, |it| GRACE_PER_LEADER_RELAPSE * it.relapses)
    }
}

/// Finds out, in the background, whether the owner that has just been replaced is alive.
pub fn look_back(context: &ControllerContext, former: &Owner) {
    let (context, former) = (context.clone(), context.peers.node(&former.node, &former.address));
    let env = context.env.clone();
    let look = async move {
        if context.env.timeout(NEEDLESS_WITHIN, is_alive(&context, &former)).await == Some(true) {
            context.needless_changes.record(context.env.now());
        }
    };
    env.spawn(look).detach();
}

/// Waits for as long as the process is silent. A machine refuses at once if it has gone.
async fn is_alive(context: &ControllerContext, controller: &Peer) -> bool {
    loop {
        let sent = context.env.now();
        match controller.call(&Probe).await {
            Err(_) if controller.is_slow(context.env.now() - sent) => {}
            answer => return answer.is_ok(),
        }
    }
}

pub fn is_overloaded(context: &ControllerContext, leader: &Address) -> bool {
    let (leader, now) = (Component::Controller(leader.clone()), context.env.now());
    let pressure = context.beacons.with_pressures(|it| it.of(&leader, now));
    pressure.is_some_and(|it| it.is_overloaded || context.needless_changes.spared(now).is_some())
}

/// Waits until `find_fault` has ended at a time when no overload explains the fault.
pub async fn unless_overloaded<F: Future>(
    context: &ControllerContext,
    leader: &Address,
    find_fault: impl Fn() -> F,
) {
    find_fault().await;
    let limit = context.env.now() + LONGEST_OUTAGE_BY_OVERLOAD;
    while is_overloaded(context, leader) && context.env.now() < limit {
        context.env.sleep(context.settings.tick).await;
        find_fault().await;
    }
}

/// A busy leader answers its witnesses ahead of its backlog, but a new connection waits behind it at each step.
async fn allow_for_a_backlog(ControllerContext { env, settings, leader_heard_at, .. }: &ControllerContext) {
    let limit = env.now() + LONGEST_WAIT_FOR_BUSY_LEADER;
    let is_heard = || leader_heard_at.borrow().is_some_and(|at| env.now() < at + settings.rpc_timeout);
    while is_heard() && env.now() < limit {
        env.sleep(settings.tick).await;
    }
}

/// Whether a silent leader stays so while the log servers answer. If this controller's own machine was choked, the
/// leader answers about as soon as they do. If they are slow too, one silence may be chance, so it is asked again.
pub async fn confirm_silence(
    context: &ControllerContext,
    leader: &Peer,
    lacks_log_servers: impl Fn(),
) -> bool {
    let ControllerContext { env, settings, needless_changes, overload_grace, .. } = context;
    let control = async {
        let grace = needless_changes.grace(env.now()).max(*overload_grace.borrow());
        env.sleep(grace).await;
        unless_overloaded(context, leader.address(), || std::future::ready(())).await;
        allow_for_a_backlog(context).await;
        for _ in 0..MOST_LAST_CHANCES {
            let asked = env.now();
            while !reaches_log_servers(context).await {
                lacks_log_servers();
                env.sleep(settings.rpc_timeout / 4).await;
            }
            let took = (env.now() - asked).min(settings.rpc_timeout);
            let last_chance = (LAST_CHANCE_FACTOR * took).max(LEAST_LAST_CHANCE);
            if env.timeout(last_chance, is_alive(context, &leader.afresh())).await == Some(true) {
                return false;
            }
            if took < settings.rpc_timeout / WITNESS_SHARE {
                break;
            }
        }
        true
    };
    // A call that joins a silent connection may fail at once, so only a new one shows that the port is closed.
    let fresh = leader.afresh();
    tokio::select! {
        biased;
        true = is_alive(context, leader) => false,
        is_alive = is_alive(context, &fresh) => !is_alive,
        is_silent = control => is_silent,
    }
}
