//! Requests to S3, or to a store that speaks its protocol.
//!
//! A put succeeds only once the store has shown that it holds the very bytes that were sent ([`digests`]). An object is
//! called missing only if the store has said just that ([`errors`]). An object goes in one request, so no unfinished
//! multipart upload is ever left behind. A damaged put that arrives late replaces no object ([`staging`]).

mod bucket;
mod connector;
mod digests;
mod errors;
#[cfg(test)]
mod fake;
mod lookups;
mod put_timeouts;
mod region;
mod staging;
#[cfg(test)]
mod tests;
mod upload;
mod volume;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use anabranch_model::{Error, Result};
use anabranch_platform::Env;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{
    BackoffConfig, ClientConfigKey, ObjectMeta, ObjectStore, ObjectStoreExt, PutPayload, RetryConfig,
};

use crate::long_term::{interrupted, missing, unavailable};
pub(crate) use bucket::Bucket;
use connector::Connector;
use errors::{Meaning, meaning, reason};
use lookups::Lookups;
use put_timeouts::PutTimeouts;
use region::{NamedRegion, RegionalClient};
use staging::Staging;

/// A request that fails in passing is repeated for this long. Every caller then tries again at its own pace, and
/// meanwhile reports the reason, which would stay hidden for as long as the request went on.
const RETRY_FOR: Duration = Duration::from_secs(3);
const FIRST_RETRY_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_RETRY_PAUSE: Duration = Duration::from_secs(1);

pub(crate) struct S3 {
    env: Env,
    client: RegionalClient,
    /// For whole objects. It lacks the fixed limit that other requests have on their time.
    upload_client: RegionalClient,
    put_timeouts: PutTimeouts,
    staging: Staging,
    prefix: Path,
    /// A directory bucket, which lists only whole folders.
    lists_only_folders: bool,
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
        let backoff = BackoffConfig {
            init_backoff: FIRST_RETRY_PAUSE,
            max_backoff: LONGEST_RETRY_PAUSE,
            ..BackoffConfig::default()
        };
        let retry = RetryConfig { backoff, retry_timeout: RETRY_FOR, ..RetryConfig::default() };
        let region = NamedRegion::default();
        let settings = settings
            .with_retry(retry)
            .with_http_connector(Connector(region.clone(), Lookups::new(env).into()));
        let longest = format!("{}s", put_timeouts::LONGEST.as_secs());
        let for_uploads =
            settings.clone().with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), longest);
        let for_single_tries =
            for_uploads.clone().with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        let (prefix, bucket) = (Path::from(prefix), settings.get_config_value(&AmazonS3ConfigKey::Bucket));
        Ok(Self {
            lists_only_folders: bucket.is_some_and(|name| name.ends_with("--x-s3")),
            env: env.clone(),
            client: RegionalClient::new(settings, &region)?,
            upload_client: RegionalClient::new(for_uploads, &region)?,
            put_timeouts: PutTimeouts::new(env),
            staging: Staging::new(env, RegionalClient::new(for_single_tries, &region)?, &prefix),
            prefix,
        })
    }

    fn key(&self, name: &str) -> Path {
        self.prefix.parts().chain(Path::from(name).parts()).collect()
    }

    pub async fn put(&self, name: &str, payload: PutPayload) -> Result<()> {
        let put = async {
            match self.upload(&self.key(name), &payload).await {
                Ok(true) => Ok(()),
                Ok(false) => Err(interrupted(format!("S3 holds other bytes than were sent for {name}"))),
                Err(error) => Err(interrupted(reason(&error))),
            }
        };
        self.put_timeouts.limit(name, payload.content_length(), put).await
    }

    /// Gives whether the store has shown that it holds `payload` under `key`.
    async fn upload(&self, key: &Path, payload: &PutPayload) -> object_store::Result<bool> {
        if self.staging.is_needed().await {
            return self.staging.put(&self.upload_client.get(), key, payload).await;
        }
        let answer = upload::send(&self.upload_client.get(), key, payload).await?;
        upload::holds(&self.upload_client.get(), key, answer, payload).await
    }

    pub async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        if range.is_empty() {
            return self.head(name).await.map(|_| Bytes::new());
        }
        let error = match self.client.get().get_range(&self.key(name), range.clone()).await {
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
        match self.client.get().head(&key).await {
            Ok(object) => return Ok(object),
            Err(error) if meaning(&error) == Some(Meaning::Transient) => {
                return Err(unavailable(reason(&error)));
            }
            Err(_) => {}
        }
        let mut page_token = None;
        loop {
            let (objects, next) = self.page(key.as_ref(), page_token).await?;
            if let Some(object) = objects.into_iter().find(|it| it.location == key) {
                return Ok(object);
            }
            page_token = Some(next.ok_or_else(|| missing(name))?);
        }
    }

    /// Some of the keys that begin with `start`, and the token for the next page.
    async fn page(
        &self,
        start: &str,
        page_token: Option<String>,
    ) -> Result<(Vec<ObjectMeta>, Option<String>)> {
        let options = PaginatedListOptions { page_token, ..PaginatedListOptions::default() };
        let page = self.client.get().list_paginated(Some(start), options).await;
        let page = page.map_err(|error| unavailable(reason(&error)))?;
        Ok((page.result.objects, page.page_token.filter(|it| !it.is_empty())))
    }

    pub async fn list(&self, prefix: &str) -> Result<Vec<(String, u64)>> {
        let (mut files, mut next) = self.list_page(prefix, None).await?;
        while next.is_some() {
            let (more, token) = self.list_page(prefix, next).await?;
            files.extend(more);
            next = token;
        }
        Ok(files)
    }

    pub async fn list_page(
        &self,
        prefix: &str,
        token: Option<String>,
    ) -> Result<(Vec<(String, u64)>, Option<String>)> {
        let mut start = String::from(self.key(prefix));
        if !start.is_empty() && (prefix.is_empty() || prefix.ends_with('/')) {
            start.push('/');
        }
        if self.lists_only_folders {
            start.truncate(start.rfind('/').map_or(0, |at| at + 1));
        }
        let (objects, next) = self.page(&start, token).await?;
        let named = |object: ObjectMeta| {
            Some((Path::from_iter(object.location.prefix_match(&self.prefix)?).into(), object.size))
        };
        let staged = self.key(staging::FOLDER);
        let files = objects.into_iter().filter(|it| !it.location.prefix_matches(&staged)).filter_map(named);
        Ok((files.collect(), next))
    }

    /// One request takes a thousand names. Tells whether the store has confirmed every one.
    pub async fn delete_together(&self, names: &[String]) -> bool {
        let keys = BTreeSet::from_iter(names.iter().map(|name| self.key(name)));
        let deleted = self.client.get().delete_stream(futures::stream::iter(keys.clone()).map(Ok).boxed());
        deleted.try_collect::<BTreeSet<_>>().await.is_ok_and(|deleted| deleted == keys)
    }

    pub async fn delete(&self, name: &str) -> Result<()> {
        match self.client.get().delete(&self.key(name)).await {
            Err(error) if meaning(&error) != Some(Meaning::Missing) => Err(interrupted(reason(&error))),
            _ => Ok(()),
        }
    }
}
