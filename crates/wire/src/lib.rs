//! What nodes say to each other ([`calls`]), the connections that carry it ([`rpc`]), and a shortcut for small
//! writes ([`datagram`]).

pub mod calls;
pub mod datagram;
pub mod rpc;
pub mod voucher;
