//! Real clusters against callers that lack rights, or mean harm.

mod abuse;
mod access_log;
mod advertised;
mod cases;
mod clients;
mod containers;
mod datagrams;
mod every_call;
mod lapsed_rights;
mod loaded_state;
mod neighbours;
mod one_stream;
pub mod raw;
mod read_only;
mod renewed_certificates;
mod replaced_tokens;
pub mod rig;
mod setup;
mod switching;
