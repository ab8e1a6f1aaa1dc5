//! The leader's view, cut down to what the page shows. Counters go as they are, and the page makes rates of them.

use std::cmp::Reverse;

use anabranch_model::Latencies;
use anabranch_wire::calls::control::{
    GroupDescription, HostStatus, LogServerStatus, Problem, TxnStatus, TxnSummary,
};
use anabranch_wire::calls::orders::{ContainerReport, Phase};
use serde_json::{Value, json};

use super::View;
use crate::json::summary;

/// Of the groups furthest behind, and of the oldest transactions.
const ROWS_SHOWN: usize = 8;

pub fn overview(View { taken, status, contents }: &View) -> Value {
    let mut overview = json!({
        "taken_us": taken,
        "leader": status.leader,
        "problems": Problem::summarize(&status.problems).iter().map(problem).collect::<Value>(),
        "bounds_us": Latencies::BOUNDS_US,
        "commits": status.commits.counts,
        "merges": status.merges.counts,
        "merge_delay_us": status.merge_delay.as_micros() as u64,
        "open_transactions": status.open_transactions,
        "hosts": status.hosts.iter().map(|it| with_problem(host(it), &status.problems)).collect::<Value>(),
        "log_servers": status.log_servers.iter().map(|it| with_problem(log_server(it), &status.problems)).collect::<Value>(),
    });
    match contents {
        Ok(contents) => {
            overview["streams"] = contents.streams.iter().map(summary).collect();
            overview["groups"] =
                first_by(&contents.groups, |it| Reverse((it.lag_seconds, it.lag_bytes))).map(group).collect();
            overview["transactions"] =
                first_by(&contents.transactions, |it| it.began).map(transaction).collect();
        }
        Err(error) => overview["trouble"] = error.to_string().into(),
    }
    overview
}

fn problem(problem: &Problem) -> Value {
    let tone = if problem.cause.is_failure() { "bad" } else { "warn" };
    json!({ "tone": tone, "text": problem.to_string(), "state": problem.detail })
}

/// Adds a node's worst problem, if it has one.
fn with_problem(mut node: Value, problems: &[Problem]) -> Value {
    node["problem"] = problems.iter().find(|it| node["name"] == it.subject).map(problem).into();
    node
}

fn first_by<T, K: Ord>(rows: &[T], key: impl Fn(&T) -> K) -> impl Iterator<Item = &T> {
    let mut rows: Vec<_> = rows.iter().collect();
    rows.sort_by_key(|row| key(row));
    rows.into_iter().take(ROWS_SHOWN)
}

fn host(host: &HostStatus) -> Value {
    json!({
        "name": host.name,
        "address": host.address,
        "up": host.up,
        "verdict": host.verdict.map(|it| it.to_string()),
        "acknowledgements": host.acknowledgements.counts,
        "containers": host.containers.iter().map(container).collect::<Value>(),
    })
}

fn log_server(server: &LogServerStatus) -> Value {
    let mut value = json!(server);
    value["verdict"] = server.verdict.map(|it| it.to_string()).into();
    value
}

fn container(report: &ContainerReport) -> Value {
    json!({
        "id": report.container,
        "epoch": report.epoch,
        "trouble": (report.phase != Phase::Serving).then(|| report.phase.to_string()),
        "throttled": report.throttled,
        "backlog_bytes": report.backlog_bytes,
        "appended": report.appended,
        "segments": report.segments.len(),
    })
}

fn group(group: &GroupDescription) -> Value {
    json!({ "name": group.name, "stream": group.stream, "members": group.members.len(), "lag_bytes": group.lag_bytes, "lag_seconds": group.lag_seconds })
}

fn transaction(transaction: &TxnSummary) -> Value {
    json!({
        "id": transaction.txn,
        "state": match transaction.status {
            TxnStatus::Open => "open",
            TxnStatus::Preparing => "preparing",
            TxnStatus::Committed(_) => "merging",
            _ => "committing",
        },
        "began_us": transaction.began,
        "participants": transaction.participants,
        "receipts": transaction.receipts,
    })
}
