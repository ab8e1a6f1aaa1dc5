//! Leaves a connection to the reads or the writes that fill it, so that nothing else waits behind them.
//!
//! A client has one connection to a host, which may hold megabytes. On a slow link that is minutes, and a worker whose calls
//! waited so long would be expelled from its group. Smaller windows would cost every fast link its speed. So a connection on
//! which a call has waited behind flowing bytes is *set aside* for that kind of traffic, and all else goes by a new one.

use anabranch_model::Address;
use anabranch_wire::rpc::Peer;

/// Calls to the controller are neither.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Bulk {
    /// Subscriptions.
    Reads,
    /// All other calls to containers, which thus stay in order.
    Writes,
}

/// At most one of each kind to a host. Most clients have none.
#[derive(Default)]
pub struct BulkConnections(Vec<(Bulk, Peer)>);

impl BulkConnections {
    pub fn get(&self, host: &Address, kind: Bulk) -> Option<&Peer> {
        self.0.iter().find(|(it, peer)| *it == kind && peer.address() == host).map(|(_, peer)| peer)
    }

    /// `None` unless it has been set aside.
    pub fn kind_of(&self, peer: &Peer) -> Option<Bulk> {
        self.0.iter().find(|(_, it)| it.shares_connection_with(peer)).map(|(kind, _)| *kind)
    }

    /// False if the host has one of that kind already, or this has another. No call is thus turned out more than twice.
    pub fn has_place_for(&self, peer: &Peer, kind: Bulk) -> bool {
        self.kind_of(peer).is_none() && self.get(peer.address(), kind).is_none()
    }

    pub fn add(&mut self, peer: Peer, kind: Bulk) {
        self.0.push((kind, peer));
    }

    pub fn remove_if(&mut self, is_unwanted: impl Fn(&Peer) -> bool) -> Vec<Peer> {
        self.0.extract_if(.., |(_, peer)| is_unwanted(peer)).map(|(_, peer)| peer).collect()
    }
}
