//! Keeps a damaged put that arrives late from replacing an object that counts.
//!
//! A put whose outcome is unknown may still arrive, after its repeat has been verified and the log has been truncated.
//! That is harmless if the store refuses a body that does not match its signed SHA-256. So bytes are sent straight to an
//! object's key only if the store has lately refused a *probe*: a tiny put that is damaged on purpose.
//!
//! Otherwise they are *staged*: sent once to a random key, verified there, and copied within the store. A copy has no
//! body that could be damaged on its way. If it arrives late, its source is the verified bytes, or is gone.

use std::time::{Duration, Instant};

use anabranch_platform::{Backoff, Env};
use futures::TryStreamExt;
use object_store::aws::AmazonS3;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutOptions, PutPayload, PutResult, Result};
use parking_lot::Mutex;

use super::connector::DamageOnPurpose;
use super::errors::{Meaning, is_wrong_digest, meaning, reason};
use super::region::RegionalClient;
use super::upload::{holds, send};
use super::{FIRST_RETRY_PAUSE, LONGEST_RETRY_PAUSE, RETRY_FOR};

/// No object's name begins with a dot.
pub const FOLDER: &str = ".staged";
/// The store behind an address can be replaced or reconfigured. One small request a minute costs next to nothing.
const REFUSAL_COUNTS_FOR: Duration = Duration::from_secs(60);
/// A staged object is needed for a few requests. Removing one too soon only fails its put.
const ABANDONED_AFTER: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy)]
enum DigestCheck {
    Unknown,
    Seen(Instant),
    /// This is for good, since only some of the servers behind a load balancer may be like that.
    Lacking,
}

pub struct Staging {
    env: Env,
    /// It never repeats a request, so each staged key is sent one body at most.
    single_try_client: RegionalClient,
    folder: Path,
    digest_check: Mutex<DigestCheck>,
    next_sweep: Mutex<Instant>,
}

impl Staging {
    pub fn new(env: &Env, single_try_client: RegionalClient, prefix: &Path) -> Self {
        Self {
            env: env.clone(),
            single_try_client,
            folder: prefix.clone().join(FOLDER),
            digest_check: Mutex::new(DigestCheck::Unknown),
            next_sweep: Mutex::new(env.now()),
        }
    }

    pub async fn is_needed(&self) -> bool {
        match *self.digest_check.lock() {
            DigestCheck::Lacking => return true,
            DigestCheck::Seen(at) if self.env.now() < at + REFUSAL_COUNTS_FOR => return false,
            DigestCheck::Seen(_) | DigestCheck::Unknown => {}
        }
        let probed = self.probe().await;
        let mut known = self.digest_check.lock();
        if !matches!(*known, DigestCheck::Lacking) {
            *known = probed;
        }
        !matches!(*known, DigestCheck::Seen(_))
    }

    async fn probe(&self) -> DigestCheck {
        let (key, mut options) = (self.new_key(), PutOptions::default());
        options.extensions.insert(DamageOnPurpose("damaged".into()));
        match self.single_try_client.get().put_opts(&key, "correct".into(), options).await {
            Err(error) if is_wrong_digest(&error) => DigestCheck::Seen(self.env.now()),
            Err(_) => DigestCheck::Unknown,
            Ok(_) => {
                tracing::info!(
                    "S3 does not check the digest of a put, so objects are staged and then copied"
                );
                self.single_try_client.get().delete(&key).await.ok();
                DigestCheck::Lacking
            }
        }
    }

    fn new_key(&self) -> Path {
        self.folder.clone().join(format!("{:016x}{:016x}", self.env.random(), self.env.random()))
    }

    /// Gives whether the store has shown that it holds `payload` under `key`.
    pub async fn put(&self, client: &AmazonS3, key: &Path, payload: &PutPayload) -> Result<bool> {
        let (staged, answer) = self.stage(payload).await?;
        let copy = async {
            if !holds(client, &staged, answer, payload).await? {
                return Ok(false);
            }
            client.copy(&staged, key).await?;
            let ObjectMeta { e_tag, version, .. } = client.head(key).await?;
            holds(client, key, PutResult { e_tag, version, extensions: Default::default() }, payload).await
        };
        let outcome = copy.await;
        if let Err(error) = self.remove(client, staged).await {
            tracing::warn!(error = reason(&error), "cannot remove staged objects yet");
        }
        outcome
    }

    async fn stage(&self, payload: &PutPayload) -> Result<(Path, PutResult)> {
        let (began, mut backoff) = (self.env.now(), Backoff::new(FIRST_RETRY_PAUSE, LONGEST_RETRY_PAUSE));
        let may_retry =
            |error: &_| meaning(error) == Some(Meaning::Transient) && self.env.now() < began + RETRY_FOR;
        loop {
            let key = self.new_key();
            match send(&self.single_try_client.get(), &key, payload).await {
                Err(error) if may_retry(&error) => backoff.wait(&self.env).await,
                outcome => return outcome.map(|answer| (key, answer)),
            }
        }
    }

    /// Now and then it also removes what killed processes and late puts have left, judging its age by the store's clock.
    async fn remove(&self, client: &AmazonS3, staged: Path) -> Result<()> {
        let mut keys = vec![staged];
        if self.take_sweep() {
            let found: Vec<_> = client.list(Some(&self.folder)).try_collect().await?;
            let newest = found.iter().map(|it| it.last_modified).max();
            let is_abandoned = |it: &ObjectMeta| Some(it.last_modified + ABANDONED_AFTER) < newest;
            keys.extend(found.into_iter().filter(is_abandoned).map(|it| it.location));
        }
        for key in keys {
            client.delete(&key).await?;
        }
        Ok(())
    }

    fn take_sweep(&self) -> bool {
        let (mut next_sweep, now) = (self.next_sweep.lock(), self.env.now());
        let is_due = *next_sweep <= now;
        if is_due {
            *next_sweep = now + ABANDONED_AFTER;
        }
        is_due
    }
}

#[cfg(test)]
mod tests;
