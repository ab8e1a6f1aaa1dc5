//! A TCP proxy that holds a server's answers back, since not every kernel can delay packets. It can also lose
//! one node's writes to etcd, if they are not encrypted.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::net::{IpAddr, Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;

/// It serves until this process ends.
pub struct Proxy {
    pub address: String,
    faults: Arc<Mutex<Faults>>,
}

#[derive(Default)]
struct Faults {
    delay: Duration,
    loses_writes_of: Option<IpAddr>,
    writes_lost: usize,
}

impl Proxy {
    /// It listens at the router's end of the server's link.
    pub fn start(server: &str) -> Result<Self> {
        let (address, faults) = (server.replace(".2:", ".1:"), Arc::<Mutex<Faults>>::default());
        let (listener, server, shared) = (TcpListener::bind(&address)?, server.to_owned(), faults.clone());
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let (server, faults) = (server.clone(), shared.clone());
                thread::spawn(move || serve(client, &server, faults));
            }
        });
        Ok(Self { address, faults })
    }

    pub fn delay(&self, span: Duration) {
        self.faults.lock().delay = span;
    }

    pub fn lose_writes_of(&self, node: IpAddr) {
        self.faults.lock().loses_writes_of = Some(node);
    }

    pub fn writes_lost(&self) -> usize {
        self.faults.lock().writes_lost
    }
}

fn serve(client: TcpStream, server: &str, faults: Arc<Mutex<Faults>>) -> io::Result<()> {
    let mut server = TcpStream::connect(server)?;
    server.set_nodelay(true)?;
    delay_answers(server.try_clone()?, client.try_clone()?, faults.clone())?;
    let passed = pass_calls(client, &mut server, &faults);
    server.shutdown(Shutdown::Both).and(passed)
}

/// etcd's calls are gRPC, on HTTP/2. One is lost by making etcd wait for the rest of its request for ever, which
/// leaves the connection's other calls and its flow control as they are.
fn pass_calls(mut from: TcpStream, to: &mut TcpStream, faults: &Mutex<Faults>) -> io::Result<()> {
    const DATA: u8 = 0;
    const END_STREAM: u8 = 1;
    let (node, mut preface, mut lost) = (from.peer_addr()?.ip(), [0; 24], BTreeSet::new());
    from.read_exact(&mut preface)?;
    to.write_all(&preface)?;
    if !preface.starts_with(b"PRI * HTTP/2") {
        return io::copy(&mut from, to).map(drop);
    }
    loop {
        let mut head = [0; 9];
        from.read_exact(&mut head)?;
        let mut body = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
        from.read_exact(&mut body)?;
        let (is_data, call) = (head[3] == DATA, head[5..].to_vec());
        let mut faults = faults.lock();
        // A message follows a flag and its length.
        if is_data && faults.loses_writes_of == Some(node) && body.get(5..).is_some_and(is_write) {
            body[2] += 1;
            lost.insert(call.clone());
            faults.writes_lost += 1;
        }
        drop(faults);
        if is_data && lost.contains(&call) {
            head[4] &= !END_STREAM;
        }
        to.write_all(&[&head[..], &body].concat())?;
    }
}

/// Whether this is a `TxnRequest` of etcd's that puts or deletes if it succeeds.
fn is_write(mut message: &[u8]) -> bool {
    const ON_SUCCESS: u8 = 0x12;
    const PUT_OR_DELETE: [u8; 2] = [0x12, 0x1a];
    while let [field, rest @ ..] = message
        && let Some(last) = rest.iter().take(4).position(|byte| byte & 0x80 == 0)
    {
        let (length, rest) = rest.split_at(last + 1);
        if *field == ON_SUCCESS && rest.first().is_some_and(|kind| PUT_OR_DELETE.contains(kind)) {
            return true;
        }
        let length = length.iter().rev().fold(0, |sum, byte| sum << 7 | usize::from(byte & 0x7f));
        message = rest.get(length..).unwrap_or_default();
    }
    false
}

fn delay_answers(mut from: TcpStream, mut to: TcpStream, faults: Arc<Mutex<Faults>>) -> io::Result<()> {
    to.set_nodelay(true)?;
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        let mut buffer = [0; 1 << 14];
        while let Ok(length @ 1..) = from.read(&mut buffer)
            && sender.send((Instant::now() + faults.lock().delay, buffer[..length].to_vec())).is_ok()
        {
        }
    });
    thread::spawn(move || {
        let sent = receiver.iter().try_for_each(|(due, bytes)| {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            to.write_all(&bytes)
        });
        to.shutdown(Shutdown::Both).and(sent)
    });
    Ok(())
}
