//! Tickets, and the master keys from which hosts derive a ticket's key.
//!
//! A ticket is no secret, and has no signature. Its key depends on every field, so whoever changes one has no key for it.

use std::fmt;
use std::time::Duration;

use anabranch_model::{Timestamp, TokenId};
use anabranch_platform::Env;
use bytes::{Buf, BufMut};
use ring::aead::{AES_128_GCM, LessSafeKey, UnboundKey};
use ring::hmac;
use serde::{Deserialize, Serialize};

/// Keeps what is derived here apart from any other use of a master key.
const LABEL: &[u8] = b"anabranch datagram";
/// The previous one, the one that issues tickets, and the next.
const KEYS_IN_USE: usize = 3;
/// The top bit of the master key's number, in a packet.
const HAS_FIRST_TOKEN: u32 = 1 << 31;

/// Master keys are numbered in the order in which they are drawn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyNumber(pub u32);

/// Drawn for each ticket, so that no two have the same key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TicketSerial(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    pub master_key: KeyNumber,
    /// Its holder has this token's rights, for as long as the token has them.
    pub token: TokenId,
    pub serial: TicketSerial,
    pub expires: Timestamp,
    /// The token that its holder began with, if that was another. Its writers' marks are kept under that one.
    pub first_token: Option<TokenId>,
}

impl Ticket {
    /// Without a first token.
    pub(super) const BYTES: usize = 28;
    pub(super) const MAX_BYTES: usize = Self::BYTES + 8;

    pub fn extra_bytes(&self) -> usize {
        self.first_token.map_or(0, |_| Self::MAX_BYTES - Self::BYTES)
    }

    pub(super) fn write(&self, out: &mut impl BufMut) {
        out.put_u32_le(self.master_key.0 | self.first_token.map_or(0, |_| HAS_FIRST_TOKEN));
        [self.token.0, self.serial.0, self.expires.0].into_iter().for_each(|word| out.put_u64_le(word));
        self.first_token.into_iter().for_each(|token| out.put_u64_le(token.0));
    }

    /// There must be [`Ticket::MAX_BYTES`].
    pub(super) fn read(bytes: &mut &[u8]) -> Self {
        let master_key = bytes.get_u32_le();
        Self {
            master_key: KeyNumber(master_key & !HAS_FIRST_TOKEN),
            token: TokenId(bytes.get_u64_le()),
            serial: TicketSerial(bytes.get_u64_le()),
            expires: Timestamp(bytes.get_u64_le()),
            first_token: (master_key & HAS_FIRST_TOKEN != 0).then(|| TokenId(bytes.get_u64_le())),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IssuedTicket {
    pub ticket: Ticket,
    pub key: TicketKey,
    /// From now until it expires, since the client's clock may say anything.
    pub lifetime: Duration,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct TicketKey([u8; 16]);

/// A ticket's key, made ready for use.
pub struct TicketCipher(pub(super) LessSafeKey);

impl TicketKey {
    pub fn cipher(&self) -> TicketCipher {
        TicketCipher(LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &self.0).expect("it has 128 bits")))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MasterKey([u64; 4]);

impl MasterKey {
    pub fn draw(env: &Env) -> Self {
        Self([(); 4].map(|()| env.secret()))
    }

    pub fn deriver(&self) -> KeyDeriver {
        KeyDeriver(hmac::Key::new(hmac::HMAC_SHA256, self.0.map(u64::to_le_bytes).as_flattened()))
    }
}

/// A master key, made ready for use.
pub struct KeyDeriver(hmac::Key);

impl KeyDeriver {
    pub fn key_of(&self, ticket: &Ticket) -> TicketKey {
        let mut input = [0; LABEL.len() + Ticket::MAX_BYTES];
        let input = &mut input[..LABEL.len() + Ticket::BYTES + ticket.extra_bytes()];
        let mut rest = &mut input[..];
        rest.put_slice(LABEL);
        ticket.write(&mut rest);
        TicketKey(*hmac::sign(&self.0, input).as_ref().first_chunk().expect("a hash is longer than a key"))
    }
}

/// The master keys whose tickets are accepted. They are kept in the controller's log, and told only to hosts.
///
/// Tickets are issued under the last but one. So every host has had a key for a whole `interval` before it meets a
/// ticket for it, and keeps the key until all those have expired.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MasterKeys {
    oldest: KeyNumber,
    keys: Vec<MasterKey>,
    /// The least time until the next is drawn, and so a ticket's lifetime.
    pub interval: Duration,
}

impl MasterKeys {
    /// Every key with a lower number has been retired for good.
    pub fn oldest(&self) -> KeyNumber {
        self.oldest
    }

    /// `None` while there are too few.
    pub fn issuing(&self) -> Option<KeyNumber> {
        self.iter().rev().nth(1).map(|(number, _)| number)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (KeyNumber, &MasterKey)> {
        self.keys.iter().enumerate().map(|(index, key)| (KeyNumber(self.oldest.0 + index as u32), key))
    }

    pub fn rotate(&mut self, next: MasterKey, interval: Duration) {
        self.keys.push(next);
        self.interval = interval;
        self.retire(self.keys.len().saturating_sub(KEYS_IN_USE));
    }

    pub fn retire_all(&mut self) {
        self.retire(self.keys.len());
    }

    fn retire(&mut self, count: usize) {
        self.keys.drain(..count);
        self.oldest.0 += count as u32;
    }
}

impl fmt::Debug for MasterKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("MasterKey(..)")
    }
}

impl fmt::Debug for TicketKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("TicketKey(..)")
    }
}
