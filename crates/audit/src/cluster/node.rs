//! One process of the cluster. Any fault or healing may be applied to it in any state, so that faults can overlap.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitStatus;

use anabranch_processes::Process;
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
    pub disk: Option<Disk>,
    pub clock: Option<Clock>,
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
        self.process.kill()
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

    pub fn revive(&mut self) -> Result<()> {
        match std::mem::replace(&mut self.state, State::Running) {
            State::Dead => self.process.restart(),
            State::Frozen if self.process.ended()?.is_none() => self.process.resume(),
            State::Frozen | State::Running => Ok(()),
        }
    }

    /// Starts it again if it has ended by itself, as a supervisor would, and tells how it ended.
    pub fn supervise(&mut self) -> Result<Option<ExitStatus>> {
        let ended = if self.state == State::Running { self.process.ended()? } else { None };
        if ended.is_some() {
            self.process.restart()?;
        }
        Ok(ended)
    }
}
