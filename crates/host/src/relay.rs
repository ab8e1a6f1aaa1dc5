//! Passes requests on to the host that owns their container, so that a client needs only one socket.
//!
//! Appends from all clients are gathered into few large calls. Nothing is ever sent twice from here: only the
//! client knows whether that is safe.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anabranch_model::{Address, ContainerId, Error, Result};
use anabranch_platform::{Env, Task};
use anabranch_wire::calls::events::{Append, Source, Write};
use anabranch_wire::rpc::{Peer, PeerSettings, Peers};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use crate::beat::Beat;
use crate::host::Host;
use crate::write::Pending;

/// A call is sent without waiting for more once it has this much.
const CALL_BYTES: usize = 256 << 10;

/// A call leaves this share of the gathering time before the owner will write.
const LEADS_PER_GATHER: u32 = 4;

pub(crate) struct Relay {
    /// Transactions and reads have connections of their own, so that they never hold up a terminal.
    prompt: Peers,
    bulk: Peers,
    lanes: Mutex<FxHashMap<Way, (Arc<Lane>, Task)>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Way {
    container: ContainerId,
    /// Outside any transaction.
    is_direct: bool,
}

#[derive(Default)]
struct Lane {
    gathered: Mutex<(Vec<Pending>, usize)>,
    begun: Notify,
    /// Gathered or in flight.
    held_bytes: AtomicU64,
}

impl Relay {
    pub fn new(env: &Env, settings: PeerSettings) -> Self {
        Self { prompt: Peers::new(env, settings), bulk: Peers::new(env, settings), lanes: Mutex::default() }
    }

    /// Fails what is in flight to a host that is down, so that it can go to the new owner without more waiting.
    pub fn abandon(&self, address: &Address) {
        self.prompt.get(address).disconnect();
        self.bulk.get(address).disconnect();
    }
}

impl Host {
    /// The owner of a container that is not served here, unless the request has been relayed once already.
    pub fn owner(&self, container: ContainerId, relayed: bool) -> Result<Peer> {
        let address = self.route(container).filter(|_| !relayed).ok_or(Error::NotOwner(container))?;
        Ok(self.relay.bulk.get(&address))
    }

    pub fn relay_append(self: &Arc<Self>, pending: Pending) {
        let Append { container, source, .. } = pending.append;
        let way = Way { container, is_direct: matches!(source, Source::Writer(_)) };
        let mut lanes = self.relay.lanes.lock();
        if !lanes.contains_key(&way) && self.route(container).is_none() {
            return pending.slot.fail(Error::NotOwner(container));
        }
        let share_bytes = self.settings.queue_bytes() / (lanes.len() as u64).max(1);
        let (lane, _) = lanes.entry(way).or_insert_with(|| {
            let lane = Arc::<Lane>::default();
            (lane.clone(), self.env.spawn(self.clone().send_in_time(lane, way)))
        });
        if lane.held_bytes.load(Relaxed) > share_bytes {
            self.env.count("relay_turned_away");
            return pending.slot.fail(Error::Unavailable(format!("container {container} is not keeping up")));
        }
        lane.held_bytes.fetch_add(pending.held_bytes(), Relaxed);
        let (appends, bytes) = &mut *lane.gathered.lock();
        *bytes += pending.events.len();
        appends.push(pending);
        if *bytes >= CALL_BYTES {
            *bytes = 0;
            self.send(lane, way, std::mem::take(appends));
        } else if appends.len() == 1 {
            lane.begun.notify_one();
        }
    }

    async fn send_in_time(self: Arc<Self>, lane: Arc<Lane>, way: Way) {
        let mut beat = Beat::new(self.settings.relay_gather, self.settings.gather / LEADS_PER_GATHER);
        loop {
            lane.begun.notified().await;
            while !beat.take(&self.env) {
                self.env.sleep_until(beat.next().expect("it is not due yet")).await;
            }
            let mut gathered = lane.gathered.lock();
            self.send(&lane, way, std::mem::take(&mut *gathered).0);
        }
    }

    fn send(&self, lane: &Arc<Lane>, Way { container, is_direct }: Way, appends: Vec<Pending>) {
        if appends.is_empty() {
            return;
        }
        let held_bytes = appends.iter().map(Pending::held_bytes).sum();
        let write = Write {
            relayed: true,
            leisure_ms: 0,
            appends: appends.iter().map(|pending| pending.append).collect(),
        };
        let (body, slots): (Vec<_>, Vec<_>) =
            appends.into_iter().map(|pending| (pending.events, pending.slot)).unzip();
        let peers = if is_direct { &self.relay.prompt } else { &self.relay.bulk };
        let call = self.route(container).map(|owner| peers.get(&owner).call_with(&write, &body));
        let lane = lane.clone();
        let answer = async move {
            let reply =
                futures::future::OptionFuture::from(call).await.unwrap_or(Err(Error::NotOwner(container)));
            lane.held_bytes.fetch_sub(held_bytes, Relaxed);
            match reply {
                Ok((written, _)) => slots.into_iter().zip(written.outcomes).for_each(|(slot, outcome)| {
                    slot.raise_stamp(written.stamp);
                    slot.fill(outcome);
                }),
                Err(error) => slots.into_iter().for_each(|slot| slot.fail(error.clone())),
            }
        };
        self.env.spawn(answer).detach();
    }
}
