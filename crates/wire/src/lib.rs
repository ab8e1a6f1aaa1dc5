//! What nodes say to each other ([`calls`]), the connections that carry it ([`rpc`]), and a shortcut for small
//! writes ([`datagram`]), with its [`encryption`] in a secure cluster. [`links`] times the calls,
//! and [`pressure`] tells an overloaded node from a dead one.

pub mod access_log;
pub mod calls;
pub mod datagram;
pub mod delays;
pub mod encryption;
pub mod input_digest;
pub mod links;
pub mod migration;
pub mod pressure;
pub mod protocol;
pub mod routes;
pub mod rpc;
pub mod used_numbers;
pub mod voucher;
