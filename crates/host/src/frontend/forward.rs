//! Passes clients' calls on to whichever controller leads, so that the controller has one connection for each host.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use anabranch_model::{Address, BootId, Epoch, Error, LogId, OwnerEpoch, Result, StreamId};
use anabranch_platform::Env;
use anabranch_registry::Registry;
use anabranch_registry::records::{LogRecord, Owner};
use anabranch_wire::calls::control::GetMap;
use anabranch_wire::rpc::{
    Call, Encoded, Inbound, OwnRegistration, Peer, PeerSettings, Registration, Unparsed,
};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::tuning::MAX_CONTROL_CALL_BYTES;

/// It is encoded once, however many calls it answers.
type Map = (Epoch, Encoded<GetMap>);

pub(crate) struct Forwarder {
    own: Registration,
    leader: Mutex<Option<(Peer, BootId)>>,
    leader_epoch: Mutex<OwnerEpoch>,
    leader_heard: Mutex<Option<BootId>>,
    /// The latest map of each stream that has just been asked about. After a scale every client asks for it at once,
    /// and one call serves them all.
    maps: Mutex<BTreeMap<StreamId, watch::Receiver<Option<Result<Map>>>>>,
}

impl Forwarder {
    pub fn new(own: &OwnRegistration) -> Self {
        let own = *own.get().expect("a host registers before it serves");
        Self {
            own,
            leader: Mutex::default(),
            leader_epoch: Mutex::default(),
            leader_heard: Mutex::default(),
            maps: Mutex::default(),
        }
    }

    /// The leader is whoever owns the controller's log. If this host has since been given that owner's address, there is
    /// none, and calls would otherwise be forwarded in a circle.
    pub async fn follow_leader(
        &self,
        env: &Env,
        registry: &Registry,
        own_address: &Address,
        settings: PeerSettings,
    ) -> Infallible {
        let mut log = registry.follow_one::<LogRecord>(&LogId::Controller);
        loop {
            let owner = log
                .next()
                .await
                .only()
                .filter(|it| it.value.has_owner())
                .map(|found| found.value.owner.clone());
            if let Some(Owner { epoch, address, boot, .. }) = owner.filter(|_| log.view().is_current()) {
                self.set_leader(env, epoch, (address != *own_address).then_some((address, boot)), settings);
            }
        }
    }

    /// A leader also names itself to each host, which may be unable to reach the registry.
    pub fn learn_of_leader(
        &self,
        env: &Env,
        epoch: OwnerEpoch,
        leader: (Address, BootId),
        settings: PeerSettings,
    ) {
        *self.leader_heard.lock() = Some(leader.1);
        if epoch > *self.leader_epoch.lock() {
            self.set_leader(env, epoch, Some(leader), settings);
        }
    }

    fn set_leader(
        &self,
        env: &Env,
        epoch: OwnerEpoch,
        new: Option<(Address, BootId)>,
        settings: PeerSettings,
    ) {
        *self.leader_epoch.lock() = epoch;
        let leader = &mut *self.leader.lock();
        if leader.as_ref().map(|(peer, boot)| (peer.address().clone(), *boot)) != new {
            let connect = |(address, boot)| {
                (Peer::new(env, address, settings).expect_boot(boot).call_as(self.own).clone(), boot)
            };
            std::mem::replace(leader, new.map(connect)).iter().for_each(|(former, _)| former.disconnect());
        }
    }

    /// The last leader that has called this host. The one that the registry names may be the original's, if this is a copy.
    pub fn leader_heard(&self) -> Option<BootId> {
        *self.leader_heard.lock()
    }

    pub fn leader_boot(&self) -> Option<BootId> {
        self.leader.lock().as_ref().map(|(_, boot)| *boot)
    }

    pub fn leader(&self) -> Result<Peer> {
        self.leader
            .lock()
            .clone()
            .map(|(peer, _)| peer)
            .ok_or_else(|| Error::Unavailable("no controller leads yet".into()))
    }

    pub async fn forward(self: &Arc<Self>, env: &Env, call: Unparsed) {
        let size = Error::require_size("a call to the controller", call.head_bytes(), MAX_CONTROL_CALL_BYTES);
        let leader = match size.and_then(|()| self.leader()) {
            Ok(leader) => leader,
            Err(error) => return call.fail(&error),
        };
        if call.method() != GetMap::METHOD {
            return call.forward(&leader).await.unwrap_or_else(|(call, error)| call.fail(&error));
        }
        if let Some(Inbound { request, responder, .. }) = call.parse::<GetMap>() {
            match self.map(env, request).await {
                Ok((_, map)) => responder.reply_in_turn(map).await,
                Err(error) => responder.fail(&error),
            }
        }
    }

    async fn map(self: &Arc<Self>, env: &Env, GetMap { stream, after }: GetMap) -> Result<Map> {
        let follow = || {
            let (sender, receiver) = watch::channel(None);
            env.spawn(self.clone().follow_maps(stream, sender)).detach();
            receiver
        };
        let mut latest = self.maps.lock().entry(stream).or_insert_with(follow).clone();
        let is_answer = |it: &Result<Map>| !it.as_ref().is_ok_and(|(epoch, _)| *epoch <= after);
        let answer = latest.wait_for(|it| it.as_ref().is_some_and(is_answer)).await;
        answer.ok().and_then(|it| it.clone()).unwrap_or(Err(Error::NotLeader))
    }

    /// Asks for each epoch in turn, until the leader has no later one. No caller chooses what is asked, so none can
    /// keep a map from the others, and no map is kept for long.
    async fn follow_maps(self: Arc<Self>, stream: StreamId, latest: watch::Sender<Option<Result<Map>>>) {
        let mut after = Epoch(0);
        let error = loop {
            match async { self.leader()?.call(&GetMap { stream, after }).await }.await {
                Ok(map) => {
                    after = map.epoch;
                    latest.send_replace(Some(Ok((map.epoch, Encoded::new(&map)))));
                }
                Err(error) => break error,
            }
        };
        self.maps.lock().remove(&stream);
        latest.send_replace(Some(Err(error)));
    }
}
