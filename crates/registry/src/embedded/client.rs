//! Calls the embedded registry.

use std::time::Duration;

use anabranch_model::{Address, Error, Result};
use anabranch_platform::Env;
use anabranch_wire::calls::registry::{
    CompareAndSet, CountWrites, Get, GetIncarnation, List, ListChanges, Watch,
};
use anabranch_wire::rpc::{Peer, PeerSettings};
use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};

use crate::backend::check_size;
use crate::{Backend, Incarnation, Listing, MemberId, Membership, Revision, Session, Swap, Versioned};

const RPC_TIMEOUT: Duration = Duration::from_secs(2);

/// A registry whose disk hangs still sends heartbeats, so timeout alone would wait for ever.
const WRITE_WITHIN: Duration = Duration::from_secs(5);

const ONLY_MEMBER: MemberId = 0;

pub struct Client {
    env: Env,
    peer: Peer,
}

impl Client {
    pub fn new(env: &Env, address: Address) -> Self {
        let settings = PeerSettings { cluster: None, rpc_timeout: RPC_TIMEOUT };
        Self { env: env.clone(), peer: Peer::new(env, address, settings) }
    }

    /// Counts a request that is about to be made.
    fn request(&self) -> &Peer {
        self.env.metrics().count_registry_request();
        &self.peer
    }
}

#[async_trait]
impl Backend for Client {
    async fn probe_members(&self) -> Membership {
        // Whoever can read anything has heard from the only member.
        Membership {
            size: 1,
            serving: [(ONLY_MEMBER, self.peer.address().clone())].into(),
            faults: Vec::new(),
        }
    }

    fn connected_members(&self) -> Vec<MemberId> {
        vec![ONLY_MEMBER]
    }

    async fn get(&self, key: &str) -> Result<Option<Versioned<Bytes>>> {
        self.request().call(&Get { key: key.into() }).await
    }

    async fn list(&self, prefix: &str) -> Result<Listing<Bytes>> {
        self.request().call(&List { prefix: prefix.into() }).await
    }

    async fn list_changes(&self, prefix: &str, since: Revision) -> Result<Listing<Bytes>> {
        self.request().call(&ListChanges { prefix: prefix.into(), since }).await
    }

    async fn swap(&self, key: &str, expected: Option<Revision>, value: Option<Bytes>) -> Result<Swap<Bytes>> {
        check_size(value.as_ref())?;
        let outcome = self.request().call(&CompareAndSet { key: key.into(), expected, value });
        let too_slow =
            || Err(Error::Interrupted(format!("the registry took over {WRITE_WITHIN:?} to write")));
        self.env.timeout(WRITE_WITHIN, outcome).await.unwrap_or_else(too_slow)
    }

    async fn watch(&self, prefix: &str, since: Revision) -> Result<()> {
        let mut replies = self.request().subscribe(&Watch { prefix: prefix.into(), since }, u32::MAX);
        replies.next().await.transpose().map(drop)
    }

    fn session(&self) -> Option<Session> {
        Some(Session(self.peer.connection_number()))
    }

    async fn count_writes(&self, prefix: &str) -> Result<Vec<(Bytes, u64)>> {
        self.request().call(&CountWrites { prefix: prefix.into() }).await
    }

    async fn serving_incarnation(&self) -> Result<Option<Incarnation>> {
        self.request().call(&GetIncarnation).await.map(Some)
    }

    fn incarnations(&self) -> BoxStream<'_, Incarnation> {
        stream::once(self.request().call(&GetIncarnation)).flat_map(stream::iter).boxed()
    }
}
