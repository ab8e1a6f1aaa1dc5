//! The calls on which `anabranch backup` is built. Each is repeated through failovers, until the deadline for calls.

use anabranch_model::{ContainerId, Result};
use anabranch_wire::rpc::Call;
use bytes::Bytes;

use crate::Client;
use crate::transport::{Need, Wait, retry_query};

#[doc(hidden)]
impl Client {
    /// For a call that any host answers or passes on to the controller, and that may be repeated.
    pub async fn query<C: Call + Sync>(&self, request: &C) -> Result<C::Reply> {
        self.hosts.query(request).await
    }

    /// Asks each host once.
    pub async fn query_each_host<C: Call + Sync>(&self, request: &C) -> Vec<Result<C::Reply>> {
        self.hosts.fetch_routes().await.ok();
        let peers = self.hosts.peers_of_all();
        futures::future::join_all(Vec::from_iter(peers.iter().map(|peer| peer.call(request)))).await
    }

    /// As [`Client::query`], for a container's owner. `request` is told whether it goes there directly.
    pub async fn query_owner<C: Call + Sync>(
        &self,
        container: ContainerId,
        request: impl Fn(bool) -> C + Sync,
    ) -> Result<(C::Reply, Bytes)> {
        let (hosts, request) = (&self.hosts, &request);
        let call = || async move {
            let route = hosts.route(Need::Owner(container))?;
            let reply = route.peer.call_with(&request(route.direct), &[]);
            hosts.await_reply(&route, Wait::Suspicious, reply).await
        };
        retry_query(hosts.retries(Some(container)), hosts.settings.call_deadline, call).await
    }
}
