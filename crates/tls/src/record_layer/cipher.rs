//! The keys of a connection.
//!
//! No nonce is used twice under a key: a [`Cipher`] owns its key, cannot be cloned, and counts every record that it is given.
//! The ciphers are AWS-LC's, which use AVX-512 where ring's do not, and can encrypt from one buffer into another.

use std::io;
use std::sync::atomic::AtomicBool;

use aws_lc_rs::aead::{self, Aad, LessSafeKey, UnboundKey};
use parking_lot::Mutex;
use rustls::client::ClientConnectionData;
use rustls::crypto::cipher::{Iv, Nonce, make_tls13_aad};
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{ConnectionTrafficSecrets, Error};

use super::{HEADER_BYTES, OVERHEAD_BYTES, TAG_BYTES, invalid};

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
    key: LessSafeKey,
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
        let key = UnboundKey::new(algorithm, key.as_ref()).expect("a key fits its own cipher");
        Ok(Self { key: LessSafeKey::new(key), iv, records })
    }

    pub fn records(&self) -> u64 {
        self.records
    }

    fn next_nonce(&mut self) -> aead::Nonce {
        let Nonce(nonce) = Nonce::new(&self.iv, self.records);
        self.records = self.records.checked_add(1).expect("no connection lasts for 2^64 records");
        aead::Nonce::assume_unique_for_key(nonce)
    }

    /// `record` has its content in place, with room for the overhead around it.
    pub fn seal(&mut self, kind: u8, record: &mut [u8]) {
        record[HEADER_BYTES + record.len() - OVERHEAD_BYTES] = kind;
        let (header, rest) = record.split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&make_tls13_aad(rest.len()));
        let (text, tag) = rest.split_at_mut(rest.len() - TAG_BYTES);
        let nonce = self.next_nonce();
        let sealed = self.key.seal_in_place_separate_tag(nonce, Aad::from(header), text);
        tag.copy_from_slice(sealed.expect("a record is not too long for its cipher").as_ref());
    }

    /// As [`Cipher::seal`], without copying the `content` first.
    pub fn seal_from(&mut self, kind: u8, content: &[u8], record: &mut [u8]) {
        let (header, rest) = record.split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&make_tls13_aad(rest.len()));
        let ((text, trailer), nonce) = (rest.split_at_mut(content.len()), self.next_nonce());
        let sealed =
            self.key.seal_out_of_place_scatter(nonce, Aad::from(header), content, text, &[kind], trailer);
        sealed.expect("the record fits its content");
    }

    /// Opens the record that is `area[start..]`, and moves its content to the front of `area`. Also gives its kind.
    pub fn open<'a>(&mut self, area: &'a mut [u8], start: usize) -> io::Result<(u8, &'a [u8])> {
        let header: [u8; HEADER_BYTES] = *area[start..].first_chunk().expect("the record is whole");
        let nonce = self.next_nonce();
        let text = self.key.open_within(nonce, Aad::from(header), area, start + HEADER_BYTES..);
        let text = text.map_err(|_| invalid(Error::DecryptError))?;
        let end =
            text.iter().rposition(|byte| *byte != 0).ok_or_else(|| invalid("a TLS record has no type"))?;
        Ok((text[end], &text[..end]))
    }
}
