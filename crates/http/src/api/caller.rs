//! Who is asking, and about which stream.
//!
//! Each token has a client of its own, so the store checks its rights just as it would without the gateway. Streams
//! and named writers are kept open between appends, since opening one asks the controller. That is only a saving:
//! the least recently used are dropped, and opened again when they are next wanted.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{Client, NamedWriter, Settings, Stream};
use anabranch_model::{
    Error, Sequence, StreamId, StreamName, TokenHash, WriterGeneration, WriterId, WriterName,
};
use axum::extract::{FromRequestParts, Path};
use axum::http::request::Parts;
use lru::LruCache;
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;

use super::Gateway;
use super::admission::Admitted;
use crate::failure::{Answer, Failure};
use crate::json::invalid;

const CALLERS: usize = 64;
const STREAMS_PER_CALLER: usize = 64;
const WRITERS_PER_CALLER: usize = 1024;
const WRITE_BUFFER_BYTES: u32 = 8 << 20;
/// How long a request waits for a cluster that cannot answer. A failover takes far less.
pub const DEADLINE: Duration = Duration::from_secs(15);

struct Recent<K, V>(Mutex<LruCache<K, V, FxBuildHasher>>);

impl<K: Eq + std::hash::Hash, V> Recent<K, V> {
    fn new(capacity: usize) -> Self {
        let capacity = NonZeroUsize::new(capacity).expect("a cache has room");
        Self(Mutex::new(LruCache::with_hasher(capacity, FxBuildHasher)))
    }
}

pub struct Callers(Recent<Option<TokenHash>, Caller>);

impl Default for Callers {
    fn default() -> Self {
        Self(Recent::new(CALLERS))
    }
}

#[derive(Clone)]
pub struct Caller {
    pub client: Client,
    streams: Arc<Recent<StreamName, Stream>>,
    /// Those that are idle, each with the last number that it wrote.
    writers: Arc<Recent<(StreamId, WriterId), (NamedWriter, Sequence)>>,
}

impl FromRequestParts<Arc<Gateway>> for Caller {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Answer<Self> {
        let (Callers(Recent(callers)), bearer) = (&gateway.callers, Admitted::of(parts).bearer());
        let token = bearer.map(|bearer| bearer.token.hash());
        if let Some(caller) = callers.lock().get(&token) {
            return Ok(caller.clone());
        }
        let unknown = || Error::Unavailable("the host has not reached the registry yet".into());
        let cluster = gateway.env.timeout(DEADLINE, gateway.cluster.clone()).await.ok_or_else(unknown)??;
        let settings = Settings {
            cluster: Some(cluster),
            write_buffer_bytes: WRITE_BUFFER_BYTES,
            write_deadline: Some(DEADLINE),
            call_deadline: Some(DEADLINE),
            credentials: bearer.map(|bearer| bearer.credentials.clone()),
            ..Settings::default()
        };
        assert_eq!(
            settings.credentials.is_some(),
            gateway.env.is_shielded(),
            "no one gets the node's own rights"
        );
        let client =
            Client::connect_with(&gateway.env, std::slice::from_ref(&gateway.host), settings).await?;
        let caller = || Self {
            client,
            streams: Arc::new(Recent::new(STREAMS_PER_CALLER)),
            writers: Arc::new(Recent::new(WRITERS_PER_CALLER)),
        };
        Ok(callers.lock().get_or_insert(token, caller).clone())
    }
}

/// The caller, and the stream that the path names.
pub struct Target {
    pub caller: Caller,
    name: StreamName,
}

impl FromRequestParts<Arc<Gateway>> for Target {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Answer<Self> {
        let caller = Caller::from_request_parts(parts, gateway).await?;
        let path = Path::<String>::from_request_parts(parts, gateway).await;
        Ok(Self { caller, name: path.map_err(|error| invalid(error.body_text()))?.parse()? })
    }
}

impl Target {
    /// The stream that has the name now. Only a refusal makes it forget the last, so appends need no controller.
    pub async fn open(&self) -> Answer<Stream> {
        let opened = self.caller.client.stream(self.name.as_str()).await.map_err(Failure::from);
        if opened.as_ref().is_err_and(Failure::is_refusal) {
            self.caller.streams.0.lock().pop(&self.name);
        }
        let stream = opened?;
        self.caller.streams.0.lock().put(self.name.clone(), stream.clone());
        Ok(stream)
    }

    /// The stream that had the name when it was last opened. It may have been deleted since.
    pub fn remembered(&self) -> Option<Stream> {
        self.caller.streams.0.lock().get(&self.name).cloned()
    }

    /// A writer that can go on from `first`. A replay gets a new life of it, which skips what is stored.
    pub async fn take_writer(
        &self,
        stream: &Stream,
        name: &str,
        generation: WriterGeneration,
        first: Sequence,
    ) -> Answer<NamedWriter> {
        let id = WriterId::Named(WriterName::of(name), generation);
        let idle = self.caller.writers.0.lock().pop(&(stream.id(), id));
        match idle {
            Some((writer, last)) if last < first => Ok(writer),
            _ => stream.resume_writer(name, generation).await.map_err(Failure::harmless),
        }
    }

    pub fn keep_writer(&self, stream: &Stream, name: &str, writer: NamedWriter, last: Sequence) {
        let id = WriterId::Named(WriterName::of(name), writer.generation());
        self.caller.writers.0.lock().put((stream.id(), id), (writer, last));
    }
}
