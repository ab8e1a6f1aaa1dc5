//! What nodes say to each other ([`calls`]), and the connections that carry it ([`rpc`]).

pub mod calls;
pub mod rpc;
pub mod voucher;
