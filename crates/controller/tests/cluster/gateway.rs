//! A client whose calls pass through a gateway that keeps a copy of one, as a paused host would.

use std::sync::{Arc, Mutex};

use anabranch_client::{Client, Settings};
use anabranch_model::{Error, Result};
use anabranch_wire::calls::control::ControlCall;
use anabranch_wire::calls::events::{EventsCall, Routes};
use anabranch_wire::rpc::{Call, Peer, Server, Unparsed};

use crate::cluster::{Cluster, HOSTS, SECOND};

/// What becomes of the call that is copied.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    Answered,
    /// The first try goes nowhere, and the next is answered.
    Retried,
    /// No try goes anywhere, so the sender gives up.
    Abandoned,
}

impl Fate {
    pub const ALL: [Self; 3] = [Self::Answered, Self::Retried, Self::Abandoned];
}

/// Says whether a call is passed on.
type Filter = Box<dyn FnMut(&Unparsed) -> bool + Send>;

pub struct Gateway {
    /// It gives up after a few seconds, and cannot read or write events.
    pub client: Client,
    host: Peer,
    filter: Arc<Mutex<Option<Filter>>>,
}

impl Gateway {
    pub async fn start(cluster: &Cluster) -> Self {
        let (env, address) = (cluster.world.env(), cluster.world.node("gateway").address(7400));
        let (host, filter) =
            (cluster.peer(&cluster.world.node(HOSTS[0])), Arc::<Mutex<Option<Filter>>>::default());
        let pass_on = {
            let (env, host, filter) = (env.clone(), host.clone(), filter.clone());
            move |call: Unparsed| {
                if !filter.lock().unwrap().as_mut().is_none_or(|passes| passes(&call)) {
                    return call.fail(&Error::Interrupted("the gateway has paused".into()));
                }
                let host = host.clone();
                let forward =
                    async move { call.forward(&host).await.unwrap_or_else(|(it, why)| it.fail(&why)) };
                env.spawn(forward).detach();
            }
        };
        // A client that learns of no hosts stays with its seed.
        let hide_hosts = |call| {
            if let EventsCall::GetRoutes(call) = call {
                call.responder.reply(&Routes::default());
            }
        };
        let node = cluster.world.node("gateway").env();
        let server = Server::new(&node, Some(cluster.client.cluster()))
            .serve_unparsed::<ControlCall>(pass_on)
            .serve(hide_hosts);
        node.spawn(server.run(node.listen(&address).await.unwrap())).detach();
        let deadline = Some(5 * SECOND);
        let settings = Settings { call_deadline: deadline, write_deadline: deadline, ..Settings::default() };
        Self { client: Client::connect_with(&env, &[address], settings).await.unwrap(), host, filter }
    }

    /// Runs `action`, and returns its result and a copy of the first call of type `C` that it made.
    pub async fn copy<C: Call, T>(&self, fate: Fate, action: impl Future<Output = T>) -> (C, T) {
        let kept = Arc::new(Mutex::new(None));
        let slot = kept.clone();
        *self.filter.lock().unwrap() = Some(Box::new(move |call| {
            if call.method() != C::METHOD {
                return true;
            }
            let mut slot = slot.lock().unwrap();
            let is_retry = slot.is_some();
            slot.get_or_insert_with(|| call.peek::<C>().unwrap());
            fate == Fate::Answered || (fate == Fate::Retried && is_retry)
        }));
        let result = action.await;
        *self.filter.lock().unwrap() = None;
        let copy = kept.lock().unwrap().take();
        (copy.expect("the action made such a call"), result)
    }

    /// The answer is the one that a retry would get now.
    pub async fn deliver<C: Call>(&self, copy: &C) -> Result<C::Reply> {
        loop {
            match self.host.call(copy).await {
                Err(error) if !error.is_refusal() => {}
                settled => return settled,
            }
        }
    }
}
