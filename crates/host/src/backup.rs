//! Answers a backup's calls, and gives it the formats in which containers keep their events.

use std::sync::Arc;

use anabranch_model::{Error, LogId, Result};
use anabranch_registry::Tokens;
use anabranch_wire::calls::backup::{Access, BackupCall, CopyEvents, FollowWriters, GetAccess};
use anabranch_wire::rpc::Inbound;

pub use crate::container::backup::copy::{Copied, NewObject, StreamCopy, Wanted};
pub use crate::container::backup::objects::{BackupObject, Uploader, cluster_folder, open_file, seal_file};
pub use crate::container::backup::seed::{ContainerSeed, SeedContext};
use crate::container::backup::{copy_events, follow_writers, seed};
use crate::server::Host;
pub use crate::state::{SavedWriter, visible_stream};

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
        BackupCall::GetControllerSeed(Inbound { responder, .. }) => {
            host.answer(responder, |host| async move {
                let seed = seed::read(&host.context, host.logs.cluster(), LogId::Controller).await?;
                seed.ok_or_else(|| Error::Invalid("this cluster has not been restored".into()))
            })
        }
    }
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
    let (Some(quotas), registry) = (&host.context.quotas, &host.context.registry) else {
        return Ok(Access::Insecure);
    };
    let quotas = quotas.borrow().clone();
    let digest = Tokens::follow(&host.env, registry.clone()).digest_with(&quotas);
    if known == Some(digest) {
        return Ok(Access::Unchanged);
    }
    Ok(Access::Records { digest, records: Tokens::export_with_quotas(registry).await? })
}
