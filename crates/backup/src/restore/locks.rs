//! The last step of a restore that has locked names or suspended tokens.

use std::time::Duration;

use anabranch_client::Client;
use anabranch_model::{Grant, Principal, Result, Right, Secret};
use anabranch_platform::Env;
use anabranch_registry::Restoration;
use anabranch_wire::calls::tokens::CreateToken;

use crate::assurances::Assurances;

/// It is printed, and so may stay in some log.
pub const ISSUED_TOKEN_LIFETIME: Duration = Duration::from_secs(24 * 3600);
const ISSUED_TOKEN_CLIENT: &str = "restore";

/// The first try of a restore settles what is locked. This lifts what a later one vouches for.
pub async fn lift(client: &Client, from: &Restoration, assurances: Assurances) -> Result<()> {
    if from.locks_names && assurances.names_never_reused {
        client.unlock_all_writers().await?;
    }
    if from.suspends_tokens && assurances.keep_tokens {
        client.resume_all_tokens().await?;
    }
    Ok(())
}

/// Issues one only while the suspension leaves no administrator, so a restore that is run again adds none.
pub async fn issue_admin_token(env: &Env, client: &Client, from: &Restoration) -> Result<Option<Secret>> {
    if !from.suspends_tokens {
        return Ok(None);
    }
    let tokens = client.tokens().await?;
    if tokens.iter().any(|it| it.principal.is_cluster_admin() && it.is_good_at(env.wall_clock())) {
        return Ok(None);
    }
    let grants = vec![Grant { right: Right::Admin, prefix: String::new() }];
    let principal = Principal { client: ISSUED_TOKEN_CLIENT.parse()?, grants };
    let token = Secret(std::array::from_fn(|_| env.secret() as u8));
    client
        .query(&CreateToken { hash: token.hash(), principal, lifetime: Some(ISSUED_TOKEN_LIFETIME) })
        .await?;
    Ok(Some(token))
}
