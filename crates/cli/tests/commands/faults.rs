use std::fs;

use anabranch_processes::{Plan, Role, wait_for};

use crate::shell::{Shell, numbers};

#[test]
fn a_cluster_on_etcd_outlives_a_wiped_log_server_and_a_frozen_host() {
    let mut shell = Shell::with_plan(&["s"], |plan| Plan { etcd: true, file_stores: 2, ..plan });
    shell.pipe(numbers(0..100), "write s");
    let log_server = shell.node(Role::LogServer, 0);
    log_server.wipe().unwrap();
    assert!(!log_server.folder.exists());
    log_server.restart().unwrap();
    for host in 0..3 {
        shell.node(Role::Host, host as usize).process.freeze().unwrap();
        shell.pipe(numbers(100 + host..101 + host), "write s");
        shell.node(Role::Host, host as usize).process.resume().unwrap();
    }
    assert_eq!(shell.run("read s"), numbers(0..103).trim_end());
}

#[test]
fn a_damaged_long_term_object_is_reported_and_never_printed() {
    const WORD: &[u8] = b"precious";
    let one_host = |plan| Plan { hosts: 1, ..plan }.flag(Role::Host, "--tier-after=100ms");
    let mut shell = Shell::with_plan(&["s"], one_host);
    shell.pipe(WORD, "write s");
    let folder = shell.node(Role::FileStore, 0).folder.clone();
    let tiered = || {
        let objects = fs::read_dir(&folder)?.map(|entry| entry.unwrap().path());
        let object = objects.into_iter().find(|path| path.to_string_lossy().contains("stream-"));
        Ok(object.filter(|_| shell.json("status")[0]["hosts"][0]["containers"][0]["backlog_bytes"] == 0))
    };
    let object = wait_for("tiering", tiered).unwrap();
    let mut bytes = fs::read(&object).unwrap();
    let at = bytes.windows(WORD.len()).position(|window| window == WORD).unwrap();
    bytes[at] ^= 1;
    fs::write(&object, bytes).unwrap();

    // Empties its cache.
    shell.node(Role::Host, 0).restart().unwrap();
    shell.fails("", "read s", "damaged");
}

#[test]
fn a_host_that_is_given_other_long_term_storage_stops_and_leaves_nothing_there() {
    let mut shell = Shell::with_plan(&["s"], |plan| plan.flag(Role::Host, "--tier-after=100ms"));
    shell.pipe(numbers(0..100), "write s");
    let [registry, store] = [Role::Registry, Role::FileStore].map(|role| shell.node(role, 0).address.clone());
    let store_folder = shell.node(Role::FileStore, 0).folder.clone();
    let is_an_object = |file: fs::DirEntry| file.file_name().to_string_lossy().contains("+container-");
    wait_for("tiering", || Ok(fs::read_dir(&store_folder)?.flatten().any(is_an_object).then_some(())))
        .unwrap();

    let folder = tempfile::TempDir::new().unwrap();
    for other in [folder.path().display().to_string(), format!("file-store://{store},{store}")] {
        let host = format!("host --name stray --registry {registry} --long-term {other}");
        let output = shell.command(&host).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains("not the cluster's long-term storage"), "{said}");
    }
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
    assert_eq!(shell.run("read s"), numbers(0..100).trim_end());
}

#[test]
fn the_exit_code_says_whether_a_command_may_have_taken_effect() {
    let mut shell = Shell::with_streams(&["s"]);
    let code = |shell: &Shell, input: &str, words: &str| {
        let output = shell.output(input.as_bytes(), words);
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!(said.contains("try again"), output.status.code() == Some(3), "{words}: {said}");
        output.status.code().unwrap()
    };
    assert_eq!(code(&shell, "", "stream create s"), 1);
    assert_eq!(code(&shell, "", "txn commit 999"), 1);
    assert_eq!(code(&shell, "{\"data\": 1}\nnot JSON", "write s --json"), 4);
    let txn = shell.run("txn begin");
    shell.run(&format!("txn commit {txn} --writes 0"));
    (0..3).for_each(|index| shell.node(Role::LogServer, index).process.kill().unwrap());
    assert_eq!(code(&shell, "", "stream list --wait 1s"), 3);
    assert_eq!(code(&shell, "", &format!("txn commit {txn} --wait 1s")), 4);
}

#[test]
fn a_command_says_why_it_waits_and_when_that_has_ended() {
    let mut shell = Shell::with_streams(&["s"]);
    (0..3).for_each(|index| shell.node(Role::LogServer, index).process.kill().unwrap());
    let mut command = shell.start("stream create other");
    let mut said = command.complaints();
    let first = said.next().unwrap();
    assert!(first.contains("waiting for the controller") && first.contains("quorum"), "{first}");
    (0..3).for_each(|index| shell.node(Role::LogServer, index).restart().unwrap());
    assert!(said.any(|line| line.contains("no longer waiting for the controller")));
    assert!(command.0.wait().unwrap().success());
}
