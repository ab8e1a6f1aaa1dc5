//! Keeps one server process in the state that its faults call for, and adds up what all its lives have used.
//!
//! Each has a thread of its own, so that a slow kill or wipe of one never delays a fault of another.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anabranch_platform::{Env, Task};
use anabranch_processes::{Node, Role};
use anabranch_storage::file_store::{Conditions, FileStore};
use anabranch_tls::NodeCerts;
use anabranch_wire::calls::log_server::LimitWrites;
use anabranch_wire::rpc::{Peer, PeerSettings};
use anyhow::Result;
use tokio::sync::watch;

use super::firewall::{CutFrom, Firewall};
use crate::affliction::Afflictions;
use crate::clock::Clock;
use crate::history::{Notes, Program};
use crate::meter::Meter;
use crate::workload::{self, Action};

/// What a server that ends by itself had used since the last look is still there to read, until it is waited for.
const LOOK_EVERY: Duration = Duration::from_millis(250);
const RETRY_CAP_AFTER: Duration = Duration::from_millis(20);

pub struct Keeper {
    pub node: Node,
    pub faults: Afflictions,
    /// The running process's id, or 0.
    pub pid: Arc<AtomicU32>,
    /// A file store's instances share its cap.
    pub file_stores: u64,
    /// Only a host's keeper has one.
    pub firewall: Option<Firewall>,
    pub certs: Option<NodeCerts>,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct State {
    down: bool,
    wiped: bool,
    frozen: bool,
    isolated: Option<CutFrom>,
    cap_bytes_per_s: Option<u64>,
}

impl Keeper {
    /// From the end of the drain the server is free of faults, and no longer measured. It is killed at `done`.
    pub async fn run(mut self, clock: Clock, mut done: watch::Receiver<()>) -> Result<Notes> {
        clock.until(Duration::ZERO).await;
        let mut meter = Meter::start(self.node.name.clone(), program(self.node.role), self.node.process.id());
        let (mut state, mut capping, mut notes) = (State::default(), None, Notes::default());
        let (mut running, mut looks) = (true, tokio::time::interval(LOOK_EVERY));
        while running {
            let pid = Some(self.pid.load(Relaxed)).filter(|pid| *pid != 0);
            tokio::select! {
                biased;
                more = self.faults.change(&clock, pid) => running = more,
                _ = looks.tick() => {}
            }
            pid.map_or(Ok(()), |pid| meter.update(pid))?;
            notes.mishaps.extend(self.unbidden_end(&clock)?);
            let (before, wanted) = (state, self.wanted());
            self.apply(before, wanted, &mut meter)?;
            let capped_before = before.cap_bytes_per_s.filter(|_| !before.down);
            if !wanted.down && wanted.cap_bytes_per_s != capped_before {
                capping = Some(self.cap(wanted.cap_bytes_per_s));
            }
            state = wanted;
        }
        done.changed().await.ok();
        drop(capping);
        notes.mishaps.extend(self.unbidden_end(&clock)?);
        notes.processes.push(meter.usage);
        notes.hits = self.faults.into_hits();
        Ok(notes)
    }

    fn unbidden_end(&mut self, clock: &Clock) -> Result<Option<String>> {
        let Some(status) = self.node.process.ended()?.filter(|_| self.pid.swap(0, Relaxed) != 0) else {
            return Ok(None);
        };
        let (name, at_s, words) = (&self.node.name, clock.now().seconds(), self.node.last_words());
        let mishap = format!("{name} had ended by itself at {at_s:.1} s ({status}):\n{words}");
        eprintln!("{mishap}");
        Ok(Some(mishap))
    }

    fn wanted(&self) -> State {
        let has = |action| self.faults.has(action);
        State {
            down: has(Action::Crash) || has(Action::Wipe),
            wiped: has(Action::Wipe),
            frozen: self.faults.is_frozen(),
            isolated: [
                (workload::Role::Host, CutFrom::OtherMachines),
                (workload::Role::Zone, CutFrom::OtherZones),
            ]
            .into_iter()
            .find_map(|(role, cut)| self.faults.isolated_as(role).then_some(cut)),
            cap_bytes_per_s: self.faults.cap_bytes_per_s(),
        }
    }

    fn apply(&mut self, before: State, wanted: State, meter: &mut Meter) -> Result<()> {
        if wanted.down && !before.down {
            self.pid.store(0, Relaxed);
            self.node.process.kill()?;
        }
        if wanted.wiped && !before.wiped {
            self.node.wipe()?;
        }
        if before.down && !wanted.down {
            self.node.process.restart()?;
            self.pid.store(self.node.process.id(), Relaxed);
            meter.note_restart();
        }
        match (before.frozen && !before.down, wanted.frozen) {
            _ if self.pid.load(Relaxed) == 0 => {}
            (false, true) => self.node.process.freeze()?,
            (true, false) => self.node.process.resume()?,
            _ => {}
        }
        match &self.firewall {
            Some(firewall) if wanted.isolated != before.isolated => firewall.isolate(wanted.isolated),
            _ => Ok(()),
        }
    }

    /// Goes on until the server has heard, since it may be frozen or still starting.
    fn cap(&self, bytes_per_second: Option<u64>) -> Task {
        let (env, address) = (Env::real().with_tls(self.certs.clone()), self.node.address.clone());
        let (role, share) = (self.node.role, bytes_per_second.map(|cap| cap.div_ceil(self.file_stores)));
        env.clone().spawn(async move {
            let file_store = FileStore::new(&env, std::slice::from_ref(&address));
            let log_server =
                Peer::new(&env, address, PeerSettings { cluster: None, rpc_timeout: Duration::from_secs(5) });
            loop {
                let told = match role {
                    Role::LogServer => log_server.call(&LimitWrites { bytes_per_second }).await,
                    _ => {
                        file_store
                            .set_conditions(Conditions { write_bytes_per_s: share, ..Default::default() })
                            .await
                    }
                };
                if told.is_ok() {
                    return;
                }
                env.sleep(RETRY_CAP_AFTER).await;
            }
        })
    }
}

fn program(role: Role) -> Program {
    match role {
        Role::Registry => Program::Registry,
        Role::FileStore => Program::FileStore,
        Role::LogServer => Program::LogServer,
        Role::Controller => Program::Controller,
        Role::Host => Program::Host,
    }
}
