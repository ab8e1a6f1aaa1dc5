//! Faults that destroy what was durable, held to the very edge of what the store promises to survive.
//!
//! - Only a minority of a ledger's copies is lost at a time. A victim counts until the auditor has read every
//!   entry back from a full set of servers.
//! - A restarted server may be believed wrongly if it has lost something *unnoticeably* while another stays away
//!   for `believe_after`. That is two failures, so where a storm is long enough for it, every loss is one that the
//!   server's mark gives away.
//! - An owner that never believes, as by default, waits for a machine that is gone until an operator declares it lost.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use anabranch_ledger::LogSettings;
use parking_lot::Mutex;

use super::{Strike, passing};
use crate::{Auditor, Chance, Cluster, Process};

/// How long after a storm a server may still be out of touch.
const AFTERMATH: Duration = Duration::from_secs(10);

/// Longer than anyone would have a takeover wait for a server that is taken for dead.
const LONG_PAUSE: Duration = Duration::from_secs(40);

/// How long an operator takes to act on an alert.
const OPERATOR_DELAY: Duration = Duration::from_secs(5);

/// The first may have been on its way, and a copy of a running disk may be a batch ahead of the third.
const MARKS_TO_BE_PAST_A_COPY: usize = 4;

/// The log servers whose losses have not been seen to be made good. Clones share the list.
#[derive(Clone, Default)]
pub struct Victims(Arc<Mutex<Vec<Arc<Process>>>>);

pub struct Losses {
    auditor: Auditor,
    victims: Victims,
    may_go_unnoticed: bool,
    /// Held by the one fault at a time that the storm's end must not cut short.
    pub must_finish: tokio::sync::Mutex<()>,
}

impl Losses {
    pub fn new(cluster: &Arc<Cluster>, storm: Duration, victims: Victims) -> Self {
        let believe_after = cluster.shape.believe_after;
        Self {
            auditor: Auditor::new(cluster),
            victims,
            must_finish: Default::default(),
            may_go_unnoticed: believe_after.is_none_or(|wait| wait > storm + AFTERMATH),
        }
    }
}

impl Strike {
    /// A log server that may lose its data now, if there is one.
    fn claim_victim(&mut self) -> Option<Arc<Process>> {
        let victim = self.log_server();
        let mut victims = self.losses.victims.0.lock();
        let is_taken = victim.is_lost() || victims.iter().any(|other| other.node == victim.node);
        if is_taken || victims.len() == self.cluster.shape.copies / 2 {
            return None;
        }
        victims.push(victim.clone());
        Some(victim)
    }

    async fn release_once_made_good(&self, victim: &Process) {
        self.losses.auditor.wait_until_made_good(&victim.name()).await;
        self.losses.victims.0.lock().retain(|other| other.node != victim.node);
        self.count("loss_made_good");
    }

    /// Stops the victim, changes its disk, and starts it again.
    async fn tamper(&mut self, victim: &Arc<Process>, event: &'static str, change: impl FnOnce()) {
        victim.lose_power();
        change();
        self.count(event);
        self.cluster.world.sleep(self.rng.span(self.span)).await;
        victim.start();
    }

    fn count(&self, event: &'static str) {
        self.cluster.world.env().count(event);
    }
}

pub async fn wipe(mut strike: Strike) {
    let Some(victim) = strike.claim_victim() else { return };
    strike.tamper(&victim, "loss_by_wipe", || victim.node.disk().wipe()).await;
    strike.release_once_made_good(&victim).await;
}

pub async fn old_copy(mut strike: Strike) {
    let Some(victim) = strike.claim_victim() else { return };
    let copy = victim.node.disk().copy();
    let event = if strike.losses.may_go_unnoticed {
        strike.cluster.world.sleep(strike.rng.span(Duration::from_secs(4))).await;
        "loss_by_recent_copy"
    } else {
        strike.losses.auditor.wait_for_marks(&victim.name(), MARKS_TO_BE_PAST_A_COPY).await;
        "loss_by_copy_behind_its_mark"
    };
    // In an empty folder the copy would let the others join on theirs, and all three disks would then be taken away.
    while !strike.cluster.unmounted.lock().is_empty() {
        strike.cluster.world.sleep(Duration::from_millis(10)).await;
    }
    strike.tamper(&victim, event, || victim.node.disk().restore(&copy)).await;
    strike.release_once_made_good(&victim).await;
}

/// A flip in the last batch looks like a torn write. One in a header stays hidden until the next start, however
/// late that is, so the disk counts as failed until it has been replaced.
pub async fn flipped_bits(mut strike: Strike) {
    let Some(victim) = strike.losses.may_go_unnoticed.then(|| strike.claim_victim()).flatten() else {
        return;
    };
    for _ in 0..strike.rng.up_to(64, 6) {
        victim.node.disk().flip_any_bit();
        strike.count("loss_by_flipped_bit");
        strike.cluster.world.sleep(strike.rng.span(strike.span / 8)).await;
    }
    strike.last().await;
    strike.losses.auditor.wait_until_made_good(&victim.name()).await;
    strike.tamper(&victim, "loss_by_wipe", || victim.node.disk().wipe()).await;
    strike.release_once_made_good(&victim).await;
}

/// One disk loses its last moment, while one server is behind and another sleeps through the power cut that follows.
/// With the default settings a pause is no failure, however long it is.
pub async fn bad_disk_and_long_pause(mut strike: Strike) {
    let (cluster, losses) = (strike.cluster.clone(), strike.losses.clone());
    let is_default = cluster.shape.believe_after == LogSettings::default().believe_after;
    let Some(turn) = losses.must_finish.try_lock().ok().filter(|_| is_default) else { return };
    let Some(victim) = strike.claim_victim() else { return };
    let mut others = cluster.log_servers.clone();
    others.retain(|server| server.node != victim.node);
    strike.rng.shuffle(&mut others);
    let (sleeper, laggard) = (&others[0].node, others[1].node.disk());

    laggard.stall(true);
    let copy = victim.node.disk().copy();
    cluster.world.sleep(strike.rng.span(Duration::from_millis(500))).await;
    let mut restarted = cluster.processes();
    restarted.retain(|process| process.node != *sleeper);
    restarted.iter().for_each(|process| process.lose_power());
    sleeper.pause();
    laggard.stall(false);
    let is_flipped = strike.rng.bool();
    if is_flipped {
        (0..strike.rng.up_to(64, 6)).for_each(|_| victim.node.disk().flip_any_bit());
    } else {
        victim.node.disk().restore(&copy);
    }
    strike.count("loss_by_bad_disk_in_a_long_pause");
    restarted.iter().for_each(|process| process.start());
    cluster.world.sleep(LONG_PAUSE).await;
    sleeper.resume();
    drop(turn);

    // As in `flipped_bits`.
    if is_flipped {
        losses.auditor.wait_until_made_good(&victim.name()).await;
        strike.tamper(&victim, "loss_by_wipe", || victim.node.disk().wipe()).await;
    }
    strike.release_once_made_good(&victim).await;
}

/// Every log server starts on an empty folder, and later on its own disk again. That must be no loss at all.
///
/// In a cluster that is still new, an empty folder is what a server is meant to start on.
pub async fn empty_folders(mut strike: Strike) {
    let (cluster, losses) = (strike.cluster.clone(), strike.losses.clone());
    if !losses.auditor.is_in_use().await {
        return;
    }
    let Ok(_turn) = losses.must_finish.try_lock() else { return };
    let servers = &cluster.log_servers;
    let mut stopped = if strike.rng.bool() { cluster.processes() } else { servers.clone() };
    stopped.iter().for_each(|process| process.lose_power());
    *cluster.unmounted.lock() = Vec::from_iter(servers.iter().map(|server| server.node.disk().copy()));
    servers.iter().for_each(|server| server.node.disk().wipe());
    strike.count("started_on_empty_folders");
    strike.rng.shuffle(&mut stopped);
    stopped.iter().for_each(|process| process.start());
    strike.last().await;
    let disks = std::mem::take(&mut *cluster.unmounted.lock());
    for (server, disk) in servers.iter().zip(&disks) {
        server.lose_power();
        server.node.disk().restore(disk);
        server.start();
    }
}

/// Half of the time, it goes in a power cut. Without a spare to take its place, it counts as failed for good.
///
/// A quorum lies in two zones, so two zones of three never lose all their log servers for good.
pub async fn lost_machine(mut strike: Strike) {
    let Some(victim) = strike.claim_victim() else { return };
    let others = strike.cluster.surviving_log_servers().filter(|it| it.node != victim.node);
    let zones_left = BTreeSet::from_iter(others.map(|it| strike.cluster.shape.zone_of(it.node.name())));
    if strike.cluster.shape.zones > 1 && zones_left.len() < 2 {
        return strike.losses.victims.0.lock().retain(|other| other.node != victim.node);
    }
    victim.lose_for_good();
    if strike.cluster.shape.believe_after.is_none() {
        strike.cluster.world.env().spawn(declare_lost(strike.cluster.clone(), victim.clone())).detach();
    }
    strike.count("loss_of_machine");
    let (cluster, losses, rng) = (strike.cluster.clone(), strike.losses.clone(), strike.rng.fork());
    if strike.rng.bool() {
        passing::power_cut(Strike { cluster, losses, rng, aim: None, span: strike.span }).await;
    }
    if strike.cluster.surviving_log_servers().count() >= strike.cluster.shape.copies {
        strike.release_once_made_good(&victim).await;
    }
}

/// The operator outlasts the storm. A roll that names the server may still be on its way, so once may not be enough.
async fn declare_lost(cluster: Arc<Cluster>, server: Arc<Process>) {
    let mut operator = pin!(async {
        loop {
            cluster.world.sleep(OPERATOR_DELAY).await;
            if cluster.declare_lost(&server).await.is_ok_and(|logs| !logs.is_empty()) {
                cluster.world.env().count("loss_declared");
            }
        }
    });
    // A site that replaces this one has the same names, so not even a call that is under way may go on there.
    poll_fn(|context| match cluster.surviving_log_servers().next() {
        Some(_) => operator.as_mut().poll(context),
        None => Poll::Ready(()),
    })
    .await
}
