//! Headers, tombstones, compaction, and reading by key or time.

use anabranch_client::{Client, WorkerOptions};
use serde_json::{Value, json};

use crate::shell::Shell;

#[test]
fn headers_and_tombstones_survive_a_copy_through_json() {
    let shell = Shell::with_streams(&["s", "copy"]);
    shell.pipe(
        r#"{"key": "k", "data": "1", "headers": [{"name": "\"", "value_base64": "/w=="}]}"#,
        "write s --json --header a=b=c",
    );
    shell.pipe("k\n", "write s --tombstones");
    shell.fails(r#"{"data": "1", "tombstone": true}"#, "write s --json", "a tombstone cannot have a payload");
    shell.pipe(shell.run("read s --json"), "write copy --json");
    let events = Vec::from_iter(shell.run("read copy --json").lines().map(|it| it.parse::<Value>().unwrap()));
    assert_eq!(
        events[0]["headers"],
        json!([{ "name": "\"", "value_base64": "/w==" }, { "name": "a", "value": "b=c" }])
    );
    assert_eq!([&events[0]["tombstone"], &events[1]["tombstone"]], [&Value::Null, &json!(true)]);
    assert!(events[0]["stored"]["id"].as_str().unwrap() < events[1]["stored"]["id"].as_str().unwrap());
}

#[test]
fn a_stream_is_read_from_a_time_and_by_key() {
    let shell = Shell::with_streams(&["s"]);
    let line = |second: u64| {
        format!(
            "{}\n",
            json!({ "key": (second % 2).to_string(), "data": second, "time_us": second * 1_000_000 })
        )
    };
    shell.pipe((0..8).map(line).collect::<String>(), "write s --json");
    shell.pipe("now", "write s --key 1");
    assert_eq!(shell.run("read s --key 0 --from 1970-01-01T01:00:04+01:00"), "4\n6");
    assert_eq!(shell.run("read s --from 1hago"), "now");
    assert_eq!(shell.run("read s --key 0 --latest"), "6");
    assert_eq!(shell.run("read s --key 2 --latest"), "");
}

#[test]
fn real_hosts_compact_a_stream() {
    let shell = Shell::with_streams(&[]);
    shell.fails("", "stream create s --compact --retain-for 1h", "cannot have a retention limit");
    assert!(shell.run("stream create s --segments 1 --compact").contains("each key's latest"));
    let lines = (0..100_000).map(|number| format!("{},{number}\n", number % 3));
    shell.pipe(lines.collect::<String>(), "write s --key-separator , --atomic");
    let is_compacted = || shell.run("read s --count 4") == "99997\n99998\n99999";
    anabranch_processes::wait_for("a pass", || Ok(is_compacted().then_some(()))).unwrap();
}

#[test]
fn lines_without_a_key_are_not_written_to_a_compacted_stream() {
    let shell = Shell::with_streams(&[]);
    shell.run("stream create s --compact");
    shell.fails("a,1\n", "write s", "line 1 has no key");
    assert_eq!(shell.run("read s"), "");
}

#[tokio::test]
async fn a_stream_that_workers_read_is_deleted_only_by_force() {
    let shell = Shell::with_streams(&["s"]);
    let stream = Client::connect(&shell.hosts).await.unwrap().stream("s").await.unwrap();
    let options = WorkerOptions { member_timeout: std::time::Duration::from_secs(600), ..Default::default() };
    let _worker = stream.worker("scoring", options).await.unwrap();
    shell.fails_with(&[1], "", "stream delete s", "group scoring would be deleted, with its running workers");
    shell.run("stream delete s --force");
}

#[test]
fn a_lines_empty_key_is_refused_though_the_flag_gives_one() {
    let shell = Shell::with_streams(&["s --compact"]);
    shell.fails(r#"{"key": "", "data": 1}"#, "write s --json --key k", "has no key");
    shell.fails(",1", "write s --key-separator , --key k", "has no key");
    assert_eq!(shell.run("read s"), "");
}
