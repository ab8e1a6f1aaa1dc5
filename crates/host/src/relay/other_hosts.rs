//! Knows which other host owns a container, and whether that host answers.
//!
//! Once an owner has been silent, requests for it fail at once until it is heard again. It may be this host that is cut
//! off, and clients find that out by asking another, when errors keep coming.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use anabranch_model::{Address, ContainerId, Error, Result};
use anabranch_platform::Env;
use anabranch_wire::calls::events::GetRoutes;
use anabranch_wire::calls::health::Probe;
use anabranch_wire::calls::orders::Assign;
use anabranch_wire::rpc::{Peer, Peers};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::node::NodeHandle;
use crate::node::routes::other_owners;
use crate::tuning::{DOWN_HOST_CALLED_FOR, LEAST_LINK_CHECK_PAUSE};

pub(crate) struct OtherHosts {
    env: Env,
    node: NodeHandle,
    /// Transactions and reads have connections of their own, so that they never hold up a terminal.
    prompt: Peers,
    bulk: Peers,
    /// For silent hosts. On the other connections, one that is abandoned would pass for a sign of life.
    retries: Peers,
    placement: Mutex<Placement>,
    silent: Mutex<BTreeSet<Address>>,
    /// Hosts that were still silent when they had been down for too long to be called any more.
    given_up: Mutex<BTreeSet<Address>>,
}

#[derive(Default)]
struct Placement {
    assigned: Arc<Assign>,
    owners: FxHashMap<ContainerId, Address>,
    /// A drained or sick host relays nothing for clients, so that they ask for routes, and find another gateway.
    is_listed: bool,
}

impl OtherHosts {
    pub fn new(env: &Env, node: &NodeHandle) -> Arc<Self> {
        let [prompt, bulk, retries] = [(); 3].map(|()| node.peers(env));
        let (env, node, (placement, silent, given_up)) = (env.clone(), node.clone(), Default::default());
        Arc::new(Self { env, node, prompt, bulk, retries, placement, silent, given_up })
    }

    pub fn follow(self: &Arc<Self>, assign: &Arc<Assign>) {
        let own = self.node.name();
        let is_listed = assign.hosts.iter().any(|host| host.host == *own && host.is_listed());
        let placement = Placement { assigned: assign.clone(), owners: other_owners(assign, own), is_listed };
        let before = std::mem::replace(&mut *self.placement.lock(), placement).assigned;
        let up = BTreeSet::from_iter(assign.hosts.iter().map(|host| &host.address));
        let listed =
            BTreeSet::from_iter(assign.hosts.iter().filter(|it| it.is_listed()).map(|it| &it.address));
        for former in before.hosts.iter().filter(|it| it.host != *own && !up.contains(&it.address)) {
            self.take_for_silent(&former.address);
        }
        assign.hosts.iter().for_each(|host| self.note_host_up(&host.address));
        for former in before.hosts.iter().filter(|it| it.is_listed() && !listed.contains(&it.address)) {
            self.abandon(&former.address);
        }
    }

    /// The owner of a container that is not served here, unless the request has been relayed once already.
    pub fn owner(&self, container: ContainerId, no_relay: bool) -> Result<Peer> {
        let address = self.route(container).filter(|_| !no_relay).ok_or_else(|| self.not_owner(container))?;
        self.unless_silent(address).map(|address| self.bulk.get(&address))
    }

    /// The same, for appends outside any transaction.
    pub(super) fn prompt_owner(&self, container: ContainerId) -> Result<Peer> {
        let address = self.route(container).ok_or_else(|| self.not_owner(container))?;
        self.unless_silent(address).map(|address| self.prompt.get(&address))
    }

    /// The same, for a pull. A host with a verdict may be the only one that reaches both ends of that.
    pub fn holder(&self, container: ContainerId, no_relay: bool) -> Result<Peer> {
        let address = self.placement.lock().owners.get(&container).cloned().filter(|_| !no_relay);
        self.unless_silent(address.ok_or(Error::NotOwner(container))?).map(|address| self.bulk.get(&address))
    }

    pub fn has_route(&self, container: ContainerId) -> bool {
        self.route(container).is_some()
    }

    /// A host that this one reaches, other than the container's owner. Those that are sick or drained are tried only if
    /// `any_will_do`. It need not have a container of its own.
    pub fn third_host(&self, id: ContainerId, any_will_do: bool) -> Option<Address> {
        let Placement { owners, assigned, .. } = &*self.placement.lock();
        let owner = owners.get(&id)?;
        let others = assigned
            .hosts
            .iter()
            .filter(|it| (any_will_do || it.is_listed()) && it.host != *self.node.name());
        let is_of_use = |address: &&Address| *address != owner && !self.is_silent(address);
        let others = Vec::from_iter(others.map(|it| &it.address).filter(is_of_use));
        others.get(self.env.random() as usize % others.len().max(1)).copied().cloned()
    }

    pub fn bulk_peer(&self, address: &Address) -> Peer {
        self.bulk.get(address)
    }

    pub(super) fn not_owner(&self, container: ContainerId) -> Error {
        self.node.routes().unless_disproved(Error::NotOwner(container))
    }

    fn route(&self, id: ContainerId) -> Option<Address> {
        let placement = self.placement.lock();
        placement.owners.get(&id).filter(|_| placement.is_listed).cloned()
    }

    /// Those that are up, be they sick or drained.
    fn up(&self) -> BTreeSet<Address> {
        let hosts = &self.placement.lock().assigned.hosts;
        hosts.iter().filter(|it| it.host != *self.node.name()).map(|it| it.address.clone()).collect()
    }

    fn is_silent(&self, address: &Address) -> bool {
        self.silent.lock().contains(address)
    }

    /// Fails what is in flight to a host that is down, so that it can go to the new owner without more waiting.
    fn abandon(&self, address: &Address) {
        self.prompt.get(address).disconnect();
        self.bulk.get(address).disconnect();
    }

    fn unless_silent(&self, address: Address) -> Result<Address> {
        if self.is_silent(&address) {
            self.env.count("relay_refused_for_silent_owner");
            return Err(
                self.unless_cut_off(Error::Unreachable { address, reason: "it is still silent".into() })
            );
        }
        Ok(address)
    }

    /// Clients are slow to leave a gateway that cannot reach an owner, since that is usually the owner's fault.
    fn unless_cut_off(&self, unreachable: Error) -> Error {
        if self.node.routes().is_cut_off() { Error::CutOff } else { unreachable }
    }

    pub(super) fn note_failure(self: &Arc<Self>, peer: Peer, error: &Error, sent: Instant) {
        if self.was_silence(&peer, error, sent) {
            self.take_for_silent(peer.address());
        }
    }

    /// Until it answers. That goes for a host that is declared down too, since the check of its link is then abandoned,
    /// and a new leader may give it containers at once.
    fn take_for_silent(self: &Arc<Self>, address: &Address) {
        if self.silent.lock().insert(address.clone()) {
            let peer = self.retries.get(address);
            self.env.spawn(self.clone().await_silent_owner(peer)).detach();
        }
    }

    /// A host that never answered while it was down is still silent when it is up again.
    fn note_host_up(self: &Arc<Self>, address: &Address) {
        if self.given_up.lock().remove(address) {
            self.take_for_silent(address);
        }
    }

    /// Calls the other hosts in turn, whether or not anything is relayed to them. A container or a client may come to
    /// need any link at any moment, and would otherwise wait a whole timeout to find that it is broken.
    pub async fn check_links(self: &Arc<Self>) -> Infallible {
        let (mut last, mut most_hosts) = (None, 0);
        loop {
            let hosts = self.up();
            // Each starts somewhere else as the cluster grows, or they would all call the same host at once.
            if hosts.len() > most_hosts {
                (last, most_hosts) =
                    (hosts.iter().nth(self.env.random() as usize % hosts.len()).cloned(), hosts.len());
            }
            last = hosts.iter().find(|&host| Some(host) > last.as_ref()).or(hosts.first()).cloned();
            if let Some(address) = last.clone().filter(|it| !self.is_silent(it)) {
                let (others, peer, sent) = (self.clone(), self.prompt.get(&address), self.env.now());
                let check = async move {
                    _ = peer.call(&Probe).await.inspect_err(|it| others.note_failure(peer, it, sent));
                };
                self.env.spawn(check).detach();
            }
            let pause = self.node.settings().rpc_timeout / hosts.len().max(1) as u32;
            let least =
                if self.node.is_idle() { self.node.settings().rpc_timeout } else { LEAST_LINK_CHECK_PAUSE };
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
            if self.up().contains(peer.address()) {
                was_up_at = self.env.now();
            } else if self.env.now() >= was_up_at + DOWN_HOST_CALLED_FOR {
                self.given_up.lock().insert(peer.address().clone());
                break;
            }
        }
        peer.disconnect();
        self.silent.lock().remove(peer.address());
    }

    fn was_silence(&self, peer: &Peer, error: &Error, sent: Instant) -> bool {
        peer.is_lost_by(error) && peer.is_slow(self.env.now() - sent)
    }
}
