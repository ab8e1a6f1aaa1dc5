//! What an operator does to a cluster under load, step by step as docs/operate/maintenance.md has it.

use std::time::Duration;

use anabranch_client::{NodeRole, StreamSettings};
use anabranch_processes::Role;
use anyhow::{Result, ensure};

use crate::{Load, Shape, Site};

const STEADY: Shape =
    Shape { writers: 1000, payload_bytes: 1000, events_per_s: Some(2000), events: u64::MAX };
const EVENTS_BETWEEN_STEPS: u64 = 500;

/// A cluster of at least four machines, and a load on it.
pub struct Maintenance {
    pub site: Site,
    load: Load,
    stalls: Vec<(String, Duration)>,
}

impl Maintenance {
    pub fn begin(site: Site) -> Result<Self> {
        let load = Load::start(&site, &site.create_stream("events", StreamSettings::default())?, STEADY);
        load.advance(EVENTS_BETWEEN_STEPS)?;
        load.take_longest_wait();
        Ok(Self { site, load, stalls: Vec::new() })
    }

    /// Gives each step's longest wait for an acknowledgement, having read back and checked every event.
    pub fn finish(self) -> Result<Vec<(String, Duration)>> {
        self.load.stop(&self.site)?.check(&self.site)?;
        Ok(self.stalls)
    }

    pub fn step(&mut self, what: impl Into<String>, act: impl FnOnce(&mut Site) -> Result<()>) -> Result<()> {
        act(&mut self.site)?;
        self.load.advance(EVENTS_BETWEEN_STEPS)?;
        self.stalls.push((what.into(), self.load.take_longest_wait()));
        Ok(())
    }

    pub fn restart_each_node(&mut self) -> Result<()> {
        for role in [Role::LogServer, Role::Host, Role::Controller] {
            for index in 0..self.site.nodes(role).count() {
                self.step(format!("restart {}", role.node_name(index)), |site| {
                    stop(site, role, index)?;
                    site.cluster.node(role, index).restart()?;
                    site.wait_until_whole()
                })?;
            }
        }
        Ok(())
    }

    pub fn drain_and_stop(&mut self, role: NodeRole, index: usize) -> Result<()> {
        let name = launched_as(role).node_name(index);
        self.step(format!("drain {name}"), |site| site.run(site.client.drain_node(role, &name, |_| {})))?;
        self.step(format!("stop {name}"), |site| stop(site, launched_as(role), index))
    }

    pub fn start_and_undrain(&mut self, role: NodeRole, index: usize) -> Result<()> {
        let name = launched_as(role).node_name(index);
        self.step(format!("undrain {name}"), |site| {
            site.cluster.node(launched_as(role), index).restart()?;
            site.run(site.client.undrain_node(role, &name))?;
            wait_until_whole_but_for_an_outage(site)
        })
    }

    pub fn remove(&mut self, role: NodeRole, index: usize) -> Result<()> {
        let name = launched_as(role).node_name(index);
        self.step(format!("remove {name}"), |site| {
            site.run(site.client.remove_node(role, &name, |_| {}))?;
            wait_until_whole_but_for_an_outage(site)
        })
    }
}

/// A test may have put long-term storage out on purpose, so that events stay in the logs.
fn wait_until_whole_but_for_an_outage(site: &Site) -> Result<()> {
    let (rest_is_whole, controllers) =
        (tokio::sync::Notify::new(), site.nodes(Role::Controller).count() as u32);
    let whole = site.client.wait_until_whole(controllers, |pending| {
        if pending.iter().all(|it| it.contains("the file store is having an outage")) {
            rest_is_whole.notify_one();
        }
    });
    site.run(async {
        tokio::select! {
            biased;
            whole = whole => whole,
            () = rest_is_whole.notified() => Ok(()),
        }
    })
}

fn launched_as(role: NodeRole) -> Role {
    match role {
        NodeRole::Host => Role::Host,
        NodeRole::LogServer => Role::LogServer,
    }
}

fn stop(site: &mut Site, role: Role, index: usize) -> Result<()> {
    let status = site.cluster.node(role, index).process.terminate()?;
    ensure!(status.success(), "{} ended badly ({status})", role.node_name(index));
    Ok(())
}
