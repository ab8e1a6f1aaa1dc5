//! Drains a host or a log server, waits for that or loses patience, and undrains it.

use std::convert::Infallible;

use anabranch_client::NodeRole;
use anabranch_model::{Error, Result};
use anabranch_registry::Record;
use anabranch_registry::embedded::Store;
use anabranch_registry::records::{HostRecord, LogServerRecord};

use super::{Actor, LONGEST_WAIT};
use crate::Chance;
use crate::pipeline::actors::Play;

/// No two clients choose the same node, and each keeps to its own.
fn node_of(client_number: usize) -> (NodeRole, &'static str) {
    match client_number {
        0 => (NodeRole::Host, "host-0"),
        1 => (NodeRole::LogServer, "log-0"),
        _ => (NodeRole::LogServer, "log-1"),
    }
}

impl Actor {
    pub(super) async fn drain_and_undrain(&mut self) -> Result<()> {
        let (role, name) = node_of(self.client_number);
        let folder = if role == NodeRole::Host { HostRecord::FOLDER } else { LogServerRecord::FOLDER };
        let rows = self.play.cluster().registry_store.open(&self.env).load().await?;
        let has_joined = rows.contains_key(&format!("{folder}{name}"));
        match self.drain_and_undrain_node(role, name).await {
            // The storm can hold up a node's first start. A log server may be lost for good first, but a host must join.
            Err(Error::NotFound(what)) if !has_joined => match role {
                NodeRole::Host => Err(Error::Unavailable(format!("{what} has yet to join"))),
                _ => Ok(()),
            },
            outcome => outcome,
        }
    }

    async fn drain_and_undrain_node(&mut self, role: NodeRole, name: &str) -> Result<()> {
        let draining = self.play.administration.draining.of(name);
        if !self.play.is_calm() {
            let drain = draining.set(true, self.client.drain_node(role, name, |_| {}));
            match self.env.timeout(self.rng.span(4 * LONGEST_WAIT), drain).await {
                Some(Ok(())) => self.env.count("node_drained"),
                // Too few others would remain.
                Some(Err(Error::Invalid(_))) | None => {}
                Some(Err(error)) => return Err(error),
            }
            self.wait().await;
        }
        tokio::select! {
            biased;
            answer = draining.set(false, self.client.undrain_node(role, name)) => answer?,
            never = self.play.undrain_directly_after_a_loss(self.client_number) => match never {},
        }
        self.wait().await;
        Ok(())
    }
}

impl Play {
    /// Once another server is lost for good, no controller may be able to lead without this one.
    pub(crate) async fn undrain_directly_after_a_loss(&self, client_number: usize) -> Infallible {
        let (NodeRole::LogServer, name) = node_of(client_number) else { return std::future::pending().await };
        let (cluster, server) = (self.cluster(), name.parse().expect("it is valid"));
        loop {
            if cluster.log_servers.iter().any(|server| server.is_lost()) {
                // Only the controller's answer overrules a drain that was given up.
                let undrain = async {
                    _ = cluster.undrain_directly(&server).await;
                    Err::<(), _>(Error::Interrupted("the controller has yet to hear of it".into()))
                };
                _ = self.administration.draining.of(name).set(false, undrain).await;
            }
            cluster.world.sleep(LONGEST_WAIT).await;
        }
    }
}
