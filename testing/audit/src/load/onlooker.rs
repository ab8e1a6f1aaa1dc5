//! Watches the cluster's status, as an operator would.

use anabranch_client::Result;

use super::actor::{Actor, Life};
use crate::record::Fact;

pub struct Onlooker;

impl Actor for Onlooker {
    fn name(&self) -> String {
        "onlooker".into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let client = life.shared.administrator().await?;
        loop {
            let began = life.now();
            let status = client.status().await?;
            let mut containers = status.hosts.iter().flat_map(|host| &host.containers);
            life.record(Fact::Looked { throttled: containers.any(|container| container.throttled) });
            life.progressed(began);
            life.pause(400..600).await;
        }
    }
}
