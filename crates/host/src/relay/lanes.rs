//! Passes appends on to the host that owns their container.
//!
//! Appends from all clients are gathered, and leave together. A call is answered only when all of its appends are, so
//! each holds one client's appends to one segment: a stream that must wait then holds up no other. Nothing is ever
//! sent twice from here: only the client knows whether that is safe.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_container::{Beat, Pending, Slot};
use anabranch_model::{ContainerId, Error, Result};
use anabranch_platform::{Env, Task};
use anabranch_wire::calls::events::{Append, Write, WriteAtOnce, Written};
use anabranch_wire::rpc::Peer;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use super::backlog::{Backlog, Flow, Room, Way};
use super::other_hosts::OtherHosts;
use super::timer::RelayTimer;
use crate::node::NodeHandle;
use crate::tuning::{PENDING_OVERHEAD_BYTES, STEP_BYTES};

/// Whether an append for another host's container may be passed on to it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Relaying {
    Allowed,
    /// Its call is large and all for other hosts, so its events take no room here once they have been sent.
    PassingThrough,
    /// Its sender takes this host for the owner, and must find out if that is wrong.
    Forbidden,
    /// The same, and it came in a [`WriteAtOnce`].
    AtOnce,
}

pub(crate) struct Relay {
    env: Env,
    node: NodeHandle,
    others: Arc<OtherHosts>,
    beat: Arc<Beat>,
    lanes: Mutex<FxHashMap<Way, (Arc<Lane>, Task)>>,
    backlog: Mutex<Backlog>,
}

struct Lane {
    gathered: Mutex<(Vec<(Room, Pending)>, usize)>,
    begun: Notify,
    relay_timer: Mutex<RelayTimer>,
}

impl Relay {
    pub fn new(env: &Env, node: &NodeHandle, others: &Arc<OtherHosts>, beat: &Arc<Beat>) -> Arc<Self> {
        Arc::new(Self {
            env: env.clone(),
            node: node.clone(),
            others: others.clone(),
            beat: beat.clone(),
            lanes: Mutex::default(),
            backlog: Backlog::new(node.settings().queue_bytes()).into(),
        })
    }

    pub fn append(self: &Arc<Self>, pending: Pending, relaying: Relaying) {
        let Append { container, source, .. } = pending.append;
        let way = Way { container, is_direct: source.is_direct() };
        let mut lanes = self.lanes.lock();
        if !lanes.contains_key(&way) && !self.others.has_route(container) {
            return pending.slot.fail(self.others.not_owner(container));
        }
        let (lane, _) = lanes.entry(way).or_insert_with(|| {
            let lane = Arc::new(Lane {
                gathered: Mutex::default(),
                begun: Notify::new(),
                relay_timer: RelayTimer::new(self.node.settings(), &self.beat).into(),
            });
            (lane.clone(), self.env.spawn(self.clone().send_in_time(lane, way)))
        });
        let (flow, passes_through) = (flow_of(&pending), relaying == Relaying::PassingThrough);
        let unsent_bytes = || self.unsent_bytes(lane, way);
        let room = self.backlog.lock().try_add(way, flow, pending.held_bytes(), passes_through, unsent_bytes);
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
        let (relay, sent) = (self.clone(), self.env.now());
        async move {
            let reply = async {
                let (reply, peer) = call?;
                reply.await.inspect_err(|error| relay.others.note_failure(peer, error, sent))
            };
            let reply = reply.await;
            relay.backlog.lock().remove_each(way, flow, room, &sizes);
            match reply {
                Ok((written, _)) => pass_back(written, slots),
                Err(error) => slots.into_iter().for_each(|slot| slot.fail(error.clone())),
            }
        }
    }

    fn peer_for(&self, Way { container, is_direct }: Way) -> Result<Peer> {
        match is_direct {
            true => self.others.prompt_owner(container),
            false => self.others.owner(container, false),
        }
    }
}

pub(crate) fn not_keeping_up(container: ContainerId) -> Error {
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
