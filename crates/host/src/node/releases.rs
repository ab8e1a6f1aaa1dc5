//! Tells an operator which release each node and each client runs. The registry has the nodes', and each host its clients'.

use std::sync::Arc;

use anabranch_model::Result;
use anabranch_platform::Env;
use anabranch_registry::Registry;
use anabranch_registry::records::HostRecord;
use anabranch_wire::calls::releases::{CountClients, GetReleases, Releases, ReleasesCall};
use anabranch_wire::rpc::{ClientReleases, OwnRegistration, PeerSettings, Peers, Responder, Server};
use futures::future::join_all;
use parking_lot::Mutex;

use super::routes::RouteTable;
use crate::tuning::CLIENTS_COUNTED_WITHIN;

struct Census {
    env: Env,
    registry: Registry,
    own: OwnRegistration,
    routes: RouteTable,
    /// One count runs at a time, and the next answers all who have asked meanwhile.
    turn: tokio::sync::Mutex<()>,
    waiting: Mutex<Vec<Responder<GetReleases>>>,
}

pub(super) fn serve(
    server: Server,
    env: &Env,
    registry: &Registry,
    own: &OwnRegistration,
    routes: &RouteTable,
) -> Server {
    let census = Arc::new(Census {
        env: env.clone(),
        registry: registry.clone(),
        own: own.clone(),
        routes: routes.clone(),
        turn: Default::default(),
        waiting: Mutex::default(),
    });
    let clients = server.client_releases();
    server.serve(move |call| match call {
        ReleasesCall::CountClients(call) => call.responder.reply(&clients.list()),
        ReleasesCall::GetReleases(call) => {
            let mut waiting = census.waiting.lock();
            waiting.push(call.responder);
            if waiting.len() == 1 {
                census.env.spawn(census.clone().answer_all()).detach();
            }
        }
    })
}

impl Census {
    async fn answer_all(self: Arc<Self>) {
        let _turn = self.turn.lock().await;
        let waiting = std::mem::take(&mut *self.waiting.lock());
        let releases = self.count().await;
        waiting.into_iter().for_each(|responder| responder.finish(releases.clone()));
    }

    async fn count(&self) -> Result<Releases> {
        let ((level, nodes), hosts) =
            futures::try_join!(self.registry.builds(), self.registry.list::<HostRecord>())?;
        let settings = PeerSettings { cluster: None, rpc_timeout: CLIENTS_COUNTED_WITHIN };
        let peers = Peers::of_node(&self.env, settings, &self.own);
        let listed = self.routes.get(&self.env).unwrap_or_default().hosts;
        let is_listed = |host: &HostRecord| listed.iter().any(|(address, _)| *address == host.address);
        let (hosts, away): (Vec<_>, Vec<_>) =
            hosts.entries.into_iter().map(|(_, it)| it.value).partition(is_listed);
        let calls =
            hosts.iter().map(|it| peers.node(&it.name, &it.address).expect_boot(it.boot).call(&CountClients));
        let (sum, mut unanswered) =
            (ClientReleases::default(), Vec::from_iter(away.into_iter().map(|it| it.name)));
        for (host, answer) in hosts.iter().zip(join_all(calls).await) {
            match answer {
                Ok(clients) => clients.into_iter().for_each(|it| sum.add(it)),
                Err(_) => unanswered.push(host.name.clone()),
            }
        }
        Ok(Releases { level, nodes, clients: sum.list(), unanswered })
    }
}
