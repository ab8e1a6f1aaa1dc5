//! Drains a host for a moment, now and then, and sees that hosts are drained only while it wants them to be.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anabranch_client::{Client, Error, NodeRole, Result};

use crate::admin::{Property, Setting};
use crate::load::actor::{Actor, Life};

/// Keeps the drainer and the operator of the runbook's procedures from working on the same nodes at once.
#[derive(Default)]
pub struct Drains {
    is_allowed: AtomicBool,
    is_busy: AtomicBool,
}

impl Drains {
    /// Tells whether the drainer has left every host as it found it.
    pub fn allow(&self, is_allowed: bool) -> bool {
        self.is_allowed.store(is_allowed, SeqCst);
        !self.is_busy.load(SeqCst)
    }
}

#[derive(Default)]
pub struct Drainer {
    /// The host that may be drained.
    host: Option<String>,
    /// Since drains were last allowed. The first comes at once, so that a short run has some.
    has_drained: bool,
}

fn setting(host: &str) -> Setting {
    let number = host.rsplit('-').next().and_then(|number| number.parse().ok());
    Setting { property: Property::Drained, of: number.expect("only the audit's own hosts are drained") }
}

/// Returns the hosts' names.
async fn look(life: &Life, client: &Client) -> Result<Vec<String>> {
    let hosts = client.status().await?.hosts;
    for host in &hosts {
        life.observe(setting(&host.name.to_string()), host.draining.into());
    }
    Ok(hosts.iter().map(|host| host.name.to_string()).collect())
}

impl Actor for Drainer {
    const IS_ADMINISTRATOR: bool = true;

    fn name(&self) -> String {
        "drainer".into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let (shared, client) = (life.shared.clone(), life.administrator().await?);
        loop {
            let began = life.now();
            if let Some(host) = &self.host {
                life.change(setting(host), 0, client.undrain_node(NodeRole::Host, host)).await?;
                self.host = None;
            }
            shared.drains.is_busy.store(false, SeqCst);
            life.pause(200..600).await;
            shared.drains.is_busy.store(true, SeqCst);
            let is_allowed = shared.drains.is_allowed.load(SeqCst);
            self.has_drained &= is_allowed;
            if is_allowed {
                let hosts = look(life, &client).await?;
                if (!self.has_drained || life.one_in(20))
                    && let Some(host) = life.rng.choice(hosts)
                {
                    self.has_drained = true;
                    let (host, span) = (self.host.insert(host), Duration::from_millis(life.rng.u64(..2000)));
                    let drain = tokio::time::timeout(span, client.drain_node(NodeRole::Host, host, |_| {}));
                    let left = Error::Interrupted("it stopped waiting".into());
                    life.change(setting(host), 1, async { drain.await.unwrap_or(Err(left)) }).await.ok();
                    look(life, &client).await?;
                }
            }
            life.progressed(began);
        }
    }
}
