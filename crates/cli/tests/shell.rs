//! Runs commands as a user would.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Output, Stdio};

use anabranch_processes::{Cluster, Node, Plan, Role};
use serde_json::Value;
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_anabranch");

pub struct Shell {
    pub hosts: String,
    cluster: Option<Cluster>,
    /// Where commands run.
    pub folder: TempDir,
}

impl Shell {
    pub fn at(hosts: impl ToString) -> Self {
        Self { hosts: hosts.to_string(), cluster: None, folder: TempDir::new().unwrap() }
    }

    /// A cluster of its own, with an empty stream of each name.
    pub fn with_streams(names: &[&str]) -> Self {
        Self::with_plan(names, |plan| plan)
    }

    pub fn with_plan(names: &[&str], adjust: impl FnOnce(Plan) -> Plan) -> Self {
        let folder = TempDir::new().unwrap();
        let plan = Plan::new(BINARY, folder.path().join("cluster")).flag(Role::LogServer, "--budget=512MiB");
        let cluster = adjust(plan).start().unwrap();
        let shell = Self { hosts: cluster.hosts(), cluster: Some(cluster), folder };
        for name in names {
            shell.run(&format!("stream create {name}"));
        }
        shell
    }

    pub fn node(&mut self, role: Role, index: usize) -> &mut Node {
        self.cluster.as_mut().unwrap().node(role, index)
    }

    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(words.split(' ')).env("ANABRANCH_CONNECT", &self.hosts).current_dir(&self.folder);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    pub fn start(&self, words: &str) -> Running {
        Running(self.command(words).spawn().unwrap())
    }

    /// Gives stdout, having checked that the command succeeded.
    #[track_caller]
    pub fn pipe(&self, input: impl AsRef<[u8]>, words: &str) -> Vec<u8> {
        let output = self.output(input.as_ref(), words);
        assert!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    }

    #[track_caller]
    pub fn run(&self, words: &str) -> String {
        String::from_utf8(self.pipe("", words)).unwrap().trim_end().into()
    }

    #[track_caller]
    pub fn json(&self, words: &str) -> Vec<Value> {
        self.run(&format!("{words} --json")).lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// The command is refused, or misused.
    #[track_caller]
    pub fn fails(&self, input: impl AsRef<[u8]>, words: &str, saying: &str) {
        self.fails_with(&[1, 2], input, words, saying);
    }

    #[track_caller]
    pub fn fails_with(&self, codes: &[i32], input: impl AsRef<[u8]>, words: &str, saying: &str) {
        let output = self.output(input.as_ref(), words);
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.code().is_some_and(|it| codes.contains(&it)),
            "{words}: {}: {said}",
            output.status
        );
        assert!(said.contains(saying) && output.stdout.is_empty(), "{words}: {said}");
    }

    pub fn output(&self, input: &[u8], words: &str) -> Output {
        let mut child = self.command(words).spawn().unwrap();
        let mut stdin = child.stdin.take().unwrap();
        std::thread::scope(|scope| {
            // A command that fails need not read it all.
            scope.spawn(move || stdin.write_all(input).ok());
            child.wait_with_output().unwrap()
        })
    }
}

/// Killed when dropped.
pub struct Running(pub Child);

impl Running {
    pub fn lines(&mut self) -> impl Iterator<Item = String> + use<> {
        BufReader::new(self.0.stdout.take().unwrap()).lines().map(Result::unwrap)
    }

    pub fn complaints(&mut self) -> impl Iterator<Item = String> + use<> {
        BufReader::new(self.0.stderr.take().unwrap()).lines().map(Result::unwrap)
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

/// A line for each number.
pub fn numbers(range: std::ops::Range<u32>) -> String {
    range.map(|number| format!("{number}\n")).collect()
}
