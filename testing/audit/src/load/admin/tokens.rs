//! Creates tokens and revokes them, and sees that the revoked stay so.

use std::collections::VecDeque;

use anabranch_client::{Grant, Principal, Result, Right, TokenId};

use crate::admin::{Property, Setting};
use crate::load::actor::{Actor, Life};

const REMEMBERED: usize = 40;

#[derive(Default)]
pub struct TokenCycler {
    /// Created, and not yet known to be revoked.
    live: Option<TokenId>,
    revoked: VecDeque<TokenId>,
}

fn setting(token: TokenId) -> Setting {
    Setting { property: Property::Revoked, of: token.0 }
}

impl Actor for TokenCycler {
    const IS_ADMINISTRATOR: bool = true;

    fn name(&self) -> String {
        "cycler of tokens".into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let (began, client) = (life.now(), life.administrator().await?);
        let token = match self.live {
            Some(token) => token,
            None => {
                let grants = vec![Grant { right: Right::Read, prefix: life.shared.prefix.clone() }];
                let secret = client.create_token(Principal { client: "passer-by".parse()?, grants }).await?;
                *self.live.insert(secret.hash().id())
            }
        };
        life.pause(0..500).await;
        life.change(setting(token), 1, client.revoke_token(token)).await?;
        self.live = None;
        self.revoked.truncate(REMEMBERED - 1);
        self.revoked.push_front(token);
        life.pause(0..1000).await;
        let listed = client.tokens().await?;
        for &token in &self.revoked {
            let works = listed.iter().any(|listed| listed.id == token && !listed.revoked);
            life.observe(setting(token), (!works).into());
        }
        life.progressed(began);
        Ok(())
    }
}
