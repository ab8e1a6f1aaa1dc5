//! The protocol by hand, for what no client library would send.

use anabranch_model::{Address, Checksum, Error, codec};
use anabranch_platform::{Env, Socket};
use anabranch_wire::rpc::{Call, Method, PROTOCOL_VERSION};
use anyhow::Result;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const FAILURE: u8 = 5;
const HEARTBEAT: u8 = 6;

#[derive(Clone)]
pub struct Request {
    pub method: Method,
    pub head: Vec<u8>,
    pub body: Vec<u8>,
}

impl Request {
    pub fn of<C: Call>(request: C) -> Self {
        Self { method: C::METHOD, head: codec::encode(&request), body: Vec::new() }
    }

    /// It announces `body_bytes`, whatever its body is.
    pub fn announcing(&self, id: u64, credit_bytes: u32, body_bytes: usize) -> Vec<u8> {
        let Self { method, head, body } = self;
        let numbers =
            [credit_bytes, head.len() as u32, body_bytes as u32, Checksum::of(head).0].map(u32::to_le_bytes);
        let fields =
            [&[0, method.service, method.call, 0][..], &id.to_le_bytes(), numbers.as_flattened()].concat();
        [&Checksum::of(&fields).0.to_le_bytes()[..], &fields, head, body].concat()
    }

    pub fn frame(&self, id: u64, credit_bytes: u32) -> Vec<u8> {
        self.announcing(id, credit_bytes, self.body.len())
    }

    /// Gives the error that it is answered with, if any. Being turned away at the door counts as a denial.
    pub async fn ask(&self, env: &Env, address: &Address) -> Result<Option<Error>> {
        let mut socket = open(env, address, &self.frame(1, 1)).await?;
        if read(&mut socket, 24).await?.starts_with(b"anabranch denies") {
            return Ok(Some(Error::Denied("at the door".into())));
        }
        loop {
            let header = read(&mut socket, 32).await?;
            let head_bytes = u32::from_le_bytes(header[20..24].try_into()?);
            match header[4] {
                HEARTBEAT => {}
                FAILURE => return Ok(Some(codec::decode(&read(&mut socket, head_bytes as usize).await?)?)),
                _ => return Ok(None),
            }
        }
    }
}

pub fn hello() -> Vec<u8> {
    [&b"anabrnch"[..], &PROTOCOL_VERSION.to_le_bytes(), &1000u32.to_le_bytes(), &[0; 8]].concat()
}

/// Says hello and sends `bytes`, or as many as the other end takes before it hangs up.
pub async fn open(env: &Env, address: &Address, bytes: &[u8]) -> Result<Socket> {
    let mut socket = env.connect(address).await?;
    let send = async {
        socket.writer.write_all(&hello()).await?;
        socket.writer.write_all(bytes).await?;
        socket.writer.flush().await
    };
    send.await.ok();
    Ok(socket)
}

pub async fn read(socket: &mut Socket, bytes: usize) -> std::io::Result<Vec<u8>> {
    let mut buffer = vec![0; bytes];
    socket.reader.read_exact(&mut buffer).await.map(|_| buffer)
}

/// Reads the first `bytes` of a connection, unless it ends. Gives `false` if all its `calls` fail in fewer, since a
/// server that owes no answer sends nothing more.
pub async fn read_unless_all_fail(socket: &mut Socket, bytes: usize, calls: usize) -> bool {
    let mut received = Vec::new();
    while received.len() < bytes {
        let mut buffer = vec![0; bytes - received.len()];
        match socket.reader.read(&mut buffer).await {
            Ok(0) | Err(_) => break,
            Ok(count) => received.extend(&buffer[..count]),
        }
        if received.len() < bytes && count_failures(&received) == calls {
            return false;
        }
    }
    true
}

/// Among the frames that come before any reply.
fn count_failures(received: &[u8]) -> usize {
    let (mut at, mut failures) = (hello().len(), 0);
    while let Some(header) = received.get(at..at + 32).filter(|it| [FAILURE, HEARTBEAT].contains(&it[4])) {
        failures += usize::from(header[4] == FAILURE);
        at += 32 + u32::from_le_bytes(header[20..24].try_into().expect("it is four bytes")) as usize;
    }
    failures
}
