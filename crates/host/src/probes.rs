//! Watches a few other hosts and long-term storage, and tells controllers how promptly they and the log servers answer.
//!
//! The hosts form a ring, in the order of their names, and each probes those that follow it. So every host has the
//! same number of observers, and the cost for each host does not grow with the cluster.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{Address, BootId, NodeName};
use anabranch_platform::{Env, Task};
use anabranch_wire::calls::health::{Component, Observe, PROBE_PADDING, Probe, RoutesSummary};
use anabranch_wire::calls::orders::Assignment;
use anabranch_wire::links::{Links, SAMPLE_INTERVAL};
use anabranch_wire::rpc::{Inbound, Peer, PeerSettings};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::frontend::forward::Forwarder;
use crate::frontend::routes::RouteTable;
use crate::server::Host;
use crate::storage_identity::badge::Badged;
use crate::tuning::{BUSY_SHARE, OBSERVERS, STORAGE_PROBE_INTERVAL, SURGE_FACTOR, USUAL_LOAD_SPAN};

pub(crate) struct Probes {
    env: Env,
    links: Links,
    routes: RouteTable,
    forwarder: Arc<Forwarder>,
    storage_probe_due: Notify,
    settings: PeerSettings,
    hosts: Mutex<BTreeMap<(NodeName, Address), Task<Infallible>>>,
}

impl Probes {
    pub fn new(
        env: &Env,
        links: Links,
        routes: RouteTable,
        forwarder: Arc<Forwarder>,
        settings: PeerSettings,
    ) -> Self {
        Self {
            env: env.clone(),
            links,
            routes,
            forwarder,
            storage_probe_due: Notify::new(),
            settings,
            hosts: Mutex::default(),
        }
    }

    pub fn routes_summary(&self, boot: BootId) -> Option<RoutesSummary> {
        Some(RoutesSummary { version: self.routes.version(), boot, leader: self.forwarder.leader_heard()? })
    }

    /// Sick hosts are probed too, so that they can prove themselves, but do not count as observers.
    pub fn follow_ring(&self, own: &NodeName, hosts: &[Assignment]) {
        let mut ring = hosts.split(|host| host.host == *own);
        let (before, after) = (ring.next().unwrap_or_default(), ring.next());
        let following = after.into_iter().flat_map(|after| after.iter().chain(before));
        let watched = following.scan(0, |well, host| {
            let is_watched = *well < OBSERVERS;
            *well += usize::from(!host.is_sick);
            is_watched.then(|| (host.host.clone(), host.address.clone()))
        });
        let probes = &mut *self.hosts.lock();
        let mut former = std::mem::take(probes);
        for key @ (name, address) in &Vec::from_iter(watched) {
            let start = || self.env.spawn(self.probe(Component::Host(name.clone()), address.clone()));
            probes.insert(key.clone(), former.remove(key).unwrap_or_else(start));
        }
        former.into_keys().for_each(|(name, _)| self.links.forget(&Component::Host(name)));
    }

    fn probe(&self, subject: Component, address: Address) -> impl Future<Output = Infallible> + use<> {
        let (env, links, peer) =
            (self.env.clone(), self.links.clone(), Peer::new(&self.env, address, self.settings));
        let (routes, forwarder) = (self.routes.clone(), self.forwarder.clone());
        async move {
            let (mut last, mut known_boot) = (None, None);
            let mut loads = Loads::new(matches!(subject, Component::Host(_)));
            loop {
                if let Some(sample) = links.sample(&subject) {
                    let sent = env.now();
                    match peer.call_with(&Probe, &[Bytes::from_static(&PROBE_PADDING)]).await {
                        Ok((reply, _)) => {
                            let (now, cpu_times) = (env.now(), [reply.cpu_time, env.cpu_time()]);
                            // The first answer has waited for a connection.
                            sample.finish_less(last.replace((now, cpu_times)).map_or(
                                Duration::MAX,
                                |(then, before)| {
                                    let used = [0, 1].map(|end| cpu_times[end].saturating_sub(before[end]));
                                    loads.excuse(
                                        now - sent,
                                        now - then,
                                        used,
                                        [reply.awake_for, env.awake_for()],
                                    )
                                },
                            ));
                            if let Some(theirs) = reply.routes.filter(|it| {
                                known_boot == Some(it.boot) || Some(it.leader) == forwarder.leader_boot()
                            }) {
                                known_boot = Some(theirs.boot);
                                routes.catch_up_with(&env, &peer, theirs.version);
                            }
                        }
                        Err(_) => sample.fail(),
                    }
                }
                links.pause().await;
            }
        }
    }

    /// A container's new owner needs storage at once. The others show whether it would be better off elsewhere.
    pub fn probe_storage_now(&self) {
        self.storage_probe_due.notify_one();
    }

    pub async fn probe_storage(&self, storage: &Badged) -> Infallible {
        loop {
            if let Some(sample) = self.links.sample(&Component::Storage) {
                match self.env.timeout(STORAGE_PROBE_INTERVAL, storage.probe()).await {
                    Some(Ok(())) => sample.finish(true),
                    Some(Err(_)) | None => sample.fail(),
                }
            }
            self.env.timeout(STORAGE_PROBE_INTERVAL, self.storage_probe_due.notified()).await;
        }
    }
}

/// How much CPU time the subject of a link and its observer usually use.
///
/// A node that is short of CPU waits for one whenever it has much to do. If it is getting no more than usual, its machine
/// has become slow, and its load would be better off elsewhere. If it is getting far more, the load is what has changed.
struct Loads {
    usual: [UsualLoad; 2],
    /// Hosts have about the same load. One that is doing no more than its peer is not excused, however idle it used to be.
    are_peers: bool,
}

#[derive(Default)]
struct UsualLoad {
    cpu_share: f64,
    known_for: Duration,
}

impl Loads {
    fn new(are_peers: bool) -> Self {
        Self { usual: Default::default(), are_peers }
    }

    /// As [`put_down_to_work`], but a wait for a CPU is excused too if a surge of work is the cause.
    fn excuse(
        &mut self,
        wait: Duration,
        span: Duration,
        used: [Duration; 2],
        awake_for: [Duration; 2],
    ) -> Duration {
        let shares = used.map(|used| used.div_duration_f64(span));
        let is_surging = |end: usize| {
            let UsualLoad { cpu_share, known_for } = self.usual[end];
            let expected = if self.are_peers { cpu_share.max(shares[1 - end]) } else { cpu_share };
            !known_for.is_zero()
                && shares[end] > SURGE_FACTOR * expected
                && awake_for[end] > wait.mul_f64(BUSY_SHARE)
        };
        let is_excused = is_surging(0) || is_surging(1);
        // A node that never rests would use more if it could, so that says nothing of its usual load.
        for end in [0, 1].into_iter().filter(|&end| awake_for[end] < span) {
            let UsualLoad { cpu_share, known_for } = &mut self.usual[end];
            *known_for = (*known_for + span).min(USUAL_LOAD_SPAN.max(span));
            *cpu_share += (shares[end] - *cpu_share) * span.div_duration_f64(*known_for);
        }
        if is_excused { wait } else { put_down_to_work(wait, span, used, awake_for[0]) }
    }
}

/// How much of a probe's `wait` is excused. The subject and the observer have `used` so much CPU time in the `span`
/// since the last answer.
///
/// A subject that rests between bursts is excused its work in the last one, but not its waits for a CPU.
fn put_down_to_work(wait: Duration, span: Duration, used: [Duration; 2], awake_for: Duration) -> Duration {
    if used.iter().any(|used| *used > span.mul_f64(BUSY_SHARE)) {
        return wait;
    }
    let burst = awake_for.min(span);
    let work = used[0].min(burst);
    let work = if burst <= wait { work } else { work.mul_f64(wait.div_duration_f64(burst)) };
    if work > wait.mul_f64(BUSY_SHARE) { wait } else { work }
}

impl Host {
    pub async fn report_links(self: Arc<Self>, Inbound { request, responder, .. }: Inbound<Observe>) {
        let Probes { env, links, .. } = &self.probes;
        // Several streams for one controller share a link, and so cost no more probes than one.
        let _probe =
            request.controller.map(|it| env.spawn(self.probes.probe(Component::Controller(it.clone()), it)));
        while responder.ready().await {
            if let Err(error) = responder.push(&links.report(), &[]) {
                return responder.fail(&error);
            }
            let pause = SAMPLE_INTERVAL / 2;
            env.sleep(pause).await;
            env.timeout(request.interval.saturating_sub(pause), links.overdue()).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use anabranch_wire::calls::health::{HealthCall, ProbeReply};
    use anabranch_wire::rpc::{OwnRegistration, Registration, Server};
    use anabranch_world::World;

    use super::*;

    /// A node answers each probe after 20 ms, and has been on its CPU for all that time. If it `rests`, it has been idle
    /// between probes. Gives the mean delay that is held against it.
    fn delay_of_a_busy_node(rests: bool) -> Duration {
        const BURST: Duration = Duration::from_millis(20);
        World::run(0, async |world| {
            let (env, address) = (world.env(), world.node("busy").address(1));
            let busy = world.node("busy").env();
            let listener = busy.listen(&address).await.unwrap();
            let (began, worked) = (env.now(), Arc::new(Mutex::new(Duration::ZERO)));
            let server = Server::new(&busy, None).serve(move |call| {
                let HealthCall::Probe(probe) = call else { return };
                let (env, worked) = (busy.clone(), worked.clone());
                let answer = async move {
                    env.sleep(BURST).await;
                    *worked.lock() += BURST;
                    let cpu_time = if rests { *worked.lock() } else { env.now() - began };
                    let awake_for = if rests { BURST } else { env.now() - began };
                    probe.responder.reply(&ProbeReply { cpu_time, awake_for, routes: None });
                };
                busy.spawn(answer).detach();
            });
            let _serving = env.spawn(server.run(listener));

            let registration = Registration { boot: BootId(1), revision: anabranch_registry::Revision(1) };
            let forwarder = Arc::new(Forwarder::new(&OwnRegistration::new(registration.into())));
            let (links, settings) =
                (Links::new(&env), PeerSettings { cluster: None, rpc_timeout: 50 * BURST });
            let probes = Probes::new(&env, links.clone(), RouteTable::default(), forwarder, settings);
            let subject = Component::Controller(address.clone());
            env.timeout(100 * BURST, probes.probe(subject.clone(), address)).await;
            let report = links.report().into_iter().find(|it| it.subject == subject).unwrap();
            report.waited / report.samples as u32
        })
    }

    #[test]
    fn control_no_delay_is_held_against_a_node_that_is_always_busy() {
        assert_eq!(delay_of_a_busy_node(false), Duration::ZERO);
    }

    #[test]
    fn no_delay_is_held_against_a_node_that_is_busy_in_bursts() {
        assert_eq!(delay_of_a_busy_node(true), Duration::ZERO, "its work was held against it");
    }

    #[test]
    fn work_excuses_neither_a_slow_link_nor_a_wait_for_a_cpu() {
        let ms = Duration::from_millis;
        let excused = |awake_for| put_down_to_work(ms(20), ms(80), [ms(20), ms(0)], awake_for);
        assert_eq!(excused(ms(0)), ms(0), "it was idle until the probe came");
        assert_eq!(excused(ms(1000)), ms(5), "it has had a quarter of a CPU");
    }

    /// The subject has used `usual_ms` of CPU time in each 60 ms. It then never rests, gets a quarter of a CPU, and answers
    /// in 12 ms, for ten minutes. Gives the longest delay that is held against it.
    fn delay_of_a_saturated_host(usual_ms: u64, observers_ms: u64) -> Duration {
        let (ms, mut loads) = (Duration::from_millis, Loads::new(true));
        for _ in 0..100 {
            loads.excuse(ms(1), ms(60), [ms(usual_ms), ms(observers_ms)], [ms(0); 2]);
        }
        let probe = |_| ms(12) - loads.excuse(ms(12), ms(60), [ms(15), ms(observers_ms)], [ms(2000), ms(0)]);
        (0..10_000).map(probe).max().unwrap()
    }

    /// As measured on a crowded machine. A flood makes the node want a whole CPU, and it gets a quarter of one.
    #[test]
    fn no_delay_is_held_against_a_node_that_is_flooded_and_short_of_cpu() {
        assert!(delay_of_a_saturated_host(4, 0) <= Duration::from_millis(5), "the flood was held against it");
    }

    /// As after a change of the ring, or a restart of the observer or of a standby.
    #[test]
    #[should_panic(expected = "the flood was held against it")] // Known bug 100
    fn no_delay_is_held_against_a_flooded_node_by_an_observer_that_did_not_know_it_before() {
        let (ms, mut loads) = (Duration::from_millis, Loads::new(true));
        let probe = |_| ms(12) - loads.excuse(ms(12), ms(60), [ms(15), ms(0)], [ms(2000), ms(0)]);
        assert!((0..10_000).map(probe).last().unwrap() <= ms(5), "the flood was held against it");
    }

    /// It had used a sixth of a CPU, and a quarter is all that it can get.
    #[test]
    #[should_panic(expected = "the flood was held against it")] // Known bug 100
    fn no_delay_is_held_against_a_flooded_node_that_was_not_idle_before() {
        assert!(
            delay_of_a_saturated_host(10, 0) <= Duration::from_millis(5),
            "the flood was held against it"
        );
    }

    #[test]
    fn a_host_is_blamed_if_its_machine_is_too_slow_for_its_usual_load_or_for_that_of_its_peers() {
        assert_eq!(delay_of_a_saturated_host(20, 0), Duration::from_millis(9));
        assert_eq!(delay_of_a_saturated_host(1, 20), Duration::from_millis(9));
    }

    #[test]
    fn a_flooded_observer_accuses_no_one_but_a_surge_excuses_no_slow_link() {
        let (ms, mut loads) = (Duration::from_millis, Loads::new(true));
        (0..100).for_each(|_| _ = loads.excuse(ms(1), ms(60), [ms(2); 2], [ms(0); 2]));
        assert_eq!(loads.excuse(ms(12), ms(60), [ms(2), ms(15)], [ms(0), ms(2000)]), ms(12));
        assert_eq!(loads.excuse(ms(12), ms(60), [ms(15), ms(2)], [ms(0); 2]), ms(0));
    }
}
