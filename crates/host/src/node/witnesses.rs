//! Makes a revocation outlast a registry that goes back.
//!
//! Once every node has restarted, only the registry has it, and that can lose its last second or two unnoticed. So it is
//! confirmed only once a quorum of log servers would refuse a registry from before it.

use std::collections::BTreeSet;
use std::time::Duration;

use anabranch_model::{Error, Result};
use anabranch_platform::{Backoff, Env};
use anabranch_registry::records::{LEAST_QUORUM, LogServerRecord};
use anabranch_registry::{Marks, Registry};
use anabranch_wire::rpc::{OwnRegistration, PeerSettings, Peers};
use futures::{StreamExt, stream};

/// Each server that is asked writes to the registry, so a large cluster's are not all asked at once.
const ASKED_AT_ONCE: usize = 2 * LEAST_QUORUM;
/// A server that has just got the registry back is no witness for two seconds.
const TIMEOUT: Duration = Duration::from_secs(5);

/// Returns once all that the registry now has is witnessed.
pub(super) async fn await_witnesses(
    env: &Env,
    registry: &Registry,
    settings: PeerSettings,
    own: &OwnRegistration,
) -> Result<()> {
    let ask = async {
        let (marks, servers) =
            futures::try_join!(Marks::read(registry), registry.list_patiently::<LogServerRecord>())?;
        let (peers, mut servers) = (Peers::of_node(env, settings, own), servers.entries);
        let (mut witnesses, mut backoff) = (BTreeSet::new(), Backoff::default());
        servers.sort_by_cached_key(|_| env.random());
        loop {
            let mut asks = Vec::new();
            for (name, server) in servers.iter().filter(|(name, _)| !witnesses.contains(name)) {
                let is_witness = marks.are_passed_by(env, &peers, &server.value);
                asks.push(async move { is_witness.await.then_some(name) });
            }
            let mut answers = stream::iter(asks).buffer_unordered(ASKED_AT_ONCE);
            while let Some(witness) = answers.next().await {
                witnesses.extend(witness);
                if witnesses.len() >= LEAST_QUORUM.min(servers.len()) {
                    return Ok(());
                }
            }
            backoff.wait(env).await;
        }
    };
    env.timeout(TIMEOUT, ask).await.unwrap_or_else(|| {
        Err(Error::Interrupted(
            "the token is revoked, but too few log servers have witnessed that; repeat this".into(),
        ))
    })
}
