//! Keeps whatever has removed events before a backup could copy them from doing so at every try.

use std::collections::BTreeSet;

use anabranch_client::Client;
use anabranch_model::{Cut, Result};
use anabranch_platform::{Env, Task};
use anabranch_wire::calls::control::{DelayDeletions, HoldForBackup};

/// For one backup. Each hold ends by itself soon after this is dropped.
#[derive(Default)]
pub struct Holds {
    delays_deletions: bool,
    /// It has retention and compaction wait.
    renewing: Option<Task>,
}

impl Holds {
    /// After a try at `cut` has been overtaken. One client's deletions are no reason to hold up everyone's retention.
    pub async fn tighten(&mut self, env: &Env, client: &Client, cut: &Cut) -> Result<()> {
        let living = BTreeSet::from_iter(client.streams().await?.iter().map(|it| it.id));
        let has_lost_stream = cut.positions.iter().any(|it| !living.contains(&it.stream));
        if has_lost_stream && !std::mem::replace(&mut self.delays_deletions, true) {
            return Ok(());
        }
        match self.renewing {
            Some(_) => {
                tracing::warn!(has_lost_stream, "events keep being removed before the backup has copied them")
            }
            None => self.renewing = Some(hold(env, client).await?),
        }
        Ok(())
    }

    /// Does nothing unless a deletion has overtaken this backup.
    pub async fn delay_deletions(&self, client: &Client, is_on: bool) -> Result<()> {
        if !self.delays_deletions {
            return Ok(());
        }
        client.query(&DelayDeletions { is_on }).await
    }
}

async fn hold(env: &Env, client: &Client) -> Result<Task> {
    let (clock, client) = (env.clone(), client.clone());
    client.query(&HoldForBackup).await?;
    Ok(env.spawn(async move {
        loop {
            clock.sleep(HoldForBackup::LEASE / 3).await;
            client.query(&HoldForBackup).await.ok();
        }
    }))
}
