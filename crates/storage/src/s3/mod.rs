//! Requests to S3, or to a store that speaks its protocol.
//!
//! A put succeeds only once the store has shown that it holds the very bytes that were sent ([`digests`]). An object is
//! called missing only if the store has said just that ([`errors`]). An object goes in one request, so no unfinished
//! multipart upload is ever left behind.

mod bucket;
mod connector;
mod digests;
mod errors;
#[cfg(test)]
mod fake;
mod put_timeouts;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::time::Duration;

use anabranch_model::{Error, Result};
use anabranch_platform::Env;
use bytes::Bytes;
use futures::future::maybe_done;
use futures::{FutureExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{
    BackoffConfig, ClientConfigKey, ObjectMeta, ObjectStore, ObjectStoreExt, PutPayload, PutResult,
    RetryConfig,
};
use tokio::task::spawn_blocking;

use crate::long_term::{interrupted, missing, unavailable};
pub(crate) use bucket::Bucket;
use connector::Connector;
use errors::{Meaning, meaning, reason};
use put_timeouts::PutTimeouts;

/// A request that fails in passing is repeated for this long. Every caller then tries again at its own pace, and
/// meanwhile reports the reason, which would stay hidden for as long as the request went on.
const RETRY_FOR: Duration = Duration::from_secs(3);
const LONGEST_RETRY_PAUSE: Duration = Duration::from_secs(1);

pub(crate) struct S3 {
    client: AmazonS3,
    /// For whole objects. It lacks the fixed limit that other requests have on their time.
    upload_client: AmazonS3,
    put_timeouts: PutTimeouts,
    prefix: Path,
}

impl S3 {
    /// The `settings` name the bucket, the endpoint and the credentials.
    pub fn new(env: &Env, settings: AmazonS3Builder, prefix: &str) -> object_store::Result<Self> {
        // This fails only if there is a provider already.
        #[expect(
            deprecated,
            reason = "it lacks post-quantum key exchange, but it builds in seconds, anywhere"
        )]
        rustls::crypto::ring::default_provider().install_default().ok();
        let backoff = BackoffConfig { max_backoff: LONGEST_RETRY_PAUSE, ..BackoffConfig::default() };
        let retry = RetryConfig { backoff, retry_timeout: RETRY_FOR, ..RetryConfig::default() };
        let settings = settings.with_retry(retry).with_http_connector(Connector);
        let longest = format!("{}s", put_timeouts::LONGEST.as_secs());
        Ok(Self {
            client: settings.clone().build()?,
            upload_client: settings
                .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), longest)
                .build()?,
            put_timeouts: PutTimeouts::new(env),
            prefix: prefix.into(),
        })
    }

    fn key(&self, name: &str) -> Path {
        self.prefix.parts().chain(Path::from(name).parts()).collect()
    }

    pub async fn put(&self, name: &str, payload: PutPayload) -> Result<()> {
        let (key, failed) = (self.key(name), |error| interrupted(reason(&error)));
        let put = async {
            let answer = self.send(&key, &payload).await.map_err(failed)?;
            let sent = payload.clone();
            let is_proved =
                spawn_blocking(move || digests::prove(&answer, &sent)).await.map_err(interrupted)?;
            match is_proved || self.reads_back(&key, &payload).await.map_err(failed)? {
                true => Ok(()),
                false => Err(interrupted(format!("S3 holds other bytes than were sent for {name}"))),
            }
        };
        self.put_timeouts.limit(name, payload.content_length(), put).await
    }

    /// The request's signature covers a SHA-256 of the payload. That is worked out when the request is first polled,
    /// which must not hold up the host's own thread.
    async fn send(&self, key: &Path, payload: &PutPayload) -> object_store::Result<PutResult> {
        let (client, key, payload) = (self.upload_client.clone(), key.clone(), payload.clone());
        let mut request = Box::pin(maybe_done(async move { client.put(&key, payload).await }));
        let begin = move || {
            request.as_mut().now_or_never();
            request
        };
        let mut request = spawn_blocking(begin).await?;
        request.as_mut().await;
        request.as_mut().take_output().expect("the request has ended")
    }

    async fn reads_back(&self, key: &Path, sent: &PutPayload) -> object_store::Result<bool> {
        let stored: Vec<_> = self.upload_client.get(key).await?.into_stream().try_collect().await?;
        let sent = sent.clone();
        Ok(spawn_blocking(move || Bytes::from(sent) == stored.concat()).await?)
    }

    pub async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        if range.is_empty() {
            return self.head(name).await.map(|_| Bytes::new());
        }
        let error = match self.client.get_range(&self.key(name), range.clone()).await {
            Ok(bytes) => return Ok(bytes),
            Err(error) => error,
        };
        match meaning(&error) {
            Some(Meaning::Missing) => Err(missing(name)),
            Some(Meaning::Archived) => Err(Error::Unreadable(format!(
                "the long-term object {name} is archived ({}); restore the object",
                reason(&error)
            ))),
            // Stores differ in how they refuse a range that begins past the end, and a proxy may drop the error's code.
            Some(Meaning::PastTheEnd) | None => match self.head(name).await {
                Ok(object) if range.start >= object.size => Ok(Bytes::new()),
                Err(missing @ Error::NotFound(_)) => Err(missing),
                _ => Err(unavailable(reason(&error))),
            },
            Some(Meaning::Transient | Meaning::Final) => Err(unavailable(reason(&error))),
        }
    }

    /// Works for an archived object too. The answer to a failed HEAD has no code, so it cannot tell a missing object
    /// from a missing bucket, or say why access is denied. A listing can, and needs no right to the object itself.
    pub async fn head(&self, name: &str) -> Result<ObjectMeta> {
        let key = self.key(name);
        match self.client.head(&key).await {
            Ok(object) => return Ok(object),
            Err(error) if meaning(&error) == Some(Meaning::Transient) => {
                return Err(unavailable(reason(&error)));
            }
            Err(_) => {}
        }
        let mut page_token = None;
        loop {
            let options = PaginatedListOptions { page_token, ..PaginatedListOptions::default() };
            let page = self.client.list_paginated(Some(key.as_ref()), options).await;
            let page = page.map_err(|error| unavailable(reason(&error)))?;
            if let Some(object) = page.result.objects.into_iter().find(|it| it.location == key) {
                return Ok(object);
            }
            page_token = Some(page.page_token.filter(|it| !it.is_empty()).ok_or_else(|| missing(name))?);
        }
    }

    pub async fn list(&self, folder: &str) -> Result<Vec<(String, u64)>> {
        let objects: Vec<_> = (self.client.list(Some(&self.key(folder))).try_collect().await)
            .map_err(|error| unavailable(reason(&error)))?;
        let named = |object: ObjectMeta| {
            Some((Path::from_iter(object.location.prefix_match(&self.prefix)?).into(), object.size))
        };
        Ok(objects.into_iter().filter_map(named).collect())
    }

    pub async fn delete(&self, name: &str) -> Result<()> {
        match self.client.delete(&self.key(name)).await {
            Err(error) if meaning(&error) != Some(Meaning::Missing) => Err(interrupted(reason(&error))),
            _ => Ok(()),
        }
    }
}
