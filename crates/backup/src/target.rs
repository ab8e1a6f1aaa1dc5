//! Where backups are kept. Every call is repeated until it succeeds, is refused, or has used up the caller's patience.
//!
//! No work that grows with the data has a limit as a whole: a listing goes by pages, and a read by parts.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anabranch_host::backup::{open_file, seal_file};
use anabranch_model::{Checksum, Error, Result};
use anabranch_platform::{Backoff, Env};
use anabranch_storage::{Listing, LongTerm};
use bytes::Bytes;
use parking_lot::Mutex;

use crate::contents::{Contents, FOLDER};
use crate::folder::Folder;
use crate::link::{Link, Upload};
use crate::tuning::{CALL_TIMEOUT, DELETIONS_PER_CALL, LONGEST_RETRY_PAUSE, PROMPT_CALL, SLOW_TRIES};

#[derive(Clone)]
pub struct Target {
    pub(crate) env: Env,
    storage: Arc<dyn LongTerm>,
    patience: Option<Duration>,
    link: Arc<Link>,
    pub(crate) folder: Option<Arc<Folder>>,
    /// The names that have been put, if those are noted.
    written: Option<Arc<Mutex<Vec<String>>>>,
}

impl Target {
    /// With no `patience`, calls are repeated for ever.
    pub fn new(env: &Env, storage: Arc<dyn LongTerm>, patience: Option<Duration>) -> Self {
        Self { env: env.clone(), storage, patience, link: Arc::default(), folder: None, written: None }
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
        let (mut all, mut next) = self.retry(|| self.storage.list_page(prefix, None)).await?;
        while let Some(token) = next {
            let page;
            (page, next) = self.retry(|| self.storage.list_page(prefix, Some(&token))).await?;
            all.extend(page);
        }
        Ok(all)
    }

    pub(crate) async fn get(&self, name: &str) -> Result<Bytes> {
        let (mut parts, mut start) = (Vec::new(), 0);
        loop {
            let read = || async move {
                let (began, bytes) = (self.env.now(), self.link.read_part_bytes());
                let part = self.storage.get(name, start..start + bytes as u64).await;
                self.link.note_read(part.as_ref().map_or(0, Bytes::len), self.env.now() - began);
                part.map(|it| (it.len() < bytes, it))
            };
            let (is_last, part) = self.retry(read).await?;
            start += part.len() as u64;
            parts.push(part);
            if is_last {
                return Ok(if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() });
            }
        }
    }

    pub(crate) async fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.retry_sending(Some(bytes.len()), || self.storage.put(name, vec![bytes.clone()]))
            .await
            .map(|()| self.note_written(name))
    }

    pub(crate) async fn put_blocks(
        &self,
        name: &str,
        blocks: &[Bytes],
        checksums: &[Checksum],
    ) -> Result<()> {
        let bytes = blocks.iter().map(Bytes::len).sum();
        self.retry_sending(Some(bytes), || self.storage.put_with_checksums(name, blocks.to_vec(), checksums))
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

    /// For what may as well stay, as it must where deletions are denied.
    pub(crate) async fn try_to_delete(&self, names: &[String]) -> Result<()> {
        Self { patience: Some(Duration::ZERO), ..self.clone() }.delete(names).await
    }

    async fn retry<T, F: Future<Output = Result<T>>>(&self, call: impl Fn() -> F) -> Result<T> {
        self.retry_sending(None, call).await
    }

    async fn retry_sending<T, F: Future<Output = Result<T>>>(
        &self,
        bytes: Option<usize>,
        call: impl Fn() -> F,
    ) -> Result<T> {
        let (mut first_try, mut timeout, mut slow_tries) = (None, CALL_TIMEOUT, 0);
        let mut backoff = Backoff::new(LONGEST_RETRY_PAUSE / 100, LONGEST_RETRY_PAUSE);
        loop {
            let upload = match bytes {
                Some(bytes) => Some(self.await_turn(bytes).await?),
                None => None,
            };
            timeout = timeout.max(upload.as_ref().map(Upload::least_timeout).unwrap_or_default());
            let began = self.env.now();
            let outcome = self.env.timeout(timeout, call()).await;
            let (took, waited) = (self.env.now() - began, self.env.now() - *first_try.get_or_insert(began));
            if let Some(upload) = upload {
                upload.end(matches!(outcome, Some(Ok(_))), took);
            }
            // Storage that has met a limit of its own doubles that, and must not be cut short.
            timeout = timeout.max(took * if outcome.is_some() { 3 } else { 2 });
            let error = match outcome.unwrap_or_else(|| Err(silence())) {
                Err(error) if !error.is_refusal() => error,
                outcome => return outcome,
            };
            if self.patience.is_some_and(|it| waited >= it) {
                slow_tries += 1;
                if took < PROMPT_CALL || slow_tries > SLOW_TRIES || !self.answers().await {
                    return Err(error);
                }
                first_try = None;
            }
            tracing::warn!(%error, "a call to the backups' storage has failed, and will be made again");
            backoff.wait(&self.env).await;
        }
    }

    /// Waits until the link has room for so many bytes.
    pub(crate) async fn await_turn(&self, bytes: usize) -> Result<Upload<'_>> {
        let mut turn = pin!(self.link.begin_upload(bytes));
        let Some(patience) = self.patience else { return Ok(turn.await) };
        loop {
            match self.env.timeout(patience.max(CALL_TIMEOUT), &mut turn).await {
                Some(upload) => return Ok(upload),
                None if self.answers().await => {}
                None => return Err(silence()),
            }
        }
    }

    /// Tells slow storage from dead storage.
    async fn answers(&self) -> bool {
        matches!(self.env.timeout(PROMPT_CALL, self.storage.list("no-such-folder/")).await, Some(Ok(_)))
    }
}

fn silence() -> Error {
    Error::Unavailable("the backups' storage does not answer".into())
}
