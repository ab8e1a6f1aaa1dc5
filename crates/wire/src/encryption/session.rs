//! A client's side: it numbers and encrypts its requests, and accepts one answer at most to each.

use super::packet::AnswerHeader;
use super::{IssuedTicket, Recipient, ReplayWindow, RequestHeader, Ticket, TicketCipher};

/// An answer is accepted until some 4,000 later requests have been sent. A slow write may be overtaken by many.
const ANSWER_WINDOW_WORDS: usize = 64;

/// It cannot be cloned, and a ticket must be given to only one, or a nonce would be used twice.
#[derive(Default)]
pub struct ClientSession {
    current: Option<HeldTicket>,
    /// For the answers that are still on their way.
    previous: Option<HeldTicket>,
    /// It runs on from one ticket to the next.
    next_number: u64,
    answered: ReplayWindow<ANSWER_WINDOW_WORDS>,
}

struct HeldTicket {
    ticket: Ticket,
    cipher: TicketCipher,
    first_number: u64,
}

impl ClientSession {
    pub fn ticket(&self) -> Option<&Ticket> {
        self.current.as_ref().map(|held| &held.ticket)
    }

    pub fn adopt(&mut self, IssuedTicket { ticket, key, .. }: IssuedTicket) {
        let held = HeldTicket { ticket, cipher: key.cipher(), first_number: self.next_number };
        self.previous = self.current.replace(held);
    }

    /// `None` without a ticket, or if the packet does not fit in `buffer`.
    pub fn encrypt<'a>(&mut self, to: Recipient, datagram: &[u8], buffer: &'a mut [u8]) -> Option<&'a [u8]> {
        let HeldTicket { ticket, cipher, .. } = self.current.as_ref()?;
        let header = RequestHeader { ticket: *ticket, recipient: to, number: self.next_number };
        self.next_number += 1;
        cipher.encrypt_request(&header, datagram, buffer)
    }

    /// `None` for a packet that is forged, or answers a request that has been answered already.
    pub fn decrypt<'a>(&mut self, packet: &'a mut [u8]) -> Option<&'a [u8]> {
        let header = AnswerHeader::peek(packet)?;
        let held =
            self.current.iter().chain(&self.previous).find(|held| held.first_number <= header.number)?;
        held.cipher.decrypt_answer(&header, packet).filter(|_| self.answered.accept(header.number))
    }
}
