//! For operators: clients' quotas. It takes admin rights to the whole cluster.

use anabranch_model::{ClientId, QuotaTable, Resource, Result};
use anabranch_wire::calls::tokens::{GetQuotas, SetQuotas, StoredQuotas};

use crate::Client;

impl Client {
    pub async fn quotas(&self) -> Result<QuotaTable> {
        Ok(self.hosts.query(&GetQuotas).await?.table)
    }

    /// Sets quotas of one client, or without a name the defaults for all. A limit of `None` removes what was set.
    /// Each host enforces them as soon as it hears of them from the registry.
    pub async fn set_quotas(&self, client: Option<&str>, limits: &[(Resource, Option<u64>)]) -> Result<()> {
        let client = client.map(str::parse).transpose()?.as_ref().map(ClientId::of);
        loop {
            let StoredQuotas { mut table, revision } = self.hosts.query(&GetQuotas).await?;
            limits.iter().for_each(|&(resource, limit)| table.set(client, resource, limit));
            if self.hosts.ask(&SetQuotas { table, replaces: revision }).await? {
                return Ok(());
            }
        }
    }
}
