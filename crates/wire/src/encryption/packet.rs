//! The bytes of a request and of an answer, and their nonces.
//!
//! A ticket's key serves both directions, and a nonce's first bit says which. A request's nonce is its number, which
//! its client never uses twice. Hosts share no counter, so each process counts on from a random 95-bit number.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anabranch_model::{Address, BootId, Checksum};
use anabranch_platform::Env;
use bytes::{Buf, BufMut};
use ring::aead::{Aad, MAX_TAG_LEN, NONCE_LEN, Nonce};

use super::{Ticket, TicketCipher};

/// Of this layout alone. The datagram inside has its own.
const VERSION: u8 = 19;
const REQUEST_HEADER_BYTES: usize = 1 + Ticket::BYTES + 12 + 8;
const MAX_REQUEST_HEADER_BYTES: usize = REQUEST_HEADER_BYTES + Ticket::MAX_BYTES - Ticket::BYTES;
const ANSWER_HEADER_BYTES: usize = 1 + 8 + NONCE_LEN;
pub const REQUEST_OVERHEAD_BYTES: usize = REQUEST_HEADER_BYTES + MAX_TAG_LEN;
const FROM_A_HOST: u32 = 1 << 31;

/// The one process that may act on a request. No other has the replay window that shows whether it is a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recipient {
    /// The checksum of the host's address. It only tells a host's own earlier boots from other hosts.
    address: u32,
    boot: BootId,
}

impl Recipient {
    pub fn new(address: &Address, boot: BootId) -> Self {
        Self { address: Checksum::of(address.as_str().as_bytes()).0, boot }
    }

    pub fn has_address_of(self, other: Self) -> bool {
        self.address == other.address
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestHeader {
    pub ticket: Ticket,
    pub recipient: Recipient,
    pub number: u64,
}

impl RequestHeader {
    /// None of it may be believed until [`TicketCipher::decrypt_request`] has succeeded.
    pub fn peek(packet: &[u8]) -> Option<Self> {
        let mut bytes = packet.get(..MAX_REQUEST_HEADER_BYTES)?.strip_prefix(&[VERSION])?;
        let ticket = Ticket::read(&mut bytes);
        let recipient = Recipient { address: bytes.get_u32_le(), boot: BootId(bytes.get_u64_le()) };
        Some(Self { ticket, recipient, number: bytes.get_u64_le() })
    }

    pub(super) fn nonce(&self) -> [u8; NONCE_LEN] {
        nonce(0, self.number)
    }

    fn bytes(&self) -> usize {
        REQUEST_HEADER_BYTES + self.ticket.extra_bytes()
    }

    fn encode(&self) -> [u8; MAX_REQUEST_HEADER_BYTES] {
        let mut header = [VERSION; MAX_REQUEST_HEADER_BYTES];
        let mut rest = &mut header[1..];
        self.ticket.write(&mut rest);
        rest.put_u32_le(self.recipient.address);
        rest.put_u64_le(self.recipient.boot.0);
        rest.put_u64_le(self.number);
        header
    }
}

pub(super) struct AnswerHeader {
    pub number: u64,
    pub nonce: [u8; NONCE_LEN],
}

impl AnswerHeader {
    pub fn peek(packet: &[u8]) -> Option<Self> {
        let mut bytes = packet.get(..ANSWER_HEADER_BYTES)?.strip_prefix(&[VERSION])?;
        let (number, prefix, counter) = (bytes.get_u64_le(), bytes.get_u32(), bytes.get_u64());
        (prefix & FROM_A_HOST != 0).then(|| Self { number, nonce: nonce(prefix, counter) })
    }

    fn encode(&self) -> [u8; ANSWER_HEADER_BYTES] {
        let mut header = [VERSION; ANSWER_HEADER_BYTES];
        let mut rest = &mut header[1..];
        rest.put_u64_le(self.number);
        rest.put_slice(&self.nonce);
        header
    }
}

/// The nonces of one process's answers, under all keys.
pub struct AnswerNonces {
    prefix: u32,
    counter: AtomicU64,
}

impl AnswerNonces {
    pub fn draw(env: &Env) -> Self {
        Self::starting_at(env.secret() as u32, env.secret())
    }

    pub(super) fn starting_at(prefix: u32, counter: u64) -> Self {
        Self { prefix: prefix | FROM_A_HOST, counter: counter.into() }
    }

    fn next(&self) -> [u8; NONCE_LEN] {
        nonce(self.prefix, self.counter.fetch_add(1, Relaxed))
    }
}

fn nonce(prefix: u32, counter: u64) -> [u8; NONCE_LEN] {
    let mut nonce = [0; NONCE_LEN];
    let mut rest = &mut nonce[..];
    rest.put_u32(prefix);
    rest.put_u64(counter);
    nonce
}

/// What is encrypted goes into `buffer`, and is `None` if it does not fit. What is decrypted stays in its packet.
impl TicketCipher {
    /// No other request under this key may ever have the same number.
    pub(super) fn encrypt_request<'a>(
        &self,
        header: &RequestHeader,
        datagram: &[u8],
        buffer: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        self.encrypt(header.nonce(), &header.encode()[..header.bytes()], datagram, buffer)
    }

    pub fn decrypt_request<'a>(&self, header: &RequestHeader, packet: &'a mut [u8]) -> Option<&'a [u8]> {
        self.decrypt(header.nonce(), header.bytes(), packet)
    }

    /// `number` is that of the request.
    pub fn encrypt_answer<'a>(
        &self,
        number: u64,
        nonces: &AnswerNonces,
        datagram: &[u8],
        buffer: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        let header = AnswerHeader { number, nonce: nonces.next() };
        self.encrypt(header.nonce, &header.encode(), datagram, buffer)
    }

    pub(super) fn decrypt_answer<'a>(&self, header: &AnswerHeader, packet: &'a mut [u8]) -> Option<&'a [u8]> {
        self.decrypt(header.nonce, ANSWER_HEADER_BYTES, packet)
    }

    fn encrypt<'a>(
        &self,
        nonce: [u8; NONCE_LEN],
        header: &[u8],
        datagram: &[u8],
        buffer: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        let packet = buffer.get_mut(..header.len() + datagram.len() + MAX_TAG_LEN)?;
        let (front, rest) = packet.split_at_mut(header.len());
        let (body, back) = rest.split_at_mut(datagram.len());
        front.copy_from_slice(header);
        body.copy_from_slice(datagram);
        let tag =
            self.0.seal_in_place_separate_tag(Nonce::assume_unique_for_key(nonce), Aad::from(header), body);
        back.copy_from_slice(tag.ok()?.as_ref());
        Some(packet)
    }

    fn decrypt<'a>(
        &self,
        nonce: [u8; NONCE_LEN],
        header_bytes: usize,
        packet: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        let (header, body) = packet.split_at_mut_checked(header_bytes)?;
        Some(self.0.open_in_place(Nonce::assume_unique_for_key(nonce), Aad::from(&*header), body).ok()?)
    }
}
