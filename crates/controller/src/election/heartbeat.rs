//! A leader's word, through the registry, that it serves. It is for a rival that reaches neither it nor its hosts.
//!
//! The two would otherwise take turns to lead, even if only one had hosts that could serve. A heartbeat only ever holds a
//! claim back, and ends when its leader stops serving, so nothing but time is lost if it is wrong.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;

use anabranch_model::OwnerEpoch;
use anabranch_registry::Swap;
use anabranch_registry::records::{ControllerRecord, Heartbeat};
use tokio::sync::watch;

use crate::leader::ControllerContext;

/// In patiences, of which there is one between two beats.
const TIMEOUT_FACTOR: u32 = 2;

/// Beats during each term in which some controller is not following: while its containers are first being placed, and then while all are served.
pub async fn beat(context: ControllerContext, mut term: watch::Receiver<Option<OwnerEpoch>>) -> Infallible {
    let ControllerContext { env, registry, settings, serves_all, .. } = &context;
    let mut revision = None;
    loop {
        let Ok(Some(epoch)) = term.wait_for(Option::is_some).await.map(|it| *it) else {
            return std::future::pending().await;
        };
        let began = env.now();
        // Standbys take a moment to follow a new leader.
        env.sleep(settings.tick).await;
        while *term.borrow() == Some(epoch) {
            let is_serving = serves_all.load(Relaxed) || env.now() - began < settings.takeover_timeout;
            if is_serving && may_have_rival(&context) {
                match registry.swap(Heartbeat::KEY, revision, &Heartbeat { epoch, nonce: env.random() }).await
                {
                    Ok(Swap::Written(written)) => revision = Some(written),
                    Ok(Swap::Conflict(found)) => revision = found.map(|it| it.revision),
                    Err(error) => tracing::warn!(%error, "the registry refused a heartbeat"),
                }
            }
            env.sleep(settings.rpc_timeout).await;
        }
    }
}

fn may_have_rival(ControllerContext { name, registry, standbys, .. }: &ControllerContext) -> bool {
    let (following, controllers) = (standbys.addresses(), registry.follow::<ControllerRecord>());
    controllers.view().values().any(|it| it.name != *name && !following.contains(&it.address))
}

/// Whether the owner of `epoch` is beating. One that never has is not waited for.
pub async fn is_beating(context: &ControllerContext, epoch: OwnerEpoch) -> bool {
    let ControllerContext { env, registry, settings, .. } = context;
    let last_beat = async || {
        let found = registry.get::<Heartbeat>(Heartbeat::KEY).await.ok()??;
        (found.value.epoch == epoch).then_some(found.revision)
    };
    let next_beat = async {
        let first = last_beat().await?;
        while last_beat().await? == first {
            env.sleep(settings.tick).await;
        }
        Some(())
    };
    env.timeout(settings.rpc_timeout * TIMEOUT_FACTOR, next_beat).await.flatten().is_some()
}
