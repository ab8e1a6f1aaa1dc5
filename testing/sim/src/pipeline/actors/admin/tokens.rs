//! In a secure cluster, sets a client's quota, and creates, uses and revokes its tokens.

use anabranch_client::{Client, Settings};
use anabranch_model::{Error, Resource, Result, Secret};

use super::super::super::administration::TokenState;
use super::super::super::tokens::{create_token, draw_secret};
use super::Actor;
use crate::credential::Credential;

impl Actor {
    pub(super) async fn create_and_revoke_token(&mut self) -> Result<()> {
        if !self.env.is_secure() {
            return Ok(());
        }
        let limit = self.rng.bool().then(|| self.rng.u64(1..4));
        let (quota, limits) = (self.play.administration.quotas.of(&self.name), [(Resource::Streams, limit)]);
        quota.set(limit, self.client.set_quotas(Some(&self.name), &limits)).await?;

        let token = draw_secret(&mut self.rng);
        let id = token.hash().id();
        let state = self.play.administration.tokens.of(&id.to_string());
        state.set(TokenState::Good, create_token(&self.env, &self.play.hosts, &token, &self.name)).await?;
        self.use_token(&token).await?;
        state.set(TokenState::Revoked, async { self.client.revoke_token(id).await.map(drop) }).await?;
        // Each host must hear of it first.
        while self.play.is_calm() && !matches!(self.use_token(&token).await, Err(Error::Denied(_))) {
            self.wait().await;
        }
        self.env.count("token_revoked");
        Ok(())
    }

    async fn use_token(&self, token: &Secret) -> Result<()> {
        let env = self.env.with_tls(Some(Credential::bearer(token)));
        Client::connect_with(&env, &self.play.hosts, Settings::default()).await?.streams().await.map(drop)
    }
}
