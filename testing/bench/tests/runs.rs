//! Whole runs against real processes. They use the `anabranch` program that `cargo test --workspace` builds.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anabranch_processes::wait_for;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::{TempDir, tempdir};

const SMOKE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/smoke.toml");

/// Much of what smoke.toml leaves out, with no limit that depends on the machine's speed.
const MEDLEY: &str = r#"
    duration_s = 12
    client_machines = 2
    load = [[0, 200], [6, 600]]
    burst = [500, 50, 0.3]
    writers = 50
    clients = 5
    writer_life_s = 2
    accounts = 1000
    hot = [[2, 8, 3, 0.4, 2]]
    event_bytes = [[99, 64, 500], [1, 20000, 100000]]
    direct_share = 0.1
    stages = [[3, 300, "worker", false], [3, 500, "stage", true]]
    audit = [0.3, 3]
    abort_share = 0.1
    abandon_share = 0.1
    txn_timeout_s = 20
    segments = [[0, 3], [4, 8]]
    tail_readers = 1
    catchup = [[6, 1, 60]]
    faults = [
      { at_s = 1, role = "long_term", action = "slow", for_s = 2 },
      { at_s = 2, role = "clients", action = "drop", count = 3, for_s = 0.5 },
      { at_s = 2, role = "stage1", action = "pause", for_s = 1 },
      { at_s = 3, role = "log", action = "slow", mb_s = 0.1, for_s = 1 },
      { at_s = 4, on = "scale", role = "controller", action = "pause", for_s = 2 },
      { at_s = 7, on = "commit", role = "stage2", action = "crash", count = 2, for_s = 1 },
      { at_s = 9, role = "host", action = "wipe", for_s = 1 },
    ]
    ack_p99_ms = 0
    commit_p99_ms = 0
    stall_s = 0
    recover_s = 60
"#;

fn bench(folder: &TempDir, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_anabranch-bench"));
    command.current_dir(folder).args(arguments.split_whitespace()).stdout(Stdio::null());
    command
}

fn exit_code(mut command: Command) -> i32 {
    command.status().unwrap().code().unwrap()
}

fn report(folder: &TempDir) -> Value {
    serde_json::from_slice(&fs::read(folder.path().join("report.json")).unwrap()).unwrap()
}

/// Whether any process was started on `data`, or anything is in it.
fn remains(data: &Path) -> bool {
    let commands =
        fs::read_dir("/proc").unwrap().filter_map(|it| fs::read(it.ok()?.path().join("cmdline")).ok());
    commands
        .map(|command| String::from_utf8_lossy(&command).into_owned())
        .any(|it| it.contains(data.to_str().unwrap()))
        || fs::read_dir(data).unwrap().next().is_some()
}

fn with_workload(toml: &str) -> TempDir {
    let folder = tempdir().unwrap();
    fs::write(folder.path().join("workload.toml"), toml).unwrap();
    folder
}

#[test]
fn stages_keep_every_count_and_sum_through_the_medleys_faults() {
    let folder = with_workload(&MEDLEY.replace("client_machines = 2", "state = true"));
    let code = exit_code(bench(&folder, "run workload.toml --dir data --report report.json"));
    let report = report(&folder);
    assert_eq!(code, 0, "{} {}", report["violations"], report["misses"]);
    assert_eq!(report["events_verified"], report["events_sent"]);
}

#[test]
fn the_smoke_workload_passes_and_its_history_fails_once_an_event_is_taken_out() {
    let folder = with_workload(&fs::read_to_string(SMOKE).unwrap());
    let code =
        exit_code(bench(&folder, "run workload.toml --dir data --history history --report report.json"));
    let report = report(&folder);
    assert_eq!(
        (code, &report["pass"]),
        (0, &Value::Bool(true)),
        "{} {}",
        report["violations"],
        report["misses"]
    );
    assert_eq!(report["events_verified"], report["events_sent"]);
    for key in
        ["events_sent", "score", "transactions_committed", "takeovers", "peak_log_mb", "peak_memory_mb"]
    {
        assert!(report[key].as_f64().unwrap() > 0.0, "{key}");
    }
    assert_eq!(report["faults"][0]["pids"].as_array().unwrap().len(), 2);
    assert!(!remains(&folder.path().join("data")));
    assert_eq!(exit_code(bench(&folder, "check history")), 0);

    let index: Value =
        serde_json::from_slice(&fs::read(folder.path().join("history/part.json")).unwrap()).unwrap();
    let number = index["readings"].as_array().unwrap().iter().position(|it| it["reader"] == "final").unwrap();
    let table = folder.path().join(format!("history/seen-{number}.csv"));
    fs::write(&table, fs::read_to_string(&table).unwrap().trim_end().rsplit_once('\n').unwrap().0).unwrap();
    assert_eq!(exit_code(bench(&folder, "check history")), 1);
}

#[test]
fn every_event_is_verified_through_faults_with_tls_and_a_token() {
    let folder = with_workload(&MEDLEY.replace("client_machines = 2", ""));
    let code = exit_code(bench(
        &folder,
        "run workload.toml --tls --dir data --history history --report report.json",
    ));
    let report = report(&folder);
    assert_eq!(code, 0, "{} {}", report["violations"], report["misses"]);
    assert_eq!(report["events_verified"], report["events_sent"]);
    let log =
        |index| fs::read_to_string(folder.path().join(format!("history/logs/host-{index}.log"))).unwrap();
    let is_creation = |line: &str| line.contains("request=\"CreateToken") && line.contains(" done ");
    assert!((0..3).any(|index| log(index).lines().any(is_creation)));
}

/// Starts three storage machines and two client machines. Each test that does so has a `network` of its own.
fn start_parts(folder: &TempDir, network: u16) -> Vec<Child> {
    start_parts_with(folder, network, "", "")
}

/// All of 127.0.0.0/8 is this machine. These addresses are this process's own, so their ports are free.
fn machines() -> [String; 4] {
    let [_, high, middle, low] = (std::process::id() << 2).to_be_bytes();
    [0, 1, 2, 3].map(|index| format!("127.{high}.{middle}.{}", low + index))
}

fn start_parts_with(folder: &TempDir, network: u16, flags: &str, servers_flags: &str) -> Vec<Child> {
    let [a, b, c, director] = machines();
    let port = 7400 + 100 * network;
    let start = |part: String| {
        bench(folder, &format!("{part} workload.toml --director {director}:{port} --history out{flags}"))
            .spawn()
            .unwrap()
    };
    let servers = (0..3).map(|index| {
        start(format!(
            "servers --index {index} --machines {a},{b},{c} --port {port} --dir data{servers_flags}"
        ))
    });
    let loads =
        (0..2).map(|index| start(format!("load --index {index} --hosts {a}:{port},{b}:{port},{c}:{port}")));
    servers.chain(loads).collect()
}

/// For each process that works in `place`, by id, whether it is frozen now.
fn frozen_processes(place: &Path) -> impl Iterator<Item = (u64, bool)> {
    fs::read_dir("/proc").unwrap().filter_map(move |entry| {
        let folder = entry.ok()?.path();
        let pid = folder.file_name()?.to_str()?.parse().ok()?;
        fs::read_link(folder.join("cwd")).ok().filter(|it| it.starts_with(place))?;
        Some((pid, fs::read_to_string(folder.join("stat")).ok()?.contains(") T ")))
    })
}

#[test]
fn a_stutter_freezes_the_same_processes_over_and_over_on_separate_machines() {
    let folder = with_workload(
        r#"duration_s = 8
        client_machines = 2
        load = [[0, 200]]
        stages = [[2, 300, "worker", true]]
        faults = [
          { at_s = 1, on = "commit", role = "host", action = "stutter", stop_ms = 150, every_ms = 300, for_s = 6 },
          { at_s = 1, role = "controller", action = "stutter", for_s = 6 },
        ]
        ack_p99_ms = 0
        commit_p99_ms = 0
        stall_s = 0"#,
    );
    let (mut parts, mut states) = (start_parts(&folder, 1), BTreeMap::<u64, Vec<bool>>::new());
    let ended = wait_for("the run", || {
        for (pid, frozen) in frozen_processes(folder.path()) {
            states.entry(pid).or_default().push(frozen);
        }
        Ok(parts.iter_mut().all(|part| part.try_wait().unwrap().is_some()).then_some(()))
    });
    ended.unwrap();
    let code = exit_code(bench(&folder, "merge out --report report.json"));
    let report = report(&folder);
    assert_eq!(code, 0, "{} {}", report["violations"], report["misses"]);
    assert!(report["faults"][0]["triggered_s"].is_f64() && report["commit_stall_s"].as_f64() > Some(0.0));

    let hit = report["faults"].as_array().unwrap().iter().flat_map(|fault| fault["pids"].as_array().unwrap());
    let hit: BTreeSet<_> = hit.map(|pid| pid.as_u64().unwrap()).collect();
    assert_eq!(hit.len(), 3);
    assert!(hit.iter().all(|pid| states.contains_key(pid)));
    for (pid, states) in states {
        let resumed = states.windows(2).filter(|pair| pair == &[true, false]).count();
        assert!(if hit.contains(&pid) { resumed >= 3 } else { resumed == 0 }, "{pid}: {resumed} times");
    }
}

#[test]
fn parts_that_are_started_one_by_one_merge_into_one_report() {
    let folder = with_workload(MEDLEY);
    let parts = start_parts(&folder, 0);
    let ended: Vec<_> = parts.into_iter().map(|mut part| part.wait().unwrap().code()).collect();
    assert_eq!(ended, [Some(0); 5]);
    assert!(!remains(&folder.path().join("data")));

    let code = exit_code(bench(&folder, "merge out --report report.json"));
    let report = report(&folder);
    assert_eq!(code, 0, "{} {}", report["violations"], report["misses"]);
    assert_eq!(report["events_verified"], report["events_sent"]);
    assert_eq!(report["faults"].as_array().unwrap().len(), 7);
    fs::remove_dir_all(folder.path().join("out/servers-1")).unwrap();
    assert_eq!(exit_code(bench(&folder, "merge out")), 2);
}

#[test]
fn parts_run_as_a_secure_cluster_on_etcd_and_report_their_requests() {
    let folder = with_workload(
        "duration_s = 3\nclient_machines = 2\nload = [[0, 200]]\nstages = []\nack_p99_ms = 0\nstall_s = 0
        faults = [{ at_s = 1, role = \"host\", action = \"crash\", for_s = 1 }]",
    );
    let authority = anabranch_tls::Authority::open(&folder.path().join("certs")).unwrap();
    for (index, address) in machines().iter().enumerate() {
        authority.issue(&[&format!("machine-{index}"), address]).unwrap();
    }
    let parts = start_parts_with(&folder, 2, " --certs certs", " --registry etcd");
    let ended: Vec<_> = parts.into_iter().map(|mut part| part.wait().unwrap().code()).collect();
    assert_eq!(ended, [Some(0); 5]);

    let code = exit_code(bench(&folder, "merge out --report report.json"));
    let report = report(&folder);
    assert_eq!(code, 0, "{} {}", report["violations"], report["misses"]);
    assert!(report["registry_requests_per_s"].as_f64() > Some(0.0));
    assert!(report["storage_requests_per_gb"].as_f64() > Some(0.0));
}

#[test]
fn a_load_is_spread_over_enough_processes_that_no_client_goes_without_a_socket() {
    const OPEN_FILES: usize = 1000;
    let folder = with_workload(
        "duration_s = 3\nload = [[0, 2000]]\nclients = 600\nwriters = 600\nstages = []\nack_p99_ms = 0\nstall_s = 0",
    );
    let script = format!("ulimit -n {OPEN_FILES} && exec \"$0\" run workload.toml --report report.json");
    let mut shell = Command::new("sh");
    shell.current_dir(&folder).args(["-c", &script, env!("CARGO_BIN_EXE_anabranch-bench")]);
    let (mut run, mut most_open) = (shell.spawn().unwrap(), 0);
    let status = wait_for("the run", || {
        most_open = most_open.max(fs::read_dir(format!("/proc/{}/fd", run.id())).map_or(0, Iterator::count));
        Ok(run.try_wait()?)
    });
    assert!(status.unwrap().success());
    assert!((1..OPEN_FILES * 9 / 10).contains(&most_open), "{most_open}");
}

#[test]
fn a_load_with_more_clients_than_the_hosts_have_open_files_for_is_refused() {
    let folder = with_workload("clients = 3000\nwriters = 3000");
    let script = "ulimit -n 1000 && exec \"$0\" run workload.toml";
    let mut shell = Command::new("sh");
    let output = shell
        .current_dir(&folder)
        .args(["-c", script, env!("CARGO_BIN_EXE_anabranch-bench")])
        .output()
        .unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("1000 open files"), "{output:?}");
}

#[test]
fn clients_that_connect_only_at_time_0_have_every_event_verified() {
    let folder = with_workload(
        "duration_s = 2\nload = [[0, 2000]]\ncold_start = true\nstages = []\nack_p99_ms = 0\nstall_s = 0",
    );
    assert_eq!(exit_code(bench(&folder, "run workload.toml --tls --report report.json")), 0);
    assert!(report(&folder)["events_verified"].as_u64() > Some(3000));
}

#[test]
fn a_run_that_is_interrupted_or_killed_leaves_nothing_behind() {
    for signal in [Signal::INT, Signal::KILL] {
        let folder = with_workload("duration_s = 1000\nload = [[0, 10]]");
        let data = folder.path().join("data");
        let mut run = bench(&folder, "run workload.toml --dir data").spawn().unwrap();
        let last_log = data.join(format!("anabranch_bench_{}/logs/controller-2.log", run.id()));
        wait_for("the servers to start", || Ok(last_log.exists().then_some(()))).unwrap();
        kill_process(Pid::from_child(&run), signal).unwrap();
        let code = run.wait().unwrap().code();
        if signal == Signal::INT {
            assert_eq!((code, remains(&data)), (Some(2), false));
        }
        wait_for("the sweeper", || Ok((!remains(&data)).then_some(()))).unwrap();
    }
}

#[test]
fn a_missed_limit_is_reported_and_a_workload_that_cannot_run_is_refused() {
    let folder =
        with_workload("duration_s = 6\nload = [[0, 100]]\nstages = []\nack_p99_ms = 0.001\nstall_s = 0");
    assert_eq!(exit_code(bench(&folder, "run workload.toml --report report.json")), 1);
    let report = report(&folder);
    assert!(report["misses"][0].as_str().unwrap().starts_with("ack_p99_ms"), "{}", report["misses"]);
    assert_eq!(report["violations"], Value::Array(Vec::new()));

    for toml in ["speed = 1", "client_machines = 1"] {
        assert_eq!(exit_code(bench(&with_workload(toml), "run workload.toml")), 2);
    }
}

#[test]
fn the_floor_moves_every_byte_both_in_bulk_and_as_messages() {
    let folder = with_workload("duration_s = 1\nload = [[0, 4000]]\ntail_readers = 1\nstages = []");
    assert_eq!(exit_code(bench(&folder, "floor workload.toml --dir data --report report.json")), 0);
    let report = report(&folder);
    assert_eq!(report["events"], 4000);
    for cost in [&report, &report["with_messages"]] {
        assert!(cost["score"].as_f64().unwrap() > 0.0 && cost["run_s"].as_f64().unwrap() > 0.99, "{cost}");
    }
    assert!(!remains(&folder.path().join("data")));
}

#[test]
fn plain_writes_are_read_back() {
    let folder = tempdir().unwrap();
    assert_eq!(exit_code(bench(&folder, "plain --mb 20 --seconds 1000 --dir data --report report.json")), 0);
    let report = report(&folder);
    assert_eq!(report["events_verified"], report["events_sent"]);
    assert!(report["events_sent"].as_u64().unwrap() > 18_000);
    assert!(!remains(&folder.path().join("data")));
}
