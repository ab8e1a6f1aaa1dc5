//! Scripts act on exit codes, so a code must be true even when nothing can be printed.

use std::fs::File;
use std::process::Stdio;

use crate::shell::Shell;

/// Runs a command whose stdout and stderr are both on a full disk.
fn code_without_output(shell: &Shell, words: &str) -> Option<i32> {
    let full = || File::options().write(true).open("/dev/full").unwrap();
    shell.command(words).stdin(Stdio::null()).stdout(full()).stderr(full()).status().unwrap().code()
}

#[test]
fn every_command_that_changes_something_says_so_though_it_cannot_print() {
    let shell = Shell::with_streams(&[]);
    let changes = [
        "stream create s",
        "stream configure s --retain-for 1d",
        "stream scale s 2",
        "write s",
        "txn begin",
        "txn renew 1",
        "txn abort 1",
        "txn begin",
        "txn commit 2 --writes 0",
        "node drain host host-2",
        "node undrain host host-2",
        "node rotate-key",
        "stream delete s",
    ];
    for words in changes {
        assert_eq!(code_without_output(&shell, words), Some(4), "{words}");
    }
    for words in ["stream delete s", "txn commit 1", "stream list"] {
        assert_eq!(code_without_output(&shell, words), Some(1), "{words}");
    }
}

#[test]
fn certs_is_not_said_to_be_refused_once_it_has_replaced_a_key() {
    let shell = Shell::at("127.0.0.1:1");
    shell.fails_with(&[1], "", "certs made no/name", "not host names");
    shell.fails_with(&[4], "", "certs made first no/name", "not host names");
}

#[test]
fn certs_makes_every_folder_though_no_one_reads_what_it_prints() {
    let (shell, (reader, writer)) = (Shell::at("127.0.0.1:1"), std::io::pipe().unwrap());
    drop(reader);
    assert!(shell.command("certs made first second").stdout(writer).status().unwrap().success());
    assert!(shell.folder.path().join("made/second").is_dir());
}
