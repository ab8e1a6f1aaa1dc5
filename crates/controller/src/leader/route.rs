//! A call that follows its container: it is given up, and made again, as soon as that moves.

use std::time::Duration;

use anabranch_model::{OwnerEpoch, Result};
use anabranch_platform::{Backoff, Env};
use anabranch_wire::rpc::{Call, Peer};
use tokio::sync::watch;

/// The host of a container, if it has one that is up.
pub type Route = Option<(Peer, OwnerEpoch)>;

/// For a call that no host has a right to refuse.
pub async fn insist<C: Call + Sync>(env: &Env, route: watch::Receiver<Route>, request: &C) -> C::Reply {
    loop {
        match deliver(env, route.clone(), request).await {
            Ok(reply) => return reply,
            Err(error) => tracing::error!(%error, "a host refused the controller"),
        }
        env.sleep(Duration::from_secs(1)).await;
    }
}

/// Calls a container, wherever it goes, until it answers or refuses.
async fn deliver<C: Call + Sync>(
    env: &Env,
    mut route: watch::Receiver<Route>,
    request: &C,
) -> Result<C::Reply> {
    let mut backoff = Backoff::default();
    loop {
        let peer = route.borrow_and_update().as_ref().map(|(peer, _)| peer.clone());
        let attempt = async {
            let Some(peer) = peer else { return std::future::pending().await };
            match peer.call(request).await {
                Err(error) if !error.is_refusal() => backoff.wait(env).await,
                settled => return Some(settled),
            }
            None
        };
        tokio::select! {
            biased;
            settled = attempt => if let Some(settled) = settled { return settled },
            Ok(()) = route.changed() => env.count("call_followed_container"),
        }
    }
}
