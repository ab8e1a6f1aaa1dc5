//! The floor: what it costs only to move a workload's bytes, with no logic. No store that copies them can cost less.
//!
//! Each stream's bytes go into a host, and from there to three log servers, long-term storage and every reader. All of
//! these but the readers are [`server`] processes, which are measured as a run's are. [`clients`] play the rest.

mod clients;
mod flow;
pub mod server;

use std::fmt;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;
use std::time::SystemTime;

use anabranch_processes::Process;
use anyhow::Result;
use serde::Serialize;

use self::clients::Clients;
use self::flow::Flow;
use crate::clock::Clock;
use crate::history::{Program, Usage};
use crate::meter::Meter;
use crate::workload::Workload;

const COPIES: usize = 3;

#[derive(Serialize)]
pub struct Floor {
    load_factor: f64,
    events: u64,
    /// Everything travels in large buffers.
    #[serde(flatten)]
    bulk: Cost,
    /// The same, except that each terminal event is a request of its own, and has a reply.
    with_messages: Cost,
}

#[derive(Serialize)]
struct Cost {
    score: f64,
    server_cpu_s: f64,
    /// Until the last byte was synced and read. It is above the duration if the machine cannot keep up.
    run_s: f64,
    written_mb_s: f64,
    processes: Vec<Usage>,
}

struct Server {
    name: String,
    program: Program,
    address: SocketAddr,
    process: Process,
}

impl Floor {
    pub fn measure(workload: &Workload, folder: &Path) -> Result<Self> {
        let events = workload.terminals.rate.events_before(workload.duration.as_secs_f64()) as u64;
        Ok(Self {
            load_factor: workload.source.load_factor,
            events,
            bulk: Cost::measure(workload, &Flow::all(workload, false), events, folder)?,
            with_messages: Cost::measure(workload, &Flow::all(workload, true), events, folder)?,
        })
    }
}

impl Cost {
    fn measure(workload: &Workload, flows: &[Flow], events: u64, folder: &Path) -> Result<Self> {
        let start = |kind, program| {
            let servers = (0..workload.hosts).map(|index| Server::start(kind, index, program, folder));
            servers.collect::<Result<Vec<_>>>()
        };
        let (hosts, logs) = (start("host", Program::Host)?, start("log-server", Program::LogServer)?);
        let long_term = Server::start("file-store", 0, Program::FileStore, folder)?;
        let mut clients = Vec::new();
        for (index, host) in hosts.iter().enumerate() {
            let disks = logs.iter().cycle().skip(index).take(COPIES).chain([&long_term]);
            let disks: Vec<_> = disks.map(|server| server.address).collect();
            for flow in flows {
                clients.push(Clients::connect(*flow, host.address, &disks)?);
            }
        }

        let servers = || hosts.iter().chain(&logs).chain([&long_term]);
        let meter = |server: &Server| Meter::start(server.name.clone(), server.program, server.process.id());
        let (mut meters, clock) = (servers().map(meter).collect::<Vec<_>>(), Clock::new(SystemTime::now()));
        std::thread::scope(|scope| {
            let running: Vec<_> =
                clients.into_iter().map(|it| scope.spawn(|| it.run(workload, &clock))).collect();
            running.into_iter().try_for_each(|thread| thread.join().expect("a panic ends the process"))
        })?;
        let run_s = clock.now().seconds();
        meters.iter_mut().zip(servers()).try_for_each(|(meter, server)| meter.update(server.process.id()))?;

        let processes: Vec<_> = meters.into_iter().map(|meter| meter.usage).collect();
        let server_cpu_s: f64 = processes.iter().map(Usage::cpu_s).sum();
        let written_mb = processes.iter().map(|usage| usage.written_bytes).sum::<u64>() as f64 / 1e6;
        // The operating system counts in ticks, so a very light load may seem to have cost nothing.
        let score = events as f64 / server_cpu_s.max(0.01);
        Ok(Self { score, server_cpu_s, run_s, written_mb_s: written_mb / run_s, processes })
    }
}

impl Server {
    fn start(kind: &str, index: u32, program: Program, folder: &Path) -> Result<Self> {
        let (name, mut command) = (format!("{kind}-{index}"), Command::new(std::env::current_exe()?));
        command.arg("floor-server").arg(folder.join(&name));
        let mut process = Process::start_node(command)?;
        Ok(Self { name, program, address: process.listening()?.as_str().parse()?, process })
    }
}

impl fmt::Display for Floor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "events         {}", self.events)?;
        writeln!(f, "with messages  {}", self.with_messages)?;
        write!(f, "floor          {}", self.bulk)
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { score, server_cpu_s, run_s, written_mb_s, processes } = self;
        let [hosts, logs, long_term] =
            [Program::Host, Program::LogServer, Program::FileStore].map(|program| {
                let its = processes.iter().filter(|usage| usage.program == program);
                its.map(Usage::cpu_s).sum::<f64>()
            });
        write!(f, "score {score:.0} (servers {server_cpu_s:.1} CPU s: hosts {hosts:.1}, logs {logs:.1}, ")?;
        write!(f, "long-term {long_term:.1}), in {run_s:.1} s, writing {written_mb_s:.0} MB/s")
    }
}
