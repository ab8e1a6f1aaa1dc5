use std::fs;
use std::process::Command;

use anabranch_processes::Role;
use tempfile::TempDir;

use crate::http::{address, in_repository, site};

#[test]
fn the_examples_in_the_document_say_what_it_shows() {
    let (site, folder) = (site(), TempDir::new().unwrap());
    let document = fs::read_to_string(in_repository("docs/guides/http.md")).unwrap();
    let blocks = document.split("```console\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let (commands, shown): (Vec<_>, Vec<_>) =
        blocks.flat_map(str::lines).partition(|line| line.starts_with("$ "));
    // Answers do not end their lines, so each command's output is given an end here.
    let script: String = commands.iter().map(|command| format!("{}\necho\n", &command[2..])).collect();
    let script = script.replace("localhost:7480", &address(&site, Role::Host, 0));
    let output =
        Command::new("bash").args(["-eo", "pipefail", "-c", &script]).current_dir(&folder).output().unwrap();
    let said = String::from_utf8(output.stdout).unwrap();
    assert_eq!(said.lines().filter(|line| !line.is_empty()).collect::<Vec<_>>(), shown);
    assert!(output.status.success() && !shown.is_empty());
}
