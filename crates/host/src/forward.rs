//! Passes clients' calls on to whichever controller leads, so that the controller has one connection for each host.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use anabranch_model::{Error, LogId, Result, StreamId, StreamMap};
use anabranch_platform::{Backoff, Env};
use anabranch_registry::Registry;
use anabranch_registry::records::LogRecord;
use anabranch_wire::calls::control::GetMap;
use anabranch_wire::rpc::{Call, Inbound, Peer, PeerSettings, Unparsed};
use parking_lot::Mutex;

/// The controller decodes a call in one go, and can do nothing else meanwhile. A receipt for 400,000 shadows fits.
const MAX_CALL_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(crate) struct Forwarder {
    leader: Mutex<Option<Peer>>,
    /// The latest map of each stream. After a scale every client asks for it at once, and one call serves them all.
    maps: Mutex<BTreeMap<StreamId, Arc<tokio::sync::Mutex<Option<StreamMap>>>>>,
}

impl Forwarder {
    /// The leader is whoever owns the controller's log.
    pub async fn follow_leader(&self, env: &Env, registry: &Registry, settings: PeerSettings) -> Infallible {
        let mut backoff = Backoff::default();
        loop {
            let follow = async {
                let found = registry.get::<LogRecord>(&LogId::Controller).await?;
                let found = found.ok_or(Error::NotLeader)?;
                let address = found.value.owner.address;
                if self.leader.lock().as_ref().is_none_or(|leader| *leader.address() != address) {
                    let former = self.leader.lock().replace(Peer::new(env, address, settings));
                    former.iter().for_each(Peer::disconnect);
                }
                registry.watch_one::<LogRecord>(&LogId::Controller, found.revision).await
            };
            match follow.await {
                Ok(()) => backoff.reset(),
                Err(_) => backoff.wait(env).await,
            }
        }
    }

    pub fn leader(&self) -> Result<Peer> {
        self.leader.lock().clone().ok_or_else(|| Error::Unavailable("no controller leads yet".into()))
    }

    pub async fn forward(&self, call: Unparsed) {
        let size = Error::require_size("a call to the controller", call.head_bytes(), MAX_CALL_BYTES);
        let leader = match size.and_then(|()| self.leader()) {
            Ok(leader) => leader,
            Err(error) => return call.fail(&error),
        };
        if call.method() != GetMap::METHOD {
            return call.forward(&leader).await.unwrap_or_else(|(call, error)| call.fail(&error));
        }
        if let Some(Inbound { request, responder, .. }) = call.parse::<GetMap>() {
            responder.finish(self.map(&leader, &request).await);
        }
    }

    async fn map(&self, leader: &Peer, request: &GetMap) -> Result<StreamMap> {
        let slot = self.maps.lock().entry(request.stream).or_default().clone();
        let mut known = slot.lock().await;
        if let Some(map) = known.as_ref().filter(|map| map.epoch > request.after) {
            return Ok(map.clone());
        }
        if !self.maps.lock().get(&request.stream).is_some_and(|current| Arc::ptr_eq(current, &slot)) {
            return Err(Error::Unavailable("the stream has no later epoch yet".into()));
        }
        // A failure is shared as well, or those in line would each wait for one of their own.
        let map =
            leader.call(request).await.inspect_err(|_| drop(self.maps.lock().remove(&request.stream)))?;
        Ok(known.insert(map).clone())
    }
}
