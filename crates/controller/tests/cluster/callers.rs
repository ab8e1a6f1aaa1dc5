//! Calls to the leader as a host of a secure cluster would pass them on.

use std::cell::Cell;
use std::time::Duration;

use anabranch_model::{Grant, Principal, Quotas, Resource, Result, Right, StreamId, codec};
use anabranch_wire::calls::control::{
    Attempt, Begin, Enlisted, JoinGroup, Membership, NewRequestId, OnBehalfOf, RequestId,
};
use anabranch_wire::rpc::{Call, Peer, PeerSettings};
use anabranch_world::Node;

use crate::cluster::{Cluster, PORT, SECOND};

pub const MINUTE: Duration = Duration::from_secs(60);

pub struct Caller {
    peer: Peer,
    identity: OnBehalfOf,
    attempts: Cell<u64>,
}

impl Caller {
    pub async fn new(cluster: &Cluster, client: &str, grants: &[(Right, &str)]) -> Self {
        let grants = grants.iter().map(|&(right, prefix)| Grant { right, prefix: prefix.into() }).collect();
        let principal = Principal { client: client.parse().unwrap(), grants };
        Self {
            peer: cluster.peer(&cluster.leader().await),
            identity: OnBehalfOf { token: Default::default(), principal, quotas: Quotas::default() },
            attempts: Cell::new(cluster.world.env().random() / 2),
        }
    }

    /// As if both were clients of one host.
    pub fn behind(self, other: &Self) -> Self {
        Self { peer: other.peer.clone(), ..self }
    }

    /// As if it were a client of a host on that machine.
    pub fn through(self, host: &Node, leader: &Node) -> Self {
        let settings = PeerSettings { cluster: None, rpc_timeout: 10 * MINUTE };
        Self { peer: Peer::new(&host.env(), leader.address(PORT), settings), ..self }
    }

    pub fn with_quota(mut self, resource: Resource, limit: u64) -> Self {
        self.identity.quotas.0.insert(resource, limit);
        self
    }

    /// Sends the call at once.
    pub fn call<C: Call>(&self, request: &C) -> impl Future<Output = Result<C::Reply>> + use<C> {
        let reply = self.peer.call_with(request, &[codec::encode(&self.identity).into()]);
        async { Ok(reply.await?.0) }
    }

    pub fn attempt(&self) -> Attempt {
        Attempt(self.attempts.replace(self.attempts.get() + 1))
    }

    pub async fn request_id(&self) -> RequestId {
        self.call(&NewRequestId).await.unwrap()
    }

    pub async fn begin(&self) -> Result<Enlisted> {
        self.call(&Begin {
            attempt: self.attempt(),
            timeout: 10 * MINUTE,
            member: None,
            round: None,
            outlasts_keys: false,
        })
        .await
    }

    pub async fn join(&self, stream: StreamId, group: &str, member: &str) -> Result<Membership> {
        let (request_id, group, member) = (self.request_id().await, group.parse()?, member.parse()?);
        self.call(&JoinGroup {
            request_id,
            group,
            stream,
            member,
            start: None,
            origin: None,
            other_sources: Vec::new(),
            rejoin_of: None,
            commit_every: Default::default(),
            state_from: None,
            is_sink: None,
            timeout: 600 * SECOND,
        })
        .await
    }
}
