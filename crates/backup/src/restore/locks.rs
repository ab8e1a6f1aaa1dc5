//! The last step of a restore that has locked names or suspended tokens.

use std::collections::BTreeSet;
use std::time::Duration;

use anabranch_client::Client;
use anabranch_model::{ClusterId, Error, Grant, Principal, Result, Right, Secret};
use anabranch_platform::Env;
use anabranch_registry::Restoration;
use anabranch_wire::calls::tokens::CreateToken;
use futures::{StreamExt, TryStreamExt, stream};

use super::cut;
use super::own_locks::OwnLocks;
use crate::assurances::Assurances;
use crate::target::Target;
use crate::tuning::CONCURRENT_FILES;

/// It is printed, and so may stay in some log.
pub const ISSUED_TOKEN_LIFETIME: Duration = Duration::from_secs(24 * 3600);
const ISSUED_TOKEN_CLIENT: &str = "restore";

fn file_name(cluster: ClusterId, from: &Restoration) -> String {
    format!("{}-locks", cut::name(cluster, from))
}

pub async fn save(storage: &Target, cluster: ClusterId, from: &Restoration, own: &OwnLocks) -> Result<()> {
    storage.write_file(&file_name(cluster, from), own.encode().into()).await
}

/// The first try of a restore settles what is locked. This lifts what a later one vouches for, and nothing that is older.
pub async fn lift(
    storage: &Target,
    client: &Client,
    from: &Restoration,
    assurances: Assurances,
) -> Result<()> {
    let lifts_names = from.locks_names && assurances.names_never_reused;
    let lifts_tokens = from.suspends_tokens && assurances.keep_tokens;
    if !lifts_names && !lifts_tokens {
        return Ok(());
    }
    let own = match storage.read_file(&file_name(client.cluster(), from)).await {
        Err(Error::NotFound(_)) => Err(Error::Invalid(
            "the cluster is restored, but an earlier release began that, and did not note which locks are its own; lift \
             them with `anabranch token resume` and `anabranch writer unlock`"
                .into(),
        )),
        text => OwnLocks::decode(&String::from_utf8_lossy(&text?)),
    }?;
    if lifts_names {
        client.unlock_writers(&own.names).await?;
    }
    if lifts_tokens {
        let mut tokens = client.tokens().await?;
        let own = BTreeSet::from_iter(own.tokens);
        tokens.retain(|it| it.suspended && !it.revoked && own.contains(&it.id));
        let resumptions = Vec::from_iter(tokens.iter().map(|it| client.resume_token(it.id)));
        stream::iter(resumptions).buffer_unordered(CONCURRENT_FILES).try_collect::<()>().await?;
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
