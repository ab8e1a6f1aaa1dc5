//! Runs against real Kafka brokers. They need the `kafka` feature, and what `make build-kafka` fetches.
#![cfg(feature = "kafka")]

use std::fs;
use std::process::Command;

use serde_json::Value;

/// All that the benchmark can ask of Kafka, with no limit that depends on the machine's speed.
const MEDLEY: &str = r#"
    duration_s = 20
    load = [[0, 300]]
    clients = 4
    accounts = 1000
    direct_share = 0.1
    stages = [[3, 500, "worker", true], [2, 700, "aligned", false]]
    audit = [0.3, 3]
    abort_share = 0.2
    segments = [[0, 6]]
    tail_readers = 1
    faults = [
      { at_s = 6, role = "host", action = "crash", for_s = 3 },
      { at_s = 25, role = "host", action = "pause", for_s = 2 },
    ]
    ack_p99_ms = 0
    commit_p99_ms = 0
    stall_s = 0
"#;

/// Gives the exit code, and the report if there is one.
fn bench(toml: &str, arguments: &str) -> (i32, Value) {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("workload.toml"), toml).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_anabranch-bench"));
    command
        .current_dir(&folder)
        .args(arguments.split_whitespace())
        .args(["--dir=data", "--report=report.json"]);
    let code = command.arg("--kafka-set=run.warm_up_s=1").status().unwrap().code().unwrap();
    let report = fs::read(folder.path().join("report.json"));
    (code, report.map_or(Value::Null, |json| serde_json::from_slice(&json).unwrap()))
}

#[test]
fn every_event_gets_through_aborts_a_crash_and_a_pause() {
    run_medley("kafka", 2);
}

#[test]
fn every_event_gets_through_the_stores_own_listeners() {
    run_medley("anabranch-as-kafka", 4);
}

fn run_medley(store: &str, struck: usize) {
    let (code, report) = bench(MEDLEY, &format!("run workload.toml --store {store}"));
    assert_eq!(code, 0, "{} {}", report["violations"], report["misses"]);
    assert_eq!(report["events_verified"], report["events_sent"]);
    assert_eq!(report["widest_commit_segments"], 7);
    assert_eq!(report["faults"].as_array().unwrap().len(), struck);
    assert!(report["transactions_not_committed"].as_u64().unwrap() > 0);
}

#[test]
fn plain_writes_are_read_back() {
    let (code, report) = bench("", "plain --mb 50 --seconds 1000 --store kafka-no-fsync");
    assert_eq!(code, 0, "{report}");
    assert!(report["events_verified"].as_u64().unwrap() > 45_000);
}

#[test]
fn a_workload_that_scales_is_refused() {
    assert_eq!(bench("segments = [[0, 4], [5, 8]]", "run workload.toml --store kafka"), (2, Value::Null));
}
