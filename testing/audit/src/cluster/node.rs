//! One process of the cluster. Any fault or healing may be applied to it in any state, so that faults can overlap.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::{Command, ExitStatus};

use anabranch_processes::{Process, wait_for};
use anyhow::Result;

use super::clock::Clock;
use super::disk::Disk;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Etcd,
    FileStore,
    LogServer,
    Controller,
    Host,
}

impl Role {
    pub fn word(self) -> &'static str {
        match self {
            Self::Etcd => "etcd",
            Self::FileStore => "file-store",
            Self::LogServer => "log-server",
            Self::Controller => "controller",
            Self::Host => "host",
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    Running,
    Frozen,
    Dead,
}

pub struct Node {
    pub name: String,
    pub role: Role,
    pub process: Process,
    pub state: State,
    pub log: PathBuf,
    /// How many bytes of the log its earlier processes wrote.
    pub logged_before: usize,
    pub disk: Option<Disk>,
    pub clock: Option<Clock>,
    /// Its machine goes down whenever it is killed.
    pub reboots: bool,
    /// Where it ran before its disk was moved.
    pub moved_from: Option<Ipv4Addr>,
    /// Its disk has been full since it started, which is a fair reason to stop.
    pub may_stop: bool,
    /// Its counts of uncommon paths, when they were last read.
    pub occurrences: BTreeMap<String, usize>,
}

impl Node {
    pub fn is_running(&self) -> bool {
        self.state == State::Running
    }

    pub fn kill(&mut self) -> Result<()> {
        self.state = State::Dead;
        self.process.kill()?;
        self.disk.iter().filter(|_| self.reboots).try_for_each(Disk::lose_shared_memory)
    }

    pub fn stop(&mut self) -> Result<()> {
        if self.state == State::Running && self.process.ended()?.is_none() {
            self.process.terminate()?;
        }
        self.kill()
    }

    pub fn wipe(&mut self) -> Result<()> {
        self.kill()?;
        self.disk.iter().try_for_each(Disk::wipe)
    }

    pub fn freeze(&mut self) -> Result<()> {
        if self.state == State::Running && self.process.ended()?.is_none() {
            self.state = State::Frozen;
            self.process.freeze()?;
        }
        Ok(())
    }

    /// Lasts until its process ends.
    pub fn confine_to(&mut self, cores: &str) -> Result<()> {
        let mut taskset = Command::new("taskset");
        taskset.args(["--all-tasks", "--cpu-list", "--pid", cores, &self.process.id().to_string()]);
        // It fails if a thread ends meanwhile.
        wait_for("a node's cores to be set", || {
            let has_ended = self.state == State::Dead || self.process.ended()?.is_some();
            Ok((has_ended || taskset.output()?.status.success()).then_some(()))
        })
    }

    pub fn revive(&mut self) -> Result<()> {
        match std::mem::replace(&mut self.state, State::Running) {
            State::Dead => self.restart().map(drop),
            State::Frozen if self.process.ended()?.is_none() => self.process.resume(),
            State::Frozen | State::Running => Ok(()),
        }
    }

    /// Starts it again if it has ended by itself, as a supervisor would, and tells how it ended and what it had logged.
    pub fn supervise(&mut self) -> Result<Option<(ExitStatus, String)>> {
        let ended = if self.state == State::Running { self.process.ended()? } else { None };
        ended.map(|status| Ok((status, self.restart()?))).transpose()
    }

    /// Gives the last process's part of the log, which is read before the next one can add to it.
    fn restart(&mut self) -> Result<String> {
        let log = std::fs::read(&self.log)?;
        let start = std::mem::replace(&mut self.logged_before, log.len());
        self.process.restart()?;
        Ok(String::from_utf8_lossy(&log[start..]).into())
    }
}

/// A panic, in Rust or in Go, with the lines around it. Without one, the last line.
pub fn last_words(log: &str) -> String {
    const LINES_BEFORE: usize = 3;
    const MOST_LINES: usize = 40;
    let lines: Vec<_> = log.lines().collect();
    let is_panic =
        |line: &&str| ["panicked at", "panic: ", "fatal error: "].iter().any(|it| line.contains(it));
    match lines.iter().position(is_panic) {
        Some(at) => lines[at.saturating_sub(LINES_BEFORE)..lines.len().min(at + MOST_LINES)].join("\n"),
        None => lines.last().copied().unwrap_or_default().into(),
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use super::*;

    #[test]
    fn a_dead_nodes_panic_is_kept_though_a_long_trace_follows_it_and_is_not_blamed_on_the_next() -> Result<()>
    {
        let folder = tempfile::tempdir()?;
        let (log, mut command) = (folder.path().join("log"), Command::new("sh"));
        let script =
            "if [ -s log ]; then echo refused; else seq 100; echo 'panic: out of range'; seq 500; fi";
        command.args(["-c", script]).current_dir(folder.path());
        command.stdout(File::options().create(true).append(true).open(&log)?);
        let mut node = Node {
            name: "etcd-0".into(),
            role: Role::Etcd,
            process: Process::start(command)?,
            state: State::Running,
            log,
            logged_before: 0,
            disk: None,
            clock: None,
            reboots: false,
            moved_from: None,
            may_stop: false,
            occurrences: BTreeMap::new(),
        };
        let mut next_end = || wait_for("its end", || node.supervise()).map(|(_, log)| last_words(&log));
        assert!(next_end()?.contains("100\npanic: out of range\n1\n"));
        assert_eq!(next_end()?, "refused");
        Ok(())
    }
}
