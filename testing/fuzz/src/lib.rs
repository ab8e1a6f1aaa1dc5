//! Hostile bytes for everything that reads from a socket or a disk.
//!
//! A target turns any input into one attack on the real code, and panics if that code panics, hangs, delivers wrong
//! bytes or cannot go on afterwards. `make test` gives each target seeded random inputs, and `make fuzz` lets coverage
//! choose them. Random bytes would stop at the first checksum, so most targets start from something valid and bend it.

mod backups;
mod caller;
mod clients;
mod compressed_objects;
mod datagrams;
mod dice;
mod encrypted_datagrams;
mod frames;
pub mod gateway;
mod http;
mod journal;
mod kafka;
mod kafka_groups;
mod names;
mod objects;
mod released_records;
mod rig;
mod servers;
mod settings;
mod texts;
mod times;
mod tls_records;
mod values;

pub use dice::Dice;

pub type Target = fn(Dice);

pub const TARGETS: &[(&str, Target)] = &[
    ("backups", backups::files),
    ("batches", journal::batches),
    ("client-calls", clients::calls),
    ("compressed-objects", compressed_objects::tables_and_frames),
    ("datagrams", datagrams::datagrams),
    ("encrypted-datagrams", encrypted_datagrams::encrypted_datagrams),
    ("file-store-calls", servers::file_store_calls),
    ("frames", frames::frames),
    ("http", http::requests),
    ("journal", journal::files),
    ("kafka-batches", kafka::batches),
    ("kafka-groups", kafka_groups::requests),
    ("kafka-requests", kafka::requests),
    ("log-server-calls", servers::log_server_calls),
    ("names", names::names),
    ("objects", objects::blocks_and_pages),
    ("registry-calls", servers::registry_calls),
    ("released-records", released_records::records),
    ("settings", settings::settings),
    ("table-calls", clients::tables::calls),
    ("table-requests", http::tables::requests),
    ("texts", texts::texts),
    ("times", times::times),
    ("tls-records", tls_records::records),
    ("values", values::values),
];

pub fn target(name: &str) -> Target {
    TARGETS.iter().find(|target| target.0 == name).expect("no target has that name").1
}

const PORT: u16 = 7400;
const SECOND: std::time::Duration = std::time::Duration::from_secs(1);
