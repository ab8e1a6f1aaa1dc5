//! How a secure cluster encrypts datagrams. It follows Google's PSP, with a replay window like IPsec's.
//!
//! A client gets a [`Ticket`] and its key over TLS. Any host derives that key again from the ticket, so a client needs
//! no handshake with each host. What is encrypted is a whole [`Datagram`](crate::datagram::Datagram), so nothing above
//! the socket differs from a cluster without security. docs/internals/encryption.md has the argument for each rule.
//!
//! ```text
//! request:  version u8 | ticket 28 or 36 | recipient 12 | number u64 | ciphertext | tag 16
//! answer:   version u8 | the request's number u64 | nonce 12   | ciphertext | tag 16
//! ```
//!
//! The cipher is AES-128-GCM, and everything before the ciphertext is authenticated with it. Nothing here does I/O.

mod packet;
mod replay;
mod session;
#[cfg(test)]
pub(crate) mod tests;
mod ticket;

pub use packet::{AnswerNonces, REQUEST_OVERHEAD_BYTES, Recipient, RequestHeader};
pub use replay::ReplayWindow;
pub use session::ClientSession;
pub use ticket::{
    IssuedTicket, KeyDeriver, KeyNumber, MasterKey, MasterKeys, Ticket, TicketCipher, TicketKey, TicketSerial,
};
