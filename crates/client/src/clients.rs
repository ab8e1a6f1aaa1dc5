//! For operators: what clients hold, and their quotas. It takes admin rights to the whole cluster.

use anabranch_model::{ClientId, ClientName, QuotaTable, Resource, Result};
use anabranch_wire::calls::control::{ClusterUsage, FreeClient, GetUsage};
use anabranch_wire::calls::tokens::{GetQuotas, SetQuotas, StoredQuotas};

use crate::Client;

impl Client {
    pub async fn usage(&self) -> Result<ClusterUsage> {
        self.hosts.query(&GetUsage).await
    }

    /// Aborts a client's open transactions, removes its groups' members and forgets its writers. With
    /// `deletes_groups` its groups go too, with their positions. Refused until all its tokens have been revoked.
    ///
    /// Give the client no new token until this has succeeded, or its new writers may be forgotten too.
    pub async fn free_client(&self, client: &str, deletes_groups: bool) -> Result<()> {
        let client: ClientName = client.parse()?;
        let tokens =
            self.tokens().await?.iter().filter(|token| token.principal.client == client).count() as u64;
        let request = |request_id| FreeClient { request_id, client: client.clone(), tokens, deletes_groups };
        self.hosts.change(request).await
    }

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
            if self
                .hosts
                .ask(&SetQuotas { table, replaces: revision, nonce: self.hosts.env.random() })
                .await?
            {
                return Ok(());
            }
        }
    }
}
