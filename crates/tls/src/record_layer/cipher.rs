//! The keys of a connection.
//!
//! No nonce is used twice under a key: a [`Cipher`] owns its key, cannot be cloned, and counts every record that it is given.

use std::io;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use ring::aead;
use rustls::client::ClientConnectionData;
use rustls::crypto::cipher::{Iv, Nonce, make_tls13_aad};
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{ConnectionTrafficSecrets, Error};

use super::aead::{Context, Key};
use super::{HEADER_BYTES, invalid};

/// What a connection's reader and writer share.
pub struct KeySchedule {
    side: Mutex<Side>,
    /// The peer has asked for a new sending key.
    pub is_update_requested: AtomicBool,
}

pub enum Side {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

impl KeySchedule {
    pub fn new(side: Side) -> Self {
        Self { side: Mutex::new(side), is_update_requested: AtomicBool::new(false) }
    }

    pub fn next_for_sending(&self) -> io::Result<Cipher> {
        let secrets = match &mut *self.side.lock() {
            Side::Client(connection) => connection.update_tx_secret(),
            Side::Server(connection) => connection.update_tx_secret(),
        };
        Cipher::new(secrets.map_err(invalid)?)
    }

    pub fn next_for_receiving(&self) -> io::Result<Cipher> {
        let secrets = match &mut *self.side.lock() {
            Side::Client(connection) => connection.update_rx_secret(),
            Side::Server(connection) => connection.update_rx_secret(),
        };
        Cipher::new(secrets.map_err(invalid)?)
    }
}

/// One key, for one direction.
pub struct Cipher {
    key: Key,
    iv: Iv,
    records: u64,
}

impl Cipher {
    pub fn new((records, secrets): (u64, ConnectionTrafficSecrets)) -> io::Result<Self> {
        let (algorithm, key, iv) = match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&aead::AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Aes256Gcm { key, iv } => (&aead::AES_256_GCM, key, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => (&aead::CHACHA20_POLY1305, key, iv),
            _ => return Err(invalid("TLS has agreed on an unknown cipher")),
        };
        Ok(Self { key: Key::new(algorithm, key.as_ref()), iv, records })
    }

    pub fn records(&self) -> u64 {
        self.records
    }

    fn next_context(&mut self, header: [u8; HEADER_BYTES]) -> Context {
        let Nonce(nonce) = Nonce::new(&self.iv, self.records);
        self.records = self.records.checked_add(1).expect("no connection lasts for 2^64 records");
        Context(nonce, header)
    }

    /// Fills all of `record`. Without a `source`, its content is in place already.
    pub fn seal(&mut self, kind: u8, source: Option<&[u8]>, record: &mut [u8]) {
        let (header, body) = record.split_first_chunk_mut().expect("there is room for the overhead");
        *header = make_tls13_aad(body.len());
        let context = self.next_context(*header);
        self.key.seal(context, source, kind, body);
    }

    /// Opens the record that is `area[start..]`, and moves its content to the front of `area`. Also gives its kind.
    pub fn open<'a>(&mut self, area: &'a mut [u8], start: usize) -> io::Result<(u8, &'a [u8])> {
        let context = self.next_context(*area[start..].first_chunk().expect("the record is whole"));
        let text =
            self.key.open(context, area, start + HEADER_BYTES).ok_or_else(|| invalid(Error::DecryptError))?;
        let end =
            text.iter().rposition(|byte| *byte != 0).ok_or_else(|| invalid("a TLS record has no type"))?;
        Ok((text[end], &text[..end]))
    }
}
