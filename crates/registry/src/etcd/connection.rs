//! One connection to one member of etcd.
//!
//! It is never dialled again, so the member that has said who it is is the one that gets every request. A restart ends the
//! connection, and nothing in etcd's replies is sure to show one: a restored cluster can have the original's id and term.
//! So each connection is an [`Incarnation`].

use anabranch_model::Address;
use anabranch_platform::Env;
use futures::{StreamExt, stream};
use http::uri::PathAndQuery;
use hyper_util::rt::TokioIo;
use prost::Message;
use tonic::client::Grpc;
use tonic::metadata::MetadataValue;
use tonic::transport::{Channel, Endpoint};
use tonic::{Request, Status, Streaming};
use tonic_prost::ProstCodec;

use super::faults::{classify, unreachable};
use super::identity::Identity;
use super::messages::{
    MEMBER_LIST_PATH, MemberListReply, Range, TXN_PATH, Txn, TxnReply, WATCH_PATH, Watch, WatchReply,
};
use crate::tuning::{PING_INTERVAL, REQUEST_TIMEOUT};
use crate::{Incarnation, RegistryFault};

const MAX_REPLY_BYTES: usize = 64 << 20;

#[derive(Clone)]
pub struct Connection {
    env: Env,
    channel: Channel,
    pub incarnation: Incarnation,
}

impl Connection {
    /// Its socket comes from `env`, so a secure node speaks mutual TLS to etcd as it does to other nodes.
    pub async fn open(env: &Env, address: &Address) -> Result<Self, RegistryFault> {
        let socket = env.connect_to_other_program(address).await.map_err(unreachable)?;
        let mut socket = Some(TokioIo::new(tokio::io::join(socket.reader, socket.writer)));
        let only_once = tower::service_fn(move |_| {
            std::future::ready(socket.take().ok_or_else(|| std::io::Error::other("the connection has ended")))
        });
        let endpoint = Endpoint::from_shared(format!("http://{address}")).expect("host:port makes a URL");
        let endpoint = endpoint.http2_keep_alive_interval(PING_INTERVAL).keep_alive_timeout(REQUEST_TIMEOUT);
        let channel = endpoint.connect_with_connector_lazy(only_once);
        Ok(Self { env: env.clone(), channel, incarnation: Incarnation(env.secret()) })
    }

    /// A member answers this by itself, even in an election.
    pub async fn identify(&self) -> Result<Identity, RegistryFault> {
        self.call::<_, MemberListReply>(MEMBER_LIST_PATH, Request::new(())).await.map(Identity::from)
    }

    pub async fn run(&self, txn: &Txn) -> Result<TxnReply, RegistryFault> {
        let mut request = Request::new(txn.clone());
        // Makes a member that has no leader say so, rather than wait for one.
        request.metadata_mut().insert("hasleader", MetadataValue::from_static("true"));
        self.call(TXN_PATH, request).await
    }

    /// The watch outlasts an election.
    pub async fn watch(&self, watch: Watch) -> Result<Streaming<WatchReply>, RegistryFault> {
        let requests = Request::new(stream::iter([watch]).chain(stream::pending()));
        let path = PathAndQuery::from_static(WATCH_PATH);
        let replies = self.ready().await?.streaming(requests, path, ProstCodec::default()).await;
        Ok(replies.map_err(|status| classify(&status))?.into_inner())
    }

    /// Waits for the connection to end, by watching a key that is never written. etcd allows pings only on a
    /// connection with such a stream, and without pings one whose member has lost power would seem to last for ever.
    pub async fn ended(&self, absent_key: Range) -> RegistryFault {
        let wait = async {
            let mut replies = self.watch(Watch::new(absent_key, 0)).await?;
            while replies.message().await.map_err(|status| classify(&status))?.is_some() {}
            Ok(unreachable("it has closed the connection"))
        };
        wait.await.unwrap_or_else(|fault| fault)
    }

    async fn call<M: Message + 'static, R: Message + Default + 'static>(
        &self,
        path: &'static str,
        request: Request<M>,
    ) -> Result<R, RegistryFault> {
        let reply =
            self.ready().await?.unary(request, PathAndQuery::from_static(path), ProstCodec::default()).await;
        Ok(reply.map_err(|status| classify(&status))?.into_inner())
    }

    async fn ready(&self) -> Result<Grpc<Channel>, RegistryFault> {
        self.env.metrics().count_registry_request();
        let mut grpc = Grpc::new(self.channel.clone()).max_decoding_message_size(MAX_REPLY_BYTES);
        grpc.ready().await.map_err(|error| classify(&Status::from_error(error.into())))?;
        Ok(grpc)
    }
}
