//! Relies on a transaction's latest renewal, and on what each call of `commit` says.

use std::time::Duration;

use anabranch_client::TxnStatus;
use anabranch_model::{AbortReason, ErrorKind, Result};

use super::Actor;
use crate::Chance;

const SHORT_TIMEOUT: Duration = Duration::from_millis(500);
const LONG_TIMEOUT: Duration = Duration::from_secs(10);
const COMMITS_IN_A_ROUND: usize = 4;

impl Actor {
    pub(super) async fn renew(&mut self) -> Result<()> {
        let txn = self.client.begin(LONG_TIMEOUT).await?.id();
        if !self.play.is_calm() {
            self.client.renew(txn, SHORT_TIMEOUT).await.ok();
        }
        let safe_until = self.env.now() + LONG_TIMEOUT;
        self.client.renew(txn, LONG_TIMEOUT).await?;
        self.rest().await;
        self.wait().await;
        let has_timed_out = self.client.outcome(txn).await? == TxnStatus::Aborted(AbortReason::TimedOut);
        assert!(
            !has_timed_out || self.env.now() >= safe_until,
            "{txn} timed out before its last renewal was up"
        );
        self.env.count("renewal_held");
        self.client.abort(txn).await
    }

    /// It takes any error but "unknown" at its word: nothing of the transaction may appear.
    pub(super) async fn commit_again_and_again(&mut self) -> Result<()> {
        let history = self.play.history.clone();
        let mut parts = [self.client.begin(LONG_TIMEOUT).await?];
        self.write_parts(&mut parts).await?;
        let [mut transaction] = parts;
        let (txn, mut last) = (transaction.id(), Ok(()));
        history.ask_to_commit(txn);
        for call in 0..COMMITS_IN_A_ROUND {
            if self.seldom() {
                self.env.timeout(self.rng.span(SHORT_TIMEOUT), transaction.commit()).await;
            }
            if self.seldom() {
                self.client.disconnect_for(self.rng.span(LONG_TIMEOUT / 4));
            }
            let answer = transaction.commit().await;
            history.end(txn, &answer);
            match answer {
                Ok(_) if self.play.is_calm() => return Ok(()),
                Ok(_) if last.is_err() => self.env.count("commit_settled_by_another_call"),
                Err(error) if error.kind() != ErrorKind::Unknown => {
                    tracing::debug!(%txn, call, %error, "taking a commit's failure at its word");
                    history.note_aborted(txn);
                    return Err(error);
                }
                _ => {}
            }
            last = answer.map(drop);
            self.pause().await;
        }
        last
    }
}
