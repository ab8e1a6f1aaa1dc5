//! Unlocks names that a restore has locked. A container does not know which names it is the primary of, so each is told.

use anabranch_model::Result;
use anabranch_wire::calls::events::{UnlockWriters, WriterNames};
use futures::future::try_join_all;

use super::SegmentMapCache;
use super::registration::{Place, all_places};
use crate::transport::{Need, Wait, retry};

/// For one name, tells whether it is in use.
pub async fn unlock(map_cache: &SegmentMapCache, names: WriterNames) -> Result<bool> {
    let hosts = &map_cache.hosts;
    let unlock_at = |(container, segment): Place| {
        retry(hosts.retries(Some(container)), hosts.settings.call_deadline, move || async move {
            let route = hosts.route(Need::Relay(container))?;
            let request = UnlockWriters { no_relay: route.direct, container, segment, names };
            hosts.await_reply(&route, Wait::Suspicious, route.peer.call(&request)).await
        })
    };
    let mut places = all_places(map_cache).await?.into_iter();
    // The first shows a refusal that all would give. After it, the request has had some effect.
    let Some(first) = places.next() else { return Ok(false) };
    let is_in_first = unlock_at(first).await?;
    let others = try_join_all(places.map(unlock_at)).await.map_err(|error| error.in_doubt())?;
    Ok(is_in_first || others.contains(&true))
}
