//! Answers a backup's calls, and gives it the formats in which containers keep their events.

use std::sync::Arc;

pub use anabranch_container::backup::seed::{ContainerSeed, SeedContext};
use anabranch_container::backup::{copy_events, follow_writers, seed};
pub use anabranch_container_state::backup::{BackupObject, Uploader, cluster_folder, open_file, seal_file};
pub use anabranch_container_state::backup::{Copied, NewObject, StreamCopy, Wanted};
pub use anabranch_container_state::{SavedWriter, SavedWriters, visible_stream};
use anabranch_model::{Error, LogId, Result};
use anabranch_registry::Tokens;
use anabranch_wire::calls::backup::{
    Access, BackupCall, CopyEvents, FollowWriters, GetAccess, GetControllerSeedPart, GetKnownAccess,
    KnownAccess,
};
use anabranch_wire::rpc::Inbound;
use bytes::Bytes;

use crate::server::Host;

pub(crate) fn take_call(host: &Arc<Host>, call: BackupCall) {
    match call {
        BackupCall::CopyEvents(call) => host.env.spawn(copy(host.clone(), call)).detach(),
        BackupCall::FollowWriters(Inbound { request, responder, .. }) => {
            host.answer(responder, |host| async move {
                match host.container(request.container) {
                    Ok(container) => follow_writers(&container, &request).await,
                    Err(_) => {
                        let owner = host.owner(request.container, request.no_relay)?;
                        owner.call(&FollowWriters { no_relay: true, ..request }).await
                    }
                }
            })
        }
        BackupCall::GetAccess(Inbound { request, responder, .. }) => {
            host.answer(responder, |host| async move { access(&host, request).await })
        }
        BackupCall::GetKnownAccess(Inbound { request, responder, .. }) => {
            responder.finish(known_access(host, request))
        }
        BackupCall::GetControllerSeed(Inbound { responder, .. }) => {
            host.answer(responder, |host| seed_part(host, 0))
        }
        BackupCall::GetControllerSeedPart(Inbound { request, responder, .. }) => {
            host.answer(responder, move |host| seed_part(host, request.0))
        }
    }
}

async fn seed_part(host: Arc<Host>, number: u32) -> Result<Bytes> {
    let seed = seed::read(&host.context, host.logs.cluster(), LogId::Controller).await?;
    let seed = seed.ok_or_else(|| Error::Invalid("this cluster has not been restored".into()))?;
    Ok(seed.slice_ref(seed.chunks(GetControllerSeedPart::BYTES).nth(number as usize).unwrap_or_default()))
}

async fn copy(host: Arc<Host>, Inbound { request, responder, .. }: Inbound<CopyEvents>) {
    let copy = async {
        let Ok(container) = host.container(request.container) else {
            let owner = host.owner(request.container, request.no_relay)?;
            let (events, bytes) = owner.call_with(&CopyEvents { no_relay: true, ..request }, &[]).await?;
            return Ok((events, vec![bytes]));
        };
        tokio::select! {
            biased;
            copied = copy_events(&container, &request) => copied,
            () = container.closed() => Err(Error::NotOwner(container.id)),
        }
    };
    match copy.await {
        Ok((events, parts)) => responder.reply_with(&events, &parts),
        Err(error) => responder.fail(&error),
    }
}

/// The digest is taken first, so the records are no older than it.
async fn access(host: &Host, GetAccess { known }: GetAccess) -> Result<Access> {
    if !host.env.is_secure() {
        return Ok(Access::Insecure);
    }
    let registry = &host.context.registry;
    let digest = Tokens::follow(&host.env, registry.clone()).confirmed_digest().await?;
    if known == Some(digest) {
        return Ok(Access::Unchanged);
    }
    Ok(Access::Records { digest, records: Tokens::export_with_quotas(registry).await? })
}

fn known_access(host: &Host, GetKnownAccess { known }: GetKnownAccess) -> Result<Option<KnownAccess>> {
    if !host.env.is_secure() {
        return Err(Error::Invalid("the cluster has no security, so it has no tokens or quotas".into()));
    }
    Tokens::follow(&host.env, host.context.registry.clone()).known_access(&known)
}
