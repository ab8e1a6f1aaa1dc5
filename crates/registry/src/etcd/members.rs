//! Gets an answer from whichever member can give one.
//!
//! A request goes to the member that answered last, and then to one after another until one answers. Earlier
//! tries stay open, so a frozen member or a dropped proposal costs one short wait, yet a slow etcd still works.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::{Address, Error, Result};
use anabranch_platform::Env;
use futures::StreamExt;
use futures::stream::{self, BoxStream, FuturesUnordered};
use http::uri::PathAndQuery;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::sync::watch;
use tonic::client::Grpc;
use tonic::metadata::MetadataValue;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Request, Status};
use tonic_prost::ProstCodec;

use super::messages::{TXN_PATH, Txn, TxnReply, WATCH_PATH, Watch, WatchReply};
use crate::Incarnation;

const NEXT_TRY_AFTER_SILENCE: Duration = Duration::from_millis(250);
pub const NEXT_TRY_AFTER_FAILURE: Duration = Duration::from_millis(50);
const GIVE_UP_AFTER: Duration = Duration::from_secs(5);
const PROBE_EVERY: Duration = Duration::from_millis(750);

/// Pings only clear away dead connections. etcd hangs up on a client that pings more often than every 5 s.
const PING_EVERY: Duration = Duration::from_secs(10);
const MAX_REPLY_BYTES: usize = 64 << 20;

pub struct Members {
    env: Env,
    members: Vec<Member>,
    /// The index of the one that answered last.
    preferred: watch::Sender<usize>,
    probe_due: Mutex<Instant>,
}

impl Members {
    pub fn new(env: &Env, addresses: &[Address]) -> Self {
        assert!(!addresses.is_empty(), "etcd has members");
        Self {
            env: env.clone(),
            members: addresses.iter().map(|address| Member::new(env, address)).collect(),
            preferred: watch::Sender::new(env.random() as usize % addresses.len()),
            probe_due: Mutex::new(env.now()),
        }
    }

    /// `txn` may be carried out more than once, and may have been even if this fails.
    pub async fn run(&self, txn: &Txn) -> Result<TxnReply> {
        let mut next = *self.preferred.borrow();
        let mut tries = FuturesUnordered::new();
        let mut trouble = "no member answers".to_owned();
        let deadline = self.env.now() + GIVE_UP_AFTER;
        while self.env.now() < deadline {
            let index = next;
            next = (next + 1) % self.members.len();
            tries.push(async move { (index, self.members[index].run(txn.clone()).await) });
            match self.env.timeout(NEXT_TRY_AFTER_SILENCE, tries.select_next_some()).await {
                Some((index, Ok(reply))) => {
                    self.prefer(index);
                    return Ok(reply);
                }
                Some((index, Err(status))) => {
                    trouble = format!("{}: {}", self.members[index].address, status.message());
                    if is_refusal(&status) {
                        return Err(Error::Invalid(format!("etcd refuses the request ({trouble})")));
                    }
                    self.env.sleep(NEXT_TRY_AFTER_FAILURE).await;
                }
                None => {}
            }
        }
        Err(Error::Unavailable(format!("cannot use etcd ({trouble})")))
    }

    /// Gives `true` at the watch's first event, or `false` once its member can no longer be relied on to tell.
    pub async fn watch(&self, watch: Watch, probe: &Txn) -> bool {
        let mut preferred = self.preferred.subscribe();
        let member = &self.members[*preferred.borrow_and_update()];
        tokio::select! {
            biased;
            seen = member.watch(watch) => seen.unwrap_or(false),
            _ = preferred.changed() => false,
            () = self.keep_probing(probe) => false,
        }
    }

    /// Names each connection on which a member answers `probe`. A restart ends a connection, and nothing in etcd's replies
    /// is sure to show one: a restored cluster can have the original's id and term.
    pub fn incarnations(&self, probe: Txn) -> BoxStream<'_, Incarnation> {
        let answers = self.members.iter().map(|member| member.answering_connection(probe.clone()));
        let answers = FuturesUnordered::from_iter(answers).flat_map(stream::iter);
        answers.take_until(self.env.sleep(GIVE_UP_AFTER)).boxed()
    }

    fn prefer(&self, index: usize) {
        self.preferred.send_if_modified(|preferred| std::mem::replace(preferred, index) != index);
        *self.probe_due.lock() = self.env.now() + PROBE_EVERY;
    }

    /// A member that is frozen or cut off looks just like a quiet one, until it is asked something that needs
    /// a leader. All watches share the probes, and any other answer counts as one. Returns if no member answers.
    async fn keep_probing(&self, probe: &Txn) {
        loop {
            let due = *self.probe_due.lock();
            self.env.sleep_until(due).await;
            if self.claim_probe() && self.run(probe).await.is_err() {
                return;
            }
        }
    }

    fn claim_probe(&self) -> bool {
        let (mut due, now) = (self.probe_due.lock(), self.env.now());
        (*due <= now).then(|| *due = now + PROBE_EVERY).is_some()
    }
}

fn is_refusal(status: &Status) -> bool {
    matches!(status.code(), Code::InvalidArgument | Code::PermissionDenied | Code::Unauthenticated)
}

struct Member {
    address: Address,
    channel: Channel,
    /// Drawn again whenever the channel dials.
    connection: Arc<Mutex<Incarnation>>,
}

impl Member {
    /// Its sockets come from `env`, so a secure node speaks mutual TLS to etcd as it does to other nodes.
    fn new(env: &Env, address: &Address) -> Self {
        let endpoint = Endpoint::from_shared(format!("http://{address}")).expect("host:port makes a URL");
        let endpoint = endpoint.connect_timeout(GIVE_UP_AFTER).http2_keep_alive_interval(PING_EVERY);
        let connection = Arc::new(Mutex::new(Incarnation(env.secret())));
        let way = (env.clone(), address.clone(), connection.clone());
        let connector = tower::service_fn(move |_| {
            let (env, address, connection) = way.clone();
            *connection.lock() = Incarnation(env.secret());
            async move {
                env.connect(&address).await.map(|it| TokioIo::new(tokio::io::join(it.reader, it.writer)))
            }
        });
        let channel = endpoint.keep_alive_timeout(GIVE_UP_AFTER).connect_with_connector_lazy(connector);
        Self { address: address.clone(), channel, connection }
    }

    /// A request that has to dial is made again, since it cannot tell which connection its answer came by.
    async fn answering_connection(&self, probe: Txn) -> Option<Incarnation> {
        loop {
            let before = *self.connection.lock();
            self.run(probe.clone()).await.ok()?;
            if *self.connection.lock() == before {
                return Some(before);
            }
        }
    }

    async fn run(&self, txn: Txn) -> Result<TxnReply, Status> {
        let path = PathAndQuery::from_static(TXN_PATH);
        Ok(self.ready().await?.unary(needing_leader(txn), path, ProstCodec::default()).await?.into_inner())
    }

    async fn watch(&self, watch: Watch) -> Result<bool, Status> {
        let requests = needing_leader(stream::iter([watch]).chain(stream::pending()));
        let (path, codec) = (PathAndQuery::from_static(WATCH_PATH), ProstCodec::<_, WatchReply>::default());
        let mut replies = self.ready().await?.streaming(requests, path, codec).await?.into_inner();
        while let Some(reply) = replies.message().await?.filter(|reply| !reply.canceled) {
            if !reply.events.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn ready(&self) -> Result<Grpc<Channel>, Status> {
        let mut grpc = Grpc::new(self.channel.clone()).max_decoding_message_size(MAX_REPLY_BYTES);
        grpc.ready().await.map_err(|error| Status::unavailable(error.to_string()))?;
        Ok(grpc)
    }
}

/// Makes a member that has no leader say so, rather than wait for one.
fn needing_leader<T>(message: T) -> Request<T> {
    let mut request = Request::new(message);
    request.metadata_mut().insert("hasleader", MetadataValue::from_static("true"));
    request
}
