//! The metrics of the cluster as a whole. Only the leader gives them, so nothing is counted twice.

use anabranch_platform::{Metric, Reading};
use anabranch_wire::calls::control::Cause;

use crate::page::View;

const PROBLEMS: Metric = Metric::new("problems", "How many problems of this cause the status tells of");
const HOST_UP: Metric = Metric::new("host_up", "1 if the leader hears from the host");
const LOG_SERVER_UP: Metric = Metric::new("log_server_up", "1 if the log server answers the leader");
const HOST_SICK: Metric = Metric::new("host_sick", "1 while a verdict keeps load off the host");
const LOG_SERVER_SICK: Metric = Metric::new("log_server_sick", "1 while a verdict keeps logs off the server");
const OPEN: Metric = Metric::new("open_transactions", "Transactions that have not ended");
const OLDEST: Metric = Metric::new("oldest_transaction_age_seconds", "Of the oldest open transaction, or 0");
const MERGE_DELAY: Metric =
    Metric::new("merge_delay_seconds", "Since the decision of the oldest commit that is not merged, or 0");
const SEGMENTS: Metric = Metric::new("stream_segments", "Segments in the stream's latest epoch");
const STREAM_BYTES: Metric = Metric::new("stream_bytes", "What the stream retains");
const LAG: Metric = Metric::new("group_lag_bytes", "What lies past the group's committed position");
const LAG_EVENTS: Metric = Metric::new("group_lag_events", "The same in events, by their mean size");
const LAG_SECONDS: Metric =
    Metric::new("group_lag_seconds", "How long the oldest of that has been readable, at least");
const LAG_LIMIT: Metric =
    Metric::new("group_lag_limit_seconds", "The lag past which its members are stuck, or are not keeping up");
const MEMBERS_BEHIND: Metric =
    Metric::new("group_members_behind", "Members whose own lag is past that limit");
const MEMBERS: Metric = Metric::new("group_members", "Members of the group");

pub fn readings(View { status, contents, taken }: &View) -> Vec<Reading> {
    let mut readings = vec![OPEN.is(status.open_transactions), MERGE_DELAY.is(status.merge_delay.as_secs())];
    readings.extend(Cause::all().map(|(cause, name)| {
        PROBLEMS.is(status.problems.iter().filter(|it| it.cause == cause).count() as u64).of("cause", name)
    }));
    for host in &status.hosts {
        let both = [HOST_UP.is(host.up), HOST_SICK.is(host.verdict.is_some())];
        readings.extend(both.map(|reading| reading.of("host", &host.name)));
    }
    for server in &status.log_servers {
        let both = [LOG_SERVER_UP.is(server.room.is_some()), LOG_SERVER_SICK.is(server.verdict.is_some())];
        readings.extend(both.map(|reading| reading.of("log_server", &server.name)));
    }
    let Ok(contents) = contents else { return readings };
    let ages_us = contents.transactions.iter().map(|transaction| taken.0.saturating_sub(transaction.began.0));
    readings.push(OLDEST.is(ages_us.max().unwrap_or(0) / 1_000_000));
    for stream in &contents.streams {
        let both = [SEGMENTS.is(stream.segments), STREAM_BYTES.is(stream.bytes)];
        readings.extend(both.map(|reading| reading.of("stream", &stream.name)));
    }
    for group in &contents.groups {
        let known = [
            LAG_SECONDS.is(group.lag_seconds),
            LAG_LIMIT.is(group.lag_limit_seconds()),
            MEMBERS.is(group.members.len() as u64),
            MEMBERS_BEHIND.is(group.members_behind() as u64),
        ];
        let bytes = (!group.is_lag_unknown).then(|| LAG.is(group.lag_bytes));
        let all = bytes.into_iter().chain(known).chain(group.lag_events.map(|events| LAG_EVENTS.is(events)));
        readings.extend(all.map(|reading| reading.of("group", &group.name)));
    }
    readings
}
