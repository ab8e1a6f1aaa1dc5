//! Sends an object's bytes to one key, and finds out whether the store holds those very bytes.

use bytes::Bytes;
use futures::future::maybe_done;
use futures::{FutureExt, TryStreamExt};
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutPayload, PutResult, Result};
use tokio::task::spawn_blocking;

use super::digests;

/// The request's signature covers a SHA-256 of the payload. That is worked out when the request is first polled,
/// which must not hold up the host's own thread.
pub async fn send(client: &AmazonS3, key: &Path, payload: &PutPayload) -> Result<PutResult> {
    let (client, key, payload) = (client.clone(), key.clone(), payload.clone());
    let mut request = Box::pin(maybe_done(async move { client.put(&key, payload).await }));
    let begin = move || {
        request.as_mut().now_or_never();
        request
    };
    let mut request = spawn_blocking(begin).await?;
    request.as_mut().await;
    request.as_mut().take_output().expect("the request has ended")
}

/// Reads the object back, unless the store's `answer` is proof enough.
pub async fn holds(client: &AmazonS3, key: &Path, answer: PutResult, payload: &PutPayload) -> Result<bool> {
    let sent = payload.clone();
    if spawn_blocking(move || digests::prove(&answer, &sent)).await? {
        return Ok(true);
    }
    let stored: Vec<_> = client.get(key).await?.into_stream().try_collect().await?;
    let sent = payload.clone();
    Ok(spawn_blocking(move || Bytes::from(sent) == stored.concat()).await?)
}
