//! Makes sure that a host which the leader cannot hear is at fault, and not the leader's own machine.
//!
//! A choked leader finds hosts silent by chance, and hears others by chance. So a host is down only if a *witness*,
//! another host, does clearly better at the same time. The witness may be on the leader's machine, so a quorum of log
//! servers must do as well.

use std::time::Duration;

use anabranch_platform::Env;
use anabranch_wire::calls::health::{PROBE_PADDING, Probe};
use anabranch_wire::calls::orders::Assign;
use anabranch_wire::rpc::Peer;
use futures::StreamExt;
use futures::future::{BoxFuture, join};
use futures::stream::FuturesUnordered;

use crate::tuning::{CALLS_TO_CLEAR_THE_LEADER, LEAST_LAST_CHANCE, WITNESS_SHARE};

pub type QuorumCaller = Box<dyn Fn() -> BoxFuture<'static, bool> + Send + Sync>;

pub enum Suspicion {
    /// Its machine has closed its connection, which no congestion does.
    Gone,
    SilentToAll(Duration),
    SilentToLeader(Duration, Peer),
}

/// The nodes with which the suspect is compared.
pub struct ControlGroup {
    pub env: Env,
    pub witnesses: Vec<Peer>,
    pub call_quorum: QuorumCaller,
}

impl ControlGroup {
    pub async fn confirms(&self, suspicion: Suspicion) -> bool {
        let (limit, suspect) = match suspicion {
            Suspicion::Gone => return self.any_witness_answers(1, Duration::MAX).await,
            Suspicion::SilentToAll(silence) => return self.answers(1, silence / WITNESS_SHARE).await,
            Suspicion::SilentToLeader(silence, suspect) => (silence / WITNESS_SHARE, suspect),
        };
        // The leader's network must be good before the last chance begins, and until it ends.
        let control = || self.answers(CALLS_TO_CLEAR_THE_LEADER / 2, limit);
        control().await
            && tokio::select! {
                biased;
                Ok(_) = suspect.afresh().call_with(&Probe, &[PROBE_PADDING[..].into()]) => false,
                (answers, ()) = join(control(), self.env.sleep(LEAST_LAST_CHANCE)) => answers,
            }
    }

    async fn answers(&self, calls: usize, limit: Duration) -> bool {
        join(self.any_witness_answers(calls, limit), self.is_prompt(calls, limit, &self.call_quorum)).await
            == (true, true)
    }

    async fn any_witness_answers(&self, calls: usize, limit: Duration) -> bool {
        let answers = FuturesUnordered::new();
        for witness in &self.witnesses {
            // A host answers an assignment that is older than its own, and otherwise ignores it.
            answers.push(self.is_prompt(calls, limit, move || async move {
                witness.call(&Assign::default()).await.is_ok()
            }));
        }
        answers.any(std::future::ready).await
    }

    /// Whether so many calls in a row succeed, each within `limit`.
    async fn is_prompt<F: Future<Output = bool>>(
        &self,
        calls: usize,
        limit: Duration,
        call: impl Fn() -> F,
    ) -> bool {
        for _ in 0..calls {
            if self.env.timeout(limit, call()).await != Some(true) {
                return false;
            }
        }
        true
    }
}
