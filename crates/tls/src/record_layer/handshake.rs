//! Has rustls do a handshake, and takes the keys from it.
//!
//! Rustls is given one record at a time, so it has seen none of those that follow the handshake.

use std::io;
use std::sync::Arc;

use anabranch_platform::Socket;
use futures::FutureExt;
use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::pki_types::ServerName;
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{ConnectionState, EncodeError, EncodeTlsData, UnbufferedStatus};
use rustls::{ClientConfig, CommonState, ExtractedSecrets, ProtocolVersion, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::coop;

use super::cipher::{Cipher, KeySchedule, Side};
use super::reader::Reader;
use super::writer::{CLIENT_WRITE_BYTES, WRITE_BYTES, Writer};
use super::{DATA, HANDSHAKE, HEADER_BYTES, invalid, record_bytes};

/// Rustls takes no message over 64 KiB, and an ordinary handshake is under 2 KiB.
const MAX_HANDSHAKE_BYTES: usize = 80 << 10;
const READ_BYTES: usize = 4 << 10;

pub async fn connect(
    socket: Socket,
    config: Arc<ClientConfig>,
    name: ServerName<'static>,
) -> io::Result<Socket> {
    let mut connection = UnbufferedClientConnection::new(config, name).map_err(invalid)?;
    let mut handshake = Handshake::new(socket);
    handshake.run(&mut connection).await?;
    let (secrets, keys) = connection.dangerous_into_kernel_connection().map_err(invalid)?;
    handshake.finish(secrets, Side::Client(keys), WRITE_BYTES)
}

pub enum Accepted {
    /// The caller does not speak TLS. All that it has sent can still be read.
    Plain(Socket),
    Anonymous(Socket),
    /// The caller has proved that it holds a certificate which the `config` accepts.
    Certified(Socket),
}

pub async fn accept(socket: Socket, config: Arc<ServerConfig>) -> io::Result<Accepted> {
    let mut handshake = Handshake::new(socket);
    let first = handshake.socket.reader.read_u8().await?;
    if first != HANDSHAKE {
        let Socket { reader, writer, .. } = handshake.socket;
        return Ok(Accepted::Plain(Socket::new(io::Cursor::new([first]).chain(reader), writer)));
    }
    handshake.incoming.push(first);
    handshake.show_next_record().await?;
    handshake.require_caller()?;
    let mut connection = UnbufferedServerConnection::new(config).map_err(invalid)?;
    handshake.run(&mut connection).await?;
    let is_certified = connection.peer_certificates().is_some();
    let (secrets, keys) = connection.dangerous_into_kernel_connection().map_err(invalid)?;
    match is_certified {
        true => handshake.finish(secrets, Side::Server(keys), WRITE_BYTES).map(Accepted::Certified),
        false => handshake.finish(secrets, Side::Server(keys), CLIENT_WRITE_BYTES).map(Accepted::Anonymous),
    }
}

/// Either end of a handshake.
trait End: std::ops::Deref<Target: std::ops::Deref<Target = CommonState>> {
    type Data;

    fn process<'c, 'i>(&'c mut self, incoming: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Data>;
}

impl End for UnbufferedClientConnection {
    type Data = ClientConnectionData;

    fn process<'c, 'i>(&'c mut self, incoming: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Data> {
        self.process_tls_records(incoming)
    }
}

impl End for UnbufferedServerConnection {
    type Data = ServerConnectionData;

    fn process<'c, 'i>(&'c mut self, incoming: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Data> {
        self.process_tls_records(incoming)
    }
}

struct Handshake {
    socket: Socket,
    incoming: Vec<u8>,
    /// How much of `incoming` rustls has been shown.
    shown_bytes: usize,
    /// How much it has finished with, before `incoming`.
    taken_bytes: usize,
}

impl Handshake {
    fn new(socket: Socket) -> Self {
        Self { socket, incoming: Vec::new(), shown_bytes: 0, taken_bytes: 0 }
    }

    async fn run(&mut self, end: &mut impl End) -> io::Result<()> {
        loop {
            let mut outgoing = Vec::new();
            let outcome = self.advance(end, &mut outgoing);
            let sent = self.socket.writer.write_all(&outgoing).await;
            outcome.and(sent)?;
            if !end.is_handshaking() {
                let is_current = end.protocol_version() == Some(ProtocolVersion::TLSv1_3);
                return is_current.then_some(()).ok_or_else(|| invalid("the other end lacks TLS 1.3"));
            }
            self.show_next_record().await?;
        }
    }

    /// Goes on until rustls needs another record. After a failure, `outgoing` has an alert that tells the peer why.
    fn advance(&mut self, end: &mut impl End, outgoing: &mut Vec<u8>) -> io::Result<()> {
        let mut outcome = Ok(());
        while outcome.is_ok() || end.wants_write() {
            let UnbufferedStatus { discard, state } = end.process(&mut self.incoming[..self.shown_bytes]);
            let mut is_waiting = false;
            match state {
                Ok(ConnectionState::EncodeTlsData(data)) => encode(data, outgoing)?,
                Ok(ConnectionState::TransmitTlsData(data)) => data.done(),
                Ok(ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_)) => is_waiting = true,
                Ok(_) => return Err(invalid("the TLS handshake was broken off")),
                Err(error) => outcome = Err(invalid(error)),
            }
            self.incoming.drain(..discard);
            self.shown_bytes -= discard;
            self.taken_bytes += discard;
            if is_waiting {
                break;
            }
        }
        outcome
    }

    async fn show_next_record(&mut self) -> io::Result<()> {
        coop::consume_budget().await;
        loop {
            // Rustls says best what is wrong with a header that is not of TLS at all.
            let rest = &self.incoming[self.shown_bytes..];
            let is_tls = rest.first().is_none_or(|kind| (20..=DATA).contains(kind));
            let end = self.shown_bytes + if is_tls { record_bytes(rest)? } else { HEADER_BYTES };
            if self.taken_bytes + end > MAX_HANDSHAKE_BYTES {
                return Err(invalid("the TLS handshake is too long"));
            }
            if end <= self.incoming.len() {
                self.shown_bytes = end;
                return Ok(());
            }
            self.incoming.reserve_exact(READ_BYTES);
            if self.socket.reader.read_buf(&mut self.incoming).await? == 0 {
                return Err(closed());
            }
        }
    }

    /// In a crowd, a caller may have given up before its turn. A server that answered all those would serve no one else.
    fn require_caller(&mut self) -> io::Result<()> {
        self.incoming.reserve_exact(1);
        match self.socket.reader.read_buf(&mut self.incoming).now_or_never().transpose()? {
            Some(0) => Err(closed()),
            _ => Ok(()),
        }
    }

    fn finish(self, secrets: ExtractedSecrets, side: Side, write_bytes: usize) -> io::Result<Socket> {
        if self.shown_bytes > 0 {
            return Err(invalid("the TLS handshake ends within a record"));
        }
        let keys = Arc::new(KeySchedule::new(side));
        let reader = Reader::new(self.socket.reader, self.incoming, Cipher::new(secrets.rx)?, keys.clone());
        let writer = Writer::new(self.socket.writer, write_bytes, Cipher::new(secrets.tx)?, keys);
        Ok(Socket { kept_bytes: Some(reader.kept_bytes()), ..Socket::new(reader, writer) })
    }
}

fn closed() -> io::Error {
    io::Error::new(io::ErrorKind::UnexpectedEof, "closed during the TLS handshake")
}

fn encode<Data>(mut data: EncodeTlsData<'_, Data>, outgoing: &mut Vec<u8>) -> io::Result<()> {
    let start = outgoing.len();
    if let Err(EncodeError::InsufficientSize(needed)) = data.encode(&mut []) {
        outgoing.resize(start + needed.required_size, 0);
    }
    data.encode(&mut outgoing[start..]).map(drop).map_err(invalid)
}
