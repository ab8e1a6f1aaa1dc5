//! A host: the process that owns containers, and that clients talk to.
//!
//! `state/` is what a container's log describes, without I/O. `container/` runs one on its log, its cache and
//! long-term storage. The files here route each request to the container that it is for, wherever that is.

mod access;
mod badge;
mod beat;
mod burst;
mod checkup;
mod claim;
mod container;
mod datagrams;
mod departures;
mod forward;
mod haul;
mod host;
mod lobby;
mod probes;
mod pull;
mod relay;
mod rounds;
mod routes;
mod settings;
mod state;
mod subscription;
mod successor;
mod tenancy;
mod tickets;
mod tuning;
mod unsent;
mod verdicts;
mod write;

pub use host::run;
pub use settings::Settings;
