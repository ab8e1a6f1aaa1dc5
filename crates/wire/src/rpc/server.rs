//! The answering side. A connection that breaks the protocol is told why and closed, and no other is affected.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{ClusterId, Error};
use anabranch_platform::{Backoff, Env, Listener, Socket};
use tokio::sync::watch;

use super::frame::{Header, Kind};
use super::hello::Hello;
use super::inbox::{Broken, Inbox};
use super::outbox::Outbox;
use super::session::Session;
use super::{Service, Unparsed};

const HELLO_WITHIN: Duration = Duration::from_secs(30);
const GOODBYE_WITHIN: Duration = Duration::from_secs(1);
const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(10);

pub struct Server {
    env: Env,
    cluster: Option<ClusterId>,
    handlers: BTreeMap<u8, Box<dyn Fn(Unparsed) + Send + Sync>>,
}

impl Server {
    pub fn new(env: &Env, cluster: Option<ClusterId>) -> Self {
        Self { env: env.clone(), cluster, handlers: BTreeMap::new() }
    }

    /// `handle` runs on the connection's own task, in the order of the calls. It must not block: it keeps the
    /// responder, or spawns a task, for whatever takes time.
    #[must_use]
    pub fn serve<S: Service>(self, handle: impl Fn(S) + Send + Sync + 'static) -> Self {
        self.serve_unparsed::<S>(move |call| S::parse(call).map_or((), &handle))
    }

    /// For a node that passes a service's calls on to another.
    #[must_use]
    pub fn serve_unparsed<S: Service>(mut self, handle: impl Fn(Unparsed) + Send + Sync + 'static) -> Self {
        let earlier = self.handlers.insert(S::NUMBER, Box::new(handle));
        assert!(earlier.is_none(), "service {} is served twice", S::NUMBER);
        self
    }

    /// Serves until it is dropped, which also closes its connections.
    pub async fn run(self, mut listener: Box<dyn Listener>) -> Infallible {
        let server = Arc::new(self);
        let running = watch::Sender::new(());
        let mut backoff = Backoff::default();
        loop {
            match listener.accept().await {
                Ok(socket) => {
                    backoff.reset();
                    server.env.spawn(server.clone().attend(socket, running.subscribe())).detach();
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    backoff.wait(&server.env).await;
                }
            }
        }
    }

    async fn attend(self: Arc<Self>, socket: Socket, mut running: watch::Receiver<()>) {
        let hello = Hello { heartbeat: Duration::ZERO, cluster: self.cluster };
        let session = Arc::new(Session::new(Outbox::starting_with(&hello.encode())));
        let mut inbox = Inbox::new(socket.reader);
        let read = async {
            if let Err(Broken::Protocol(error)) = self.converse(&session, &mut inbox).await {
                tracing::warn!(%error, "closing a connection");
                self.env.count("connection_rejected");
                session.outbox.push_error(Header::new(Kind::Goodbye, 0), &error);
                let part = async {
                    // Closing with bytes unread would reset the connection, and might destroy the goodbye.
                    while inbox.take(1 << 10).await.is_ok() {}
                    session.outbox.drained_to(0).await;
                };
                self.env.timeout(GOODBYE_WITHIN, part).await;
            }
        };
        tokio::select! {
            biased;
            () = read => {}
            _ = session.outbox.write_to(socket.writer, || session.note_wrote()) => {}
            _ = running.changed() => {}
        }
        session.close();
    }

    async fn converse(&self, session: &Arc<Session>, inbox: &mut Inbox) -> Result<Infallible, Broken> {
        let hello = self.env.timeout(HELLO_WITHIN, inbox.take(Hello::BYTES)).await;
        let hello = Hello::accept(&hello.ok_or(Error::Malformed("no hello arrived".into()))??, self.cluster)?;
        session.note_heard();
        tokio::select! {
            biased;
            broken = self.read_requests(session, inbox) => broken,
            never = session.send_heartbeats(&self.env, hello.heartbeat.max(MIN_HEARTBEAT_INTERVAL)) => match never {},
        }
    }

    async fn read_requests(&self, session: &Arc<Session>, inbox: &mut Inbox) -> Result<Infallible, Broken> {
        let mut last_id = 0;
        loop {
            session.room_for_request().await;
            let frame = inbox.next(|| session.note_heard()).await?;
            let Header { kind, method, id, credit_bytes } = frame.header;
            match kind {
                Kind::Request if id <= last_id => {
                    return Err(Error::Malformed(format!("call {id} follows call {last_id}")).into());
                }
                Kind::Request => {
                    last_id = id;
                    let call = Unparsed::new(session, frame);
                    session.note_heard();
                    match self.handlers.get(&method.service) {
                        Some(handle) => handle(call),
                        None => call.refuse_as_unknown(),
                    }
                }
                Kind::Credit => session.add_credit(id, credit_bytes.into()),
                Kind::Cancel => session.cancel(id),
                Kind::Reply | Kind::End | Kind::Failure | Kind::Heartbeat | Kind::Goodbye => {
                    return Err(Error::Malformed(format!("a {kind:?} frame from a caller")).into());
                }
            }
        }
    }
}
