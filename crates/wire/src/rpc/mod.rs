//! Calls over connections.
//!
//! A [`Peer`] makes calls and a [`Server`] answers them. Many calls share a connection, and reach the server in
//! the order in which they were made. A message is a small encoded *head* and a *body* of bytes, which is never
//! parsed here and, unless small, never copied. A call gets one reply, or a stream of them paced by the caller.
//!
//! A server sends heartbeats while it owes an answer. So a call may wait as long as the server needs, yet fails
//! within the caller's timeout if the server freezes or is cut off.

mod answering;
mod arrivals;
mod branch;
mod calling_version;
mod charge;
mod client_releases;
mod connection;
mod connection_limits;
#[cfg(test)]
mod fingerprint;
mod frame;
mod gate;
mod heartbeats;
mod hello;
mod inbox;
mod membership;
mod outbox;
mod peer;
mod replies;
mod responder;
mod server;
mod service;
mod session;
mod shown_token;
mod ticker;

pub use client_releases::ClientReleases;
pub use connection::{BACKPRESSURE_RENEWAL, Progress};
pub use connection_limits::ServerLimits;
pub use frame::{MAX_BODY_BYTES, MAX_HEAD_BYTES};
pub use gate::{Gate, Trusted};
pub use hello::PROTOCOL_VERSION;
pub use membership::{Membership, OwnRegistration, Registration};
pub use peer::{ClusterPin, Duty, Peer, PeerSettings, Peers};
pub use replies::{Replies, Reply};
pub use responder::{Encoded, Inbound, Responder, Unparsed};
pub use server::Server;
pub use service::{Call, CallVisitor, Method, Service};
