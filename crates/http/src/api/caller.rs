//! Who is asking, and about which stream.
//!
//! Each token has a client of its own, so the store checks its rights just as it would without the gateway. Streams
//! and named writers are kept open between appends, since opening one asks the controller. That is only a saving:
//! the least recently used are dropped, and opened again when they are next wanted.

use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{Client, NamedWriter, Settings, Stream};
use anabranch_model::{
    Error, GenerationInStream, Result, Right, Sequence, StreamId, StreamName, TokenHash, WriterName,
};
use anabranch_platform::Env;
use axum::extract::{FromRequestParts, Path};
use axum::http::request::Parts;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::Gateway;
use super::recent::Recent;
use super::source::LastCut;
use crate::admission::Admitted;
use crate::failure::{Answer, Failure};
use crate::json::invalid;

const CALLERS: usize = 64;
const STREAMS_PER_CALLER: usize = 64;
const WRITERS_PER_CALLER: usize = 1024;
/// An idle writer keeps its stream's map, and a mark for each segment. So it counts once for each so many.
const SEGMENTS_PER_WRITER: usize = 128;
/// It counts once more for each so much that it keeps of its name's used numbers.
const USED_NUMBERS_BYTES_PER_WRITER: usize = 8 << 10;
/// A listing or a description can take megabytes, which are counted only once they have been made into an answer.
const LISTINGS_PER_CALLER: usize = 2;
const WRITE_BUFFER_BYTES: u32 = 8 << 20;
/// How long a request waits for a cluster that cannot answer. A failover takes far less.
pub const DEADLINE: Duration = Duration::from_secs(15);

pub struct Callers(Mutex<Recent<Option<TokenHash>, Caller>>);

impl Default for Callers {
    fn default() -> Self {
        Self(Mutex::new(Recent::new(CALLERS)))
    }
}

#[derive(Clone)]
pub struct Caller {
    pub client: Client,
    env: Env,
    streams: Arc<Mutex<Recent<StreamName, (Stream, LastCut)>>>,
    writers: Arc<Mutex<IdleWriters>>,
    listings: Arc<Semaphore>,
}

/// Each with the last number that it wrote.
type IdleWriters = Recent<(StreamId, (WriterName, GenerationInStream)), (NamedWriter, Sequence)>;

impl Caller {
    /// Asks for something whose reply may be very large, when few others of this caller's are on their way.
    pub async fn list<T>(&self, ask: impl Future<Output = Result<T>>) -> Result<T> {
        let busy = || Error::Unavailable("this token's earlier listings have not been answered yet".into());
        let _turn = self.env.timeout(DEADLINE, self.listings.acquire()).await.ok_or_else(busy)?;
        ask.await
    }
}

impl FromRequestParts<Arc<Gateway>> for Caller {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Answer<Self> {
        let (Callers(callers), bearer) = (&gateway.callers, Admitted::of(parts).bearer());
        let token = bearer.map(|bearer| bearer.token.hash());
        if let Some(caller) = callers.lock().get(&token) {
            return Ok(caller.clone());
        }
        let unknown =
            || Error::Unavailable("the host waits for the registry, or for `anabranch init`".into());
        let cluster = gateway.env.timeout(DEADLINE, gateway.cluster.clone()).await.ok_or_else(unknown)?;
        // The request is not at fault, and another host or this one's next start may serve it.
        let cluster =
            cluster.map_err(|error| Error::Unavailable(format!("this host cannot serve: {error}")))?;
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
            gateway.env.is_secure(),
            "no one gets the node's own rights"
        );
        let client =
            Client::connect_with(&gateway.env, std::slice::from_ref(&gateway.host), settings).await?;
        let mut callers = callers.lock();
        let caller = callers.pop(&token).unwrap_or_else(|| Self {
            client,
            env: gateway.env.clone(),
            streams: Arc::new(Mutex::new(Recent::new(STREAMS_PER_CALLER))),
            writers: Arc::new(Mutex::new(Recent::new(WRITERS_PER_CALLER))),
            listings: Arc::new(Semaphore::new(LISTINGS_PER_CALLER)),
        });
        callers.put(token, caller.clone(), 1);
        Ok(caller)
    }
}

/// The caller, and the stream that the path names.
pub struct Target {
    pub caller: Caller,
    pub admitted: Admitted,
    name: StreamName,
}

impl FromRequestParts<Arc<Gateway>> for Target {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Answer<Self> {
        let caller = Caller::from_request_parts(parts, gateway).await?;
        Ok(Self { caller, name: name_in_path(parts).await?, admitted: Admitted::of(parts).clone() })
    }
}

pub async fn name_in_path<N: FromStr<Err = Error>>(parts: &mut Parts) -> Result<N> {
    let path = Path::<String>::from_request_parts(parts, &()).await;
    path.map_err(|error| invalid(error.body_text()))?.parse()
}

impl Target {
    pub fn require(&self, right: Right) -> Result<()> {
        self.admitted.require(right, &self.name)
    }

    /// The stream that has the name now. Only a refusal makes it forget the last, so appends need no controller.
    pub async fn open(&self) -> Answer<Stream> {
        Ok(self.open_to_read().await?.0)
    }

    pub async fn open_to_read(&self) -> Answer<(Stream, LastCut)> {
        let open = async {
            let stream = self.caller.client.stream(self.name.as_str()).await?;
            if self.require(Right::Write).is_ok() {
                stream.prepare_for_named_writers().await?;
            }
            Ok::<_, Error>(stream)
        };
        let opened = open.await.map_err(Failure::from);
        if opened.as_ref().is_err_and(Failure::is_refusal) {
            self.caller.streams.lock().pop(&self.name);
        }
        let (stream, mut streams) = (opened?, self.caller.streams.lock());
        let known = streams.pop(&self.name).filter(|(known, _)| known.id() == stream.id());
        let opened = (stream, known.map(|(_, last_cut)| last_cut).unwrap_or_default());
        streams.put(self.name.clone(), opened.clone(), 1);
        Ok(opened)
    }

    /// The stream that had the name when it was last opened. It may have been deleted since.
    pub fn remembered(&self) -> Option<Stream> {
        self.caller.streams.lock().get(&self.name).map(|(stream, _)| stream.clone())
    }

    /// A writer that can go on from `first`. A replay gets a new life of it, which skips what is stored.
    pub async fn take_writer(
        &self,
        stream: &Stream,
        name: &str,
        generation: GenerationInStream,
        first: Sequence,
    ) -> Answer<NamedWriter> {
        let id = (WriterName::of(name), generation);
        let idle = self.caller.writers.lock().pop(&(stream.id(), id));
        match idle {
            Some((writer, last)) if last < first => {
                writer.require_not_forgotten_before(first).await.map(|()| writer).map_err(Failure::harmless)
            }
            _ => stream.resume_writer(name, generation).await.map_err(Failure::harmless),
        }
    }

    pub fn keep_writer(
        &self,
        stream: &Stream,
        name: &str,
        generation: GenerationInStream,
        writer: NamedWriter,
        last: Sequence,
    ) {
        let id = (WriterName::of(name), generation);
        let weight = stream.known_map().segments.len().div_ceil(SEGMENTS_PER_WRITER)
            + writer.used_numbers_bytes() / USED_NUMBERS_BYTES_PER_WRITER;
        self.caller.writers.lock().put((stream.id(), id), (writer, last), weight);
    }
}
