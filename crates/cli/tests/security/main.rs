//! Real clusters against callers that lack rights, or mean harm.

mod abuse;
mod advertised;
mod cases;
mod clients;
mod containers;
mod datagrams;
mod every_call;
mod neighbours;
mod raw;
mod read_only;
mod rig;
mod setup;
