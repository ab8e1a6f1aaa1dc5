use std::time::Duration;

use anabranch_client::{Client, WorkerOptions};
use anabranch_processes::wait_for;

use crate::shell::Shell;

#[test]
fn a_transaction_of_several_commands_appears_only_when_it_commits() {
    let shell = Shell::with_streams(&["a", "b"]);
    let txn = shell.run("txn begin");
    shell.pipe("debit", &format!("write a --txn {txn}"));
    shell.run("stream scale a 9");
    shell.pipe("credit", &format!("write b --txn {txn}"));
    assert_eq!(shell.run(&format!("txn renew {txn}")), "open");
    assert_eq!(shell.json("txn list")[0]["still_writing"], 0);
    assert_eq!(shell.run("read a") + &shell.run("read b"), "");

    let committed = shell.json(&format!("txn commit {txn} --writes 2"));
    assert_eq!(shell.json(&format!("txn commit {txn}")), committed);
    assert_eq!(shell.json(&format!("txn commit {txn} --wait-until-readable")), committed);
    assert_eq!(shell.json(&format!("txn status {txn}")), committed);
    shell.fails("", &format!("txn abort {txn}"), "has committed");
    assert_eq!(shell.json("read a")[0]["stored"]["commit"], committed[0]["commit"]);
    assert_eq!(shell.run("read a") + &shell.run("read b"), "debitcredit");
}

#[test]
fn a_transaction_that_was_aborted_or_timed_out_cannot_commit() {
    let shell = Shell::with_streams(&["s"]);
    for end in ["txn abort", "txn renew --timeout 1s"] {
        let txn = shell.run("txn begin");
        shell.pipe("never", &format!("write s --txn {txn}"));
        shell.run(&format!("{end} {txn}"));
        let aborted = || shell.json(&format!("txn status {txn}"))[0]["status"] == "aborted";
        wait_for("the end", || Ok(aborted().then_some(()))).unwrap();
        shell.fails("", &format!("txn commit {txn}"), "was aborted");
    }
    assert_eq!(shell.run("read s"), "");
}

#[test]
fn an_atomic_write_stores_all_of_its_input_or_none() {
    let shell = Shell::with_streams(&["s"]);
    let write = "write s --atomic --key-separator ,";
    shell.fails("k,1\nk,2\nbad\n", write, "event 3 (nothing of the transaction is stored)");
    assert!(shell.json("txn list").is_empty());
    shell.pipe("k,3\nk,4\n", write);
    assert_eq!(shell.run("read s"), "3\n4");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_group_shows_its_members_and_position_and_is_deleted_only_when_empty() {
    let shell = Shell::with_streams(&["s"]);
    shell.pipe("done", "write s");
    let stream = Client::connect(&shell.hosts).await.unwrap().stream("s").await.unwrap();
    let hour = Duration::from_secs(3600);
    let options = WorkerOptions { name: Some("ada".into()), commit_every: hour, ..WorkerOptions::default() };
    let mut worker = stream.worker("g", options).await.unwrap();
    worker.next_batch().await.unwrap();
    assert_eq!(shell.json("group list")[0]["members"][0]["name"], "ada");
    assert!(shell.run("group describe g").contains("100.0%"));
    shell.fails("", "group delete g", "member");

    worker.finish_batch();
    worker.leave().await.unwrap();
    shell.pipe("to do", "write s");
    let position = shell.json("group describe g")[0]["position"].clone();
    assert_eq!(shell.run(&format!("read s --from {}", position.as_str().unwrap())), "to do");
    shell.run("group delete g");
    shell.fails("", "group describe g", "does not exist");
    shell.fails("", "group delete g", "does not exist");
}

#[test]
fn rotating_the_key_aborts_an_open_transaction() {
    let shell = Shell::with_streams(&["s"]);
    let txn = shell.run("txn begin");
    shell.pipe("never", &format!("write s --txn {txn}"));
    shell.run("node rotate-key");
    shell.fails("", &format!("txn commit {txn} --writes 1"), "replaced the key");
    assert_eq!(shell.run("read s"), "");
}
