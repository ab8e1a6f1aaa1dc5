//! For a Kafka listener, which turns its clients away if its host has lost the cluster. Each call tries once.

use anabranch_model::{Address, ContainerId, Error, Result, SegmentId};
use anabranch_wire::calls::events::{GetChainEnd, RouteRefresh, SHORTEST_WATCH, WatchRoutes};

use crate::Client;
use crate::transport::Need;

impl Client {
    /// What this host knows, once it has later routes than the `known` version, or after a few seconds.
    #[doc(hidden)]
    pub async fn watch_routes_at(&self, host: &Address, known: u64) -> Result<RouteRefresh> {
        let request = WatchRoutes { known, wait_ms: SHORTEST_WATCH.as_millis() as u16 };
        Ok(self.hosts.peer_of(host).call_deferrable(&request, &[]).await?.0)
    }

    /// Succeeds if the container's owner answers, and its log servers confirm that it still is the owner.
    #[doc(hidden)]
    pub async fn reach_container(&self, container: ContainerId) -> Result<()> {
        let route = self.hosts.route(Need::Owner(container))?;
        let request =
            GetChainEnd { no_relay: route.direct, container, segment: SegmentId::default(), chain: 0 };
        match route.peer.call(&request).await {
            Ok(_) | Err(Error::NotFound(_)) => Ok(()),
            Err(error) => Err(error),
        }
    }
}
