//! One child process, and the faults that can befall it.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, ExitStatus, Stdio};

use anabranch_model::Address;
use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use crate::spawn::Spawner;

/// Killed when dropped.
pub struct Process {
    program: String,
    spawner: Spawner,
    child: Child,
}

impl Process {
    pub fn start(mut command: Command) -> Result<Self> {
        command.stdin(Stdio::null());
        let program = command.get_program().display().to_string();
        let spawner = Spawner::new(command);
        let child = spawner.spawn().with_context(|| format!("cannot start {program}"))?;
        Ok(Self { program, spawner, child })
    }

    /// Starts an Anabranch node. See [`Process::listening`].
    pub fn start_node(mut command: Command) -> Result<Self> {
        command.stdout(Stdio::piped());
        Self::start(command)
    }

    /// Waits until a node says that it is serving, and gives its address. Call it once after each start.
    pub fn listening(&mut self) -> Result<Address> {
        let stdout =
            self.child.stdout.take().context("only a node that has just started says where it listens")?;
        let Some(line) = BufReader::new(stdout).lines().next().transpose()? else {
            let status = self.wait()?;
            bail!("{} ended before it was serving ({status})", self.program);
        };
        let address = line.strip_prefix("listening on ");
        Ok(address
            .with_context(|| format!("{} said {line:?}, not where it listens", self.program))?
            .parse()?)
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    /// The memory that it has resident. (On Linux only.)
    pub fn memory_bytes(&self) -> Result<u64> {
        self.status_bytes("VmRSS:")
    }

    /// The most that it has had resident since it last started. (On Linux only.)
    pub fn peak_memory_bytes(&self) -> Result<u64> {
        self.status_bytes("VmHWM:")
    }

    fn status_bytes(&self, field: &str) -> Result<u64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.id()))?;
        let kib = status.lines().find_map(|line| line.strip_prefix(field)?.trim().strip_suffix(" kB"));
        Ok(kib.with_context(|| format!("{} has ended", self.program))?.parse::<u64>()? << 10)
    }

    /// How it ended, if it has.
    pub fn ended(&mut self) -> Result<Option<ExitStatus>> {
        Ok(self.child.try_wait()?)
    }

    pub fn wait(&mut self) -> Result<ExitStatus> {
        Ok(self.child.wait()?)
    }

    /// A crash. It is gone when this returns.
    pub fn kill(&mut self) -> Result<()> {
        self.child.kill()?;
        self.wait().map(drop)
    }

    /// Asks it to stop, and waits until it has.
    pub fn terminate(&mut self) -> Result<ExitStatus> {
        if self.ended()?.is_none() {
            self.signal(Signal::TERM)?;
            kill_process(self.pid(), Signal::CONT)?;
        }
        self.wait()
    }

    /// Kills it if it is running, and runs the same command again.
    pub fn restart(&mut self) -> Result<()> {
        self.kill()?;
        self.child = self.spawner.spawn().with_context(|| format!("cannot start {} again", self.program))?;
        Ok(())
    }

    /// All its threads have stopped when this returns. Its sockets stay open.
    pub fn freeze(&mut self) -> Result<()> {
        self.signal(Signal::STOP)?;
        waitid(
            WaitId::Pid(self.pid()),
            WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT,
        )?;
        Ok(())
    }

    pub fn resume(&mut self) -> Result<()> {
        self.signal(Signal::CONT)
    }

    /// Once a child has been waited for, its id may be another process's.
    fn signal(&mut self, signal: Signal) -> Result<()> {
        ensure!(self.ended()?.is_none(), "{} has ended", self.program);
        Ok(kill_process(self.pid(), signal)?)
    }

    fn pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill().ok();
    }
}

/// What all of a process's threads have used so far. (On Linux only.)
pub fn cpu_time(process_id: u32) -> Result<std::time::Duration> {
    const TICK_MS: u64 = 10;
    let stat = std::fs::read_to_string(format!("/proc/{process_id}/stat"))?;
    let after_name = stat.rsplit_once(')').context("a process has no name")?.1;
    let ticks: Result<u64, _> = after_name.split_whitespace().skip(11).take(2).map(str::parse::<u64>).sum();
    Ok(std::time::Duration::from_millis(ticks? * TICK_MS))
}
