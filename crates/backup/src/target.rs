//! Where backups are kept. Every call is repeated until it succeeds, is refused, or has used up the caller's patience.

use std::sync::Arc;
use std::time::Duration;

use anabranch_host::backup::{open_file, seal_file};
use anabranch_model::{Checksum, Error, Result};
use anabranch_platform::{Backoff, Env};
use anabranch_storage::{Listing, LongTerm, get_whole};
use bytes::Bytes;
use parking_lot::Mutex;

use crate::contents::{Contents, FOLDER};
use crate::folder::Folder;
use crate::tuning::{CALL_TIMEOUT, DELETIONS_PER_CALL, LONGEST_RETRY_PAUSE};

#[derive(Clone)]
pub struct Target {
    pub(crate) env: Env,
    storage: Arc<dyn LongTerm>,
    patience: Option<Duration>,
    pub(crate) folder: Option<Arc<Folder>>,
    /// The names that have been put, if those are noted.
    written: Option<Arc<Mutex<Vec<String>>>>,
}

impl Target {
    /// With no `patience`, calls are repeated for ever.
    pub fn new(env: &Env, storage: Arc<dyn LongTerm>, patience: Option<Duration>) -> Self {
        Self { env: env.clone(), storage, patience, folder: None, written: None }
    }

    pub fn in_folder(self, folder: Folder) -> Self {
        Self { folder: Some(folder.into()), ..self }
    }

    pub(crate) fn noting_writes(&self) -> Self {
        Self { written: Some(Arc::default()), ..self.clone() }
    }

    pub(crate) fn take_written(&self) -> Vec<String> {
        self.written.as_ref().map(|it| std::mem::take(&mut *it.lock())).unwrap_or_default()
    }

    fn note_written(&self, name: &str) {
        self.written.iter().for_each(|it| it.lock().push(name.into()));
    }

    pub async fn contents(&self) -> Result<Contents> {
        Ok(Contents::of(self.list(FOLDER).await?.keys()))
    }

    pub(crate) async fn list(&self, prefix: &str) -> Result<Listing> {
        self.retry(|| self.storage.list(prefix)).await
    }

    pub(crate) async fn get(&self, name: &str) -> Result<Bytes> {
        self.retry(|| get_whole(&*self.storage, name)).await
    }

    pub(crate) async fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.retry(|| self.storage.put(name, vec![bytes.clone()])).await.map(|()| self.note_written(name))
    }

    pub(crate) async fn put_blocks(
        &self,
        name: &str,
        blocks: &[Bytes],
        checksums: &[Checksum],
    ) -> Result<()> {
        self.retry(|| self.storage.put_with_checksums(name, blocks.to_vec(), checksums))
            .await
            .map(|()| self.note_written(name))
    }

    /// A listing also names what is half-written, but this finds only what is whole.
    pub(crate) async fn has(&self, name: &str) -> Result<bool> {
        match self.retry(|| self.storage.require(name)).await {
            Err(Error::NotFound(_)) => Ok(false),
            found => found.map(|()| true),
        }
    }

    /// With a checksum.
    pub(crate) async fn write_file(&self, name: &str, contents: Vec<u8>) -> Result<()> {
        self.put(name, seal_file(name, contents)).await
    }

    pub(crate) async fn read_file(&self, name: &str) -> Result<Bytes> {
        open_file(name, &self.get(name).await?)
    }

    pub(crate) async fn delete(&self, names: &[String]) -> Result<()> {
        for batch in names.chunks(DELETIONS_PER_CALL) {
            self.retry(|| async { self.storage.delete_all(batch).await.into_iter().collect::<Result<()>>() })
                .await?;
        }
        Ok(())
    }

    async fn retry<T, F: Future<Output = Result<T>>>(&self, call: impl Fn() -> F) -> Result<T> {
        let (started, mut timeout) = (self.env.now(), CALL_TIMEOUT);
        let mut backoff = Backoff::new(LONGEST_RETRY_PAUSE / 100, LONGEST_RETRY_PAUSE);
        loop {
            let error = match self.env.timeout(timeout, call()).await {
                Some(Err(error)) if !error.is_refusal() => error,
                Some(outcome) => return outcome,
                None => {
                    timeout = timeout.saturating_mul(2);
                    Error::Unavailable("the backups' storage does not answer".into())
                }
            };
            if self.patience.is_some_and(|it| self.env.now() >= started + it) {
                return Err(error);
            }
            tracing::warn!(%error, "a call to the backups' storage has failed, and will be made again");
            backoff.wait(&self.env).await;
        }
    }
}
