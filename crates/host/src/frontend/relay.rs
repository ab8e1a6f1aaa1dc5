//! Passes requests on to the host that owns their container, so that a client needs only one socket.
//!
//! Appends from all clients are gathered, and leave together. A call is answered only when all of its appends are, so
//! each holds one client's appends to one segment: a stream that must wait then holds up no other. Nothing is ever
//! sent twice from here: only the client knows whether that is safe.
//!
//! Once an owner has been silent, appends for it fail at once until it is heard again. It may be this host that is cut
//! off, and clients find that out by asking another, when errors keep coming.

mod backlog;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use anabranch_container::{Pending, Slot};
use anabranch_model::{Address, ContainerId, Error, Result};
use anabranch_platform::{Env, Task};
use anabranch_wire::calls::events::{Append, GetRoutes, Write, WriteAtOnce, Written};
use anabranch_wire::calls::health::Probe;
use anabranch_wire::rpc::{OwnRegistration, Peer, PeerSettings, Peers};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use self::backlog::{Backlog, Flow, Room};
use super::relay_timer::RelayTimer;
use super::write::Relaying;
use crate::server::Host;
use crate::tuning::{DOWN_HOST_CALLED_FOR, LEAST_LINK_CHECK_PAUSE, PENDING_OVERHEAD_BYTES, STEP_BYTES};

pub(crate) struct Relay {
    /// Transactions and reads have connections of their own, so that they never hold up a terminal.
    prompt: Peers,
    bulk: Peers,
    /// For silent hosts. On the other connections, one that is abandoned would pass for a sign of life.
    retries: Peers,
    lanes: Mutex<FxHashMap<Way, (Arc<Lane>, Task)>>,
    backlog: Mutex<Backlog>,
    silent: Mutex<BTreeSet<Address>>,
    /// Hosts that were still silent when they had been down for too long to be called any more.
    given_up: Mutex<BTreeSet<Address>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Way {
    container: ContainerId,
    /// Outside any transaction.
    is_direct: bool,
}

struct Lane {
    gathered: Mutex<(Vec<(Room, Pending)>, usize)>,
    begun: Notify,
    relay_timer: Mutex<RelayTimer>,
}

impl Relay {
    pub fn new(env: &Env, settings: PeerSettings, own: &OwnRegistration, limit_bytes: u64) -> Self {
        let [prompt, bulk, retries] = [(); 3].map(|()| Peers::of_node(env, settings, own));
        let backlog = Backlog::new(limit_bytes).into();
        let (lanes, silent, given_up) = Default::default();
        Self { prompt, bulk, retries, lanes, backlog, silent, given_up }
    }

    pub fn bulk_peer(&self, address: &Address) -> Peer {
        self.bulk.get(address)
    }

    pub fn is_silent(&self, address: &Address) -> bool {
        self.silent.lock().contains(address)
    }

    /// Fails what is in flight to a host that is down, so that it can go to the new owner without more waiting.
    pub fn abandon(&self, address: &Address) {
        self.prompt.get(address).disconnect();
        self.bulk.get(address).disconnect();
    }
}

impl Host {
    /// The owner of a container that is not served here, unless the request has been relayed once already.
    pub fn owner(&self, container: ContainerId, no_relay: bool) -> Result<Peer> {
        let address = self.route(container).filter(|_| !no_relay).ok_or_else(|| self.not_owner(container))?;
        self.unless_silent(address).map(|address| self.relay.bulk.get(&address))
    }

    fn not_owner(&self, container: ContainerId) -> Error {
        self.routes.unless_disproved(Error::NotOwner(container))
    }

    pub fn relay_append(self: &Arc<Self>, pending: Pending, relaying: Relaying) {
        let Append { container, source, .. } = pending.append;
        let way = Way { container, is_direct: source.is_direct() };
        let mut lanes = self.relay.lanes.lock();
        if !lanes.contains_key(&way) && self.route(container).is_none() {
            return pending.slot.fail(self.not_owner(container));
        }
        let (lane, _) = lanes.entry(way).or_insert_with(|| {
            let lane = Arc::new(Lane {
                gathered: Mutex::default(),
                begun: Notify::new(),
                relay_timer: RelayTimer::new(&self.settings, &self.context.receive_batcher.beat).into(),
            });
            (lane.clone(), self.env.spawn(self.clone().send_in_time(lane, way)))
        });
        let (flow, passes_through) = (flow_of(&pending), relaying == Relaying::PassingThrough);
        let unsent_bytes = || self.unsent_bytes(lane, way);
        let room =
            self.relay.backlog.lock().try_add(way, flow, pending.held_bytes(), passes_through, unsent_bytes);
        let Some(room) = room else {
            self.env.count("relay_turned_away");
            return pending.slot.fail(not_keeping_up(container));
        };
        let (appends, bytes) = &mut *lane.gathered.lock();
        *bytes += pending.events.len();
        appends.push((room, pending));
        if *bytes >= STEP_BYTES as usize {
            *bytes = 0;
            self.send(lane, way, std::mem::take(appends), false);
        } else if appends.len() == 1 {
            lane.begun.notify_one();
        }
    }

    /// What the lane has gathered, and what is queued on its connection, which other lanes may share.
    fn unsent_bytes(&self, lane: &Lane, way: Way) -> u64 {
        let queued_bytes = self.peer_for(way).map_or(0, |peer| peer.unsent_bytes());
        let (appends, event_bytes) = &*lane.gathered.lock();
        (queued_bytes + event_bytes) as u64 + appends.len() as u64 * PENDING_OVERHEAD_BYTES
    }

    async fn send_in_time(self: Arc<Self>, lane: Arc<Lane>, way: Way) {
        let wait_until = || lane.relay_timer.lock().wait_until(&self.env);
        loop {
            lane.begun.notified().await;
            let mut is_on_beat = false;
            while let Some(due) = wait_until() {
                is_on_beat = !lane.relay_timer.lock().is_hasty(self.env.now());
                self.env.sleep_until(due).await;
            }
            let mut gathered = lane.gathered.lock();
            self.send(&lane, way, std::mem::take(&mut *gathered).0, is_on_beat);
        }
    }

    fn send(self: &Arc<Self>, lane: &Arc<Lane>, way: Way, appends: Vec<(Room, Pending)>, is_on_beat: bool) {
        if appends.is_empty() {
            return;
        }
        let mut flows = BTreeMap::<(Flow, Room), Vec<Pending>>::new();
        appends
            .into_iter()
            .for_each(|(room, pending)| flows.entry((flow_of(&pending), room)).or_default().push(pending));
        let peer = self.peer_for(way);
        let calls: FuturesUnordered<_> =
            flows.into_iter().map(|(flow, appends)| self.call(peer.clone(), way, flow, appends)).collect();
        let (env, lane, sent) = (self.env.clone(), lane.clone(), self.env.now());
        let answers = async move {
            calls.collect::<()>().await;
            if is_on_beat {
                lane.relay_timer.lock().note_answer(&env, env.now() - sent);
            }
        };
        self.env.spawn(answers).detach();
    }

    /// Sends the appends now. The future passes their outcomes back.
    fn call(
        self: &Arc<Self>,
        peer: Result<Peer>,
        way: Way,
        (flow, room): (Flow, Room),
        appends: Vec<Pending>,
    ) -> impl Future<Output = ()> + use<> {
        let sizes = Vec::from_iter(appends.iter().map(Pending::held_bytes));
        let write = Write {
            no_relay: true,
            from_relay: true,
            max_defer_ms: 0,
            appends: appends.iter().map(|pending| pending.append).collect(),
        };
        let (body, slots): (Vec<_>, Vec<_>) =
            appends.into_iter().map(|pending| (pending.events, pending.slot)).unzip();
        let send = |peer: &Peer| match room {
            Room::Lane => peer.call_with(&write, &body).left_future(),
            Room::Reserve => peer.call_with(&WriteAtOnce { appends: write.appends }, &body).right_future(),
        };
        let call = peer.map(|peer| (send(&peer), peer));
        let (host, sent) = (self.clone(), self.env.now());
        async move {
            let reply = async {
                let (reply, peer) = call?;
                reply.await.inspect_err(|error| host.note_relay_failure(peer, error, sent))
            };
            let reply = reply.await;
            host.relay.backlog.lock().remove_each(way, flow, room, &sizes);
            match reply {
                Ok((written, _)) => pass_back(written, slots),
                Err(error) => slots.into_iter().for_each(|slot| slot.fail(error.clone())),
            }
        }
    }

    fn peer_for(&self, Way { container, is_direct }: Way) -> Result<Peer> {
        let address = self.route(container).ok_or_else(|| self.not_owner(container))?;
        Ok(if is_direct { &self.relay.prompt } else { &self.relay.bulk }.get(&self.unless_silent(address)?))
    }

    pub fn unless_silent(&self, address: Address) -> Result<Address> {
        if self.relay.is_silent(&address) {
            self.env.count("relay_refused_for_silent_owner");
            return Err(
                self.unless_cut_off(Error::Unreachable { address, reason: "it is still silent".into() })
            );
        }
        Ok(address)
    }

    /// Clients are slow to leave a gateway that cannot reach an owner, since that is usually the owner's fault.
    fn unless_cut_off(&self, unreachable: Error) -> Error {
        if self.routes.is_cut_off() { Error::CutOff } else { unreachable }
    }

    fn note_relay_failure(self: &Arc<Self>, peer: Peer, error: &Error, sent: Instant) {
        if self.was_silence(&peer, error, sent) {
            self.take_for_silent(peer.address());
        }
    }

    /// Until it answers. That goes for a host that is declared down too, since the check of its link is then abandoned,
    /// and a new leader may give it containers at once.
    pub fn take_for_silent(self: &Arc<Self>, address: &Address) {
        if self.relay.silent.lock().insert(address.clone()) {
            let peer = self.relay.retries.get(address);
            self.env.spawn(self.clone().await_silent_owner(peer)).detach();
        }
    }

    /// A host that never answered while it was down is still silent when it is up again.
    pub fn note_host_up(self: &Arc<Self>, address: &Address) {
        if self.relay.given_up.lock().remove(address) {
            self.take_for_silent(address);
        }
    }

    /// Calls the other hosts in turn, whether or not anything is relayed to them. A container or a client may come to
    /// need any link at any moment, and would otherwise wait a whole timeout to find that it is broken.
    pub async fn check_relay_links(self: &Arc<Self>) -> Infallible {
        let (mut last, mut most_hosts) = (None, 0);
        loop {
            let hosts = self.other_hosts();
            // Each starts somewhere else as the cluster grows, or they would all call the same host at once.
            if hosts.len() > most_hosts {
                (last, most_hosts) =
                    (hosts.iter().nth(self.env.random() as usize % hosts.len()).cloned(), hosts.len());
            }
            last = hosts.iter().find(|&host| Some(host) > last.as_ref()).or(hosts.first()).cloned();
            if let Some(address) = last.clone().filter(|it| !self.relay.is_silent(it)) {
                let (host, peer, sent) = (self.clone(), self.relay.prompt.get(&address), self.env.now());
                let check = async move {
                    _ = peer.call(&Probe).await.inspect_err(|it| host.note_relay_failure(peer, it, sent));
                };
                self.env.spawn(check).detach();
            }
            let pause = self.settings.rpc_timeout / hosts.len().max(1) as u32;
            let least =
                if self.probes.gauge.is_idle() { self.settings.rpc_timeout } else { LEAST_LINK_CHECK_PAUSE };
            self.env.sleep_roughly(pause.max(least)).await;
        }
    }

    /// Waits for it in clients' stead, by calls of no importance, until it is heard or has long been down.
    async fn await_silent_owner(self: Arc<Self>, peer: Peer) {
        let mut was_up_at = self.env.now();
        loop {
            self.env.count("relay_called_silent_owner");
            let sent = self.env.now();
            if !peer.call(&GetRoutes).await.is_err_and(|error| self.was_silence(&peer, &error, sent)) {
                break;
            }
            if self.other_hosts().contains(peer.address()) {
                was_up_at = self.env.now();
            } else if self.env.now() >= was_up_at + DOWN_HOST_CALLED_FOR {
                self.relay.given_up.lock().insert(peer.address().clone());
                break;
            }
        }
        peer.disconnect();
        self.relay.silent.lock().remove(peer.address());
    }

    fn was_silence(&self, peer: &Peer, error: &Error, sent: Instant) -> bool {
        peer.is_lost_by(error) && peer.is_slow(self.env.now() - sent)
    }
}

pub(super) fn not_keeping_up(container: ContainerId) -> Error {
    Error::Unavailable(format!("container {container} is not keeping up"))
}

fn flow_of(Pending { append, .. }: &Pending) -> Flow {
    Flow { client: append.caller.client, segment: append.segment }
}

fn pass_back(Written { outcomes, stamp, later_stamps }: Written, slots: Vec<Slot>) {
    for (index, later) in later_stamps {
        slots.get(index as usize).inspect(|slot| slot.raise_stamp(later));
    }
    for (slot, outcome) in slots.into_iter().zip(outcomes) {
        slot.raise_clock(stamp);
        slot.fill(outcome);
    }
}
