//! A machine whose network reaches only its own listeners, and which nothing else can reach. It opens no socket.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use anabranch_model::{Address, Timestamp};
use async_trait::async_trait;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::io::DuplexStream;
use tokio::sync::mpsc;

use crate::{DatagramRole, DatagramSocket, Listener, Platform, Socket};

const BUFFER_BYTES: usize = 1 << 20;

pub(crate) struct Isolated {
    machine: Arc<dyn Platform>,
    listeners: Mutex<BTreeMap<Address, mpsc::UnboundedSender<DuplexStream>>>,
}

impl Isolated {
    pub fn new(machine: Arc<dyn Platform>) -> Self {
        Self { machine, listeners: Mutex::default() }
    }
}

#[async_trait]
impl Platform for Isolated {
    fn now(&self) -> Instant {
        self.machine.now()
    }

    fn wall_clock(&self) -> Timestamp {
        self.machine.wall_clock()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.machine.sleep_until(deadline)
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.machine.spawn(task);
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        self.machine.offload(work);
    }

    fn random(&self) -> u64 {
        self.machine.random()
    }

    fn secret(&self) -> u64 {
        self.machine.secret()
    }

    fn count(&self, event: &'static str) {
        self.machine.count(event);
    }

    fn confines_panics(&self) -> bool {
        self.machine.confines_panics()
    }

    async fn connect(&self, address: &Address) -> io::Result<Socket> {
        let (near, far) = tokio::io::duplex(BUFFER_BYTES);
        let accepted = self.listeners.lock().get(address).and_then(|it| it.send(far).ok());
        accepted.map(|()| socket(near)).ok_or(ErrorKind::ConnectionRefused.into())
    }

    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        let (mut listeners, (sender, callers)) = (self.listeners.lock(), mpsc::unbounded_channel());
        if listeners.get(address).is_some_and(|it| !it.is_closed()) {
            return Err(ErrorKind::AddrInUse.into());
        }
        listeners.insert(address.clone(), sender);
        Ok(Box::new(OwnListener { address: address.clone(), callers }))
    }

    async fn resolve(&self, _: &Address) -> io::Result<SocketAddr> {
        Err(ErrorKind::Unsupported.into())
    }

    fn open_datagram_socket(&self, _: DatagramRole<'_>) -> io::Result<Box<dyn DatagramSocket>> {
        Err(ErrorKind::Unsupported.into())
    }
}

struct OwnListener {
    address: Address,
    callers: mpsc::UnboundedReceiver<DuplexStream>,
}

#[async_trait]
impl Listener for OwnListener {
    fn address(&self) -> Address {
        self.address.clone()
    }

    async fn accept(&mut self) -> io::Result<Socket> {
        self.callers.recv().await.map(socket).ok_or(ErrorKind::NotConnected.into())
    }
}

fn socket(end: DuplexStream) -> Socket {
    let (reader, writer) = tokio::io::split(end);
    Socket::new(reader, writer)
}
