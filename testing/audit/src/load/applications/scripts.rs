//! A shell script, which knows only the exit codes of `anabranch` and what it prints.

use std::fs::File;
use std::ops::RangeInclusive;
use std::process::Stdio;

use anabranch_client::Result;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use super::Claims;
use crate::load::actor::{Actor, Life};
use crate::record::{Claimant, Fact};

const EVENTS: u64 = 3;

pub struct Script(pub Claims);

struct Ended {
    code: Option<i32>,
    printed: String,
}

impl Actor for Script {
    fn name(&self) -> String {
        format!("script on {}", self.0.name)
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let began = life.now();
        self.0.read_back(life).await?;
        self.write(life).await;
        self.transfer(life).await;
        life.progressed(began);
        Ok(())
    }
}

impl Script {
    async fn write(&mut self, life: &mut Life) {
        let (tag, can_print) = (self.0.new_tag(), !life.one_in(4));
        let flags = ["", " --atomic", &format!(" --writer {tag}")][life.rng.usize(..3)].to_owned();
        let words = format!("write {}{flags}", self.0.name);
        let ended = run(life, &words, &lines(&tag), can_print).await;
        self.0.add(
            &tag,
            Claimant::ExitCode,
            ended.implied(),
            format!("`{words}` exited with {:?}", ended.code),
        );
    }

    /// The example of `anabranch txn --help`, in which the credit may fail or the transaction time out.
    async fn transfer(&mut self, life: &mut Life) {
        let (stream, [debit, credit]) = (self.0.name.clone(), [(); 2].map(|()| self.0.new_tag()));
        let is_brief = life.one_in(4);
        let help = run(life, "txn --help", "", true).await.printed;
        let begun =
            run(life, &format!("txn begin --timeout {}s", if is_brief { 1 } else { 30 }), "", true).await;
        let (Some(0), txn) = (begun.code, begun.printed.trim()) else { return };
        let part = |name| if help.contains("--parts") { format!(" --part {name}") } else { String::new() };
        let words = format!("write {stream} --txn {txn}{}", part("debit"));
        let debited = run(life, &words, &lines(&debit), true).await;
        let (target, flags) = match life.rng.u8(..8) {
            0 => (format!("{stream}-unknown"), ""),
            1 => (stream, " --key-separator ,"),
            _ => (stream, ""),
        };
        let words = format!("write {target} --txn {txn}{flags}{}", part("credit"));
        let credited = run(life, &words, &lines(&credit), true).await;
        life.pause(0..if is_brief { 1500 } else { 1 }).await;
        let status = run(life, &format!("txn status {txn}"), "", true).await;

        let expected = [" --parts debit,credit", " --writes 2"].into_iter().find(|it| help.contains(it));
        let words = format!("txn commit {txn}{}", expected.unwrap_or_default());
        let can_print = !life.one_in(4);
        let committed = run(life, &words, "", can_print).await;
        let codes = [&debited, &credited, &committed].map(|ended| ended.code);
        let words = format!("two writes and `{words}` exited with {codes:?}, after {:?}", status.printed);
        for (tag, written) in [(debit, &debited), (credit, &credited)] {
            if [&debited, &credited].iter().any(|ended| !matches!(ended.code, Some(0 | 4))) {
                self.0.add(&tag, Claimant::FailedParticipant, 0..=0, words.clone());
            } else if status.printed.contains("aborted") {
                self.0.add(&tag, Claimant::Status, 0..=0, words.clone());
            } else if written.code == Some(0) {
                self.0.add(&tag, Claimant::ExitCode, committed.implied(), words.clone());
            }
        }
    }
}

impl Ended {
    fn implied(&self) -> RangeInclusive<u64> {
        match self.code {
            Some(0) => EVENTS..=EVENTS,
            Some(4) => 0..=EVENTS,
            _ => 0..=0,
        }
    }
}

fn lines(tag: &str) -> String {
    format!("{tag}\n").repeat(EVENTS as usize)
}

/// If it cannot print, its standard output is a full disk.
async fn run(life: &Life, words: &str, input: &str, can_print: bool) -> Ended {
    let access = &life.shared.access;
    let hosts: Vec<_> = access.hosts.iter().map(ToString::to_string).collect();
    let wait = life.shared.deadline(life.temper).map(|span| format!("--wait={}ms", span.as_millis()));
    let mut command = Command::new(access.command.as_ref().expect("the actor is there only with one"));
    command.args(words.split(' ')).args(["--connect", &hosts.join(",")]).args(wait);
    if let (Some(ca), Some(token)) = (&access.ca, life.shared.token()) {
        command
            .env_remove("ANABRANCH_TOKEN_FILE")
            .env("ANABRANCH_CA", ca)
            .env("ANABRANCH_TOKEN", token.reveal());
    }
    let full = || File::options().write(true).open("/dev/full").expect("Linux has it").into();
    command.stdout(if can_print { Stdio::piped() } else { full() }).args((!can_print).then_some("--json"));
    command.stdin(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
    let mut child = command.spawn().expect("cannot run anabranch");
    // It may have ended already.
    child.stdin.take().expect("it is piped").write_all(input.as_bytes()).await.ok();
    let output = child.wait_with_output().await.expect("it is this process's child");
    if !matches!(output.status.code(), Some(0 | 1 | 3 | 4)) {
        let said = String::from_utf8_lossy(&output.stderr);
        life.record(Fact::Stalled { what: format!("`{words}` ended with {}: {said}", output.status) });
    }
    Ended { code: output.status.code(), printed: String::from_utf8_lossy(&output.stdout).into() }
}
