//! Pushes a segment's events to a reader, as they become durable and as fast as it takes them.

use std::sync::Arc;

use anabranch_model::Result;
use anabranch_wire::calls::events::Subscribe;
use anabranch_wire::rpc::Responder;
use futures::FutureExt;

use crate::service::{Authorized, Read, Reader, Service};

pub(super) async fn subscribe(
    service: Arc<Service>,
    read: Authorized<Read>,
    responder: Responder<Subscribe>,
) {
    let serve = async {
        let mut reader = service.read(read).await?;
        let moved = reader.moved();
        tokio::select! {
            biased;
            ended = push_all(&mut reader, &responder) => ended,
            error = moved => Err(error),
        }
    };
    let ended = tokio::select! {
        biased;
        ended = serve => ended,
        () = responder.left() => Ok(()),
    };
    match ended {
        Ok(()) => responder.end(),
        Err(error) => responder.fail(&error),
    }
}

async fn push_all(reader: &mut Reader<'_>, responder: &Responder<Subscribe>) -> Result<()> {
    let mut is_ready = false;
    while is_ready || responder.ready().await {
        let Some((delivery, parts)) = reader.next(|| responder.credit_bytes()).await? else { break };
        responder.push(&delivery, &parts)?;
        // Each part keeps a whole buffer of the log in memory, and the client chooses how long to linger.
        drop(parts);
        if reader.is_finished() {
            break;
        }
        reader.linger().await;
        is_ready = reader.reads_ahead_if(|| responder.ready().now_or_never() == Some(true));
    }
    Ok(())
}
