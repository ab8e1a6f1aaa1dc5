//! How many threads, readers and sockets a workload's load takes.

use std::time::Duration;

use anabranch_platform::DescriptorShares;
use anabranch_wire::rpc::ServerLimits;
use anyhow::{Result, ensure};

use crate::history::Reader;
use crate::store::KeyRange;
use crate::workload::{Burst, Workload};

/// These leave a thread mostly idle, so that it adds no latency of its own.
const EVENTS_PER_S_PER_TERMINAL_THREAD: f64 = 10e3;
const BYTES_PER_S_PER_TERMINAL_THREAD: f64 = 20e6;
const CLIENTS_PER_TERMINAL_THREAD: f64 = 1000.0;
/// With more for each core, waking a thread for every event would take much of a machine that the store needs.
const CROWDED_EVENTS_PER_S_PER_CORE: f64 = 4e3;
/// There, a thread takes so many times the load, and wakes for several events at once. That fills up to two thirds of it,
/// and the rest is for catching up.
const CROWDED_THREAD_FACTOR: f64 = 1.7;
/// That makes an event late by at most one part in this many of the limit on its latency, in which it counts.
const WAKE_UPS_PER_ACK_LIMIT: u32 = 50;
const MOST_WAKE_UP_SPACING: Duration = Duration::from_micros(500);
const BYTES_PER_S_PER_READER_SHARD: f64 = 25e6;
const MOST_READER_SHARDS: u32 = 64;

/// About how many sockets the whole load opens. A terminal needs a connection, a socket for datagrams, and now and then
/// another connection. A heavy client needs one for each host.
pub fn sockets(workload: &Workload) -> u64 {
    let heavy = u64::from(workload.workers()) + readers(workload, 1).len() as u64;
    u64::from(workload.terminals.clients) * 9 / 4 + heavy * u64::from(workload.hosts + 1)
}

/// The same while the cluster is slow, when most terminals dial an owner as well.
pub fn sockets_when_slow(workload: &Workload) -> u64 {
    sockets(workload) + u64::from(workload.terminals.clients) * 3 / 4
}

/// A terminal has a connection to one host, and a heavy client to each. Those that no host let in would try for ever.
pub fn require_room_at_hosts(workload: &Workload, open_files: u64) -> Result<()> {
    let heavy = workload.workers() as usize + readers(workload, 1).len();
    let needed = workload.terminals.clients.div_ceil(workload.hosts) as usize + heavy;
    let by_files = DescriptorShares::of(open_files as usize).clients;
    ensure!(
        needed <= by_files,
        "each host needs {needed} connections for clients, and a limit of {open_files} open files allows {by_files}; \
         raise it with `ulimit -Hn`, or use more hosts or fewer clients"
    );
    let by_memory = workload.memory_bytes.map(ServerLimits::for_memory).unwrap_or_default().connections;
    ensure!(
        needed <= by_memory,
        "each host needs {needed} connections for clients, and its memory allows {by_memory}; raise `memory_mb`"
    );
    Ok(())
}

/// Enough for the height of a burst.
pub fn terminal_threads(workload: &Workload, cores: usize) -> f64 {
    let terminals = &workload.terminals;
    let squeeze = |burst: Burst| 1.0 + burst.share * (burst.period.div_duration_f64(burst.width) - 1.0);
    let events_per_s = peak_events_per_s(workload) * terminals.burst.map_or(1.0, squeeze);
    let events_per_s = events_per_s / if is_crowded(workload, cores) { CROWDED_THREAD_FACTOR } else { 1.0 };
    (events_per_s / EVENTS_PER_S_PER_TERMINAL_THREAD)
        .max(events_per_s * terminals.mean_event_bytes() / BYTES_PER_S_PER_TERMINAL_THREAD)
        .max(f64::from(terminals.clients) / CLIENTS_PER_TERMINAL_THREAD)
}

/// How long a terminal thread lets pass between two wake-ups for events that are due.
pub fn wake_up_spacing(workload: &Workload, cores: usize) -> Duration {
    let limit = workload.limits.ack_p99.filter(|_| is_crowded(workload, cores)).unwrap_or_default();
    (limit / WAKE_UPS_PER_ACK_LIMIT).min(MOST_WAKE_UP_SPACING)
}

/// Whether the load shares a machine with the store, and is large for it.
fn is_crowded(workload: &Workload, cores: usize) -> bool {
    workload.client_machines == 0
        && peak_events_per_s(workload) > CROWDED_EVENTS_PER_S_PER_CORE * cores as f64
}

/// Every key range of every reader, with its stream. There are a power of two, so that they seldom divide a segment.
pub fn readers(workload: &Workload, parts: u32) -> Vec<(Reader, u32, KeyRange)> {
    let event_bytes = workload.terminals.mean_event_bytes();
    let wanted = peak_events_per_s(workload) * event_bytes.max(500.0) / BYTES_PER_S_PER_READER_SHARD;
    let shards = (wanted.ceil() as u32).max(parts).min(MOST_READER_SHARDS).next_power_of_two();

    let mut readers = vec![(Reader::Final, workload.last_stream(), shards)];
    readers.extend((0..workload.tail_readers).map(|index| (Reader::Tail(index), 0, shards)));
    readers.extend(
        workload
            .catchups
            .iter()
            .zip(0..)
            .map(|(row, index)| (Reader::Catchup(index), row.stream, 2 * shards)),
    );
    let audit_expires = workload.stages.audit.is_some() && workload.retention.is_some();
    readers.extend(audit_expires.then_some((Reader::Auditor, workload.audit_stream(), shards)));
    readers.extend(workload.streams().map(|stream| (Reader::Inspector(stream), stream, shards)));
    let divide =
        |(reader, stream, shards)| KeyRange::ALL.divide(shards).map(move |keys| (reader, stream, keys));
    readers.into_iter().flat_map(divide).collect()
}

fn peak_events_per_s(workload: &Workload) -> f64 {
    workload.terminals.rate.extremes(0.0..=workload.duration.as_secs_f64()).1
}
