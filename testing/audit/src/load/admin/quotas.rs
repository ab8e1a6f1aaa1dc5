//! Sets and removes a quota of a client that never calls.

use anabranch_client::{ClientId, Resource, Result};

use super::Subject;
use crate::admin::Property;
use crate::load::actor::{Actor, Life};

pub struct QuotaSetter(pub Subject);

impl Actor for QuotaSetter {
    const IS_ADMINISTRATOR: bool = true;

    fn name(&self) -> String {
        "setter of quotas".into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let (client, name) = (life.administrator().await?, self.0.name(life, "client"));
        let (id, setting) = (ClientId::of(&name.parse()?), self.0.setting(Property::Quota));
        loop {
            let (began, limit) = (life.now(), life.rng.bool().then(|| life.rng.u64(1..1000)));
            let limits = [(Resource::Streams, limit)];
            life.change(setting, limit.unwrap_or(0), client.set_quotas(Some(&name), &limits)).await?;
            life.pause(200..1500).await;
            let own = client.quotas().await?.clients.remove(&id).unwrap_or_default();
            life.observe(setting, own.0.get(&Resource::Streams).copied().unwrap_or(0));
            life.progressed(began);
        }
    }
}
