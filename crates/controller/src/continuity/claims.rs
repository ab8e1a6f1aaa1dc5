//! Acts on `anabranch node claim-storage`, which releases the objects from before a break.
//!
//! A claim counts only while a majority of the log servers answer under the boots that it names, or while no log server
//! has started since it was made. So one that a copy finds in its snapshot does nothing. A host then asks, through the
//! storage, whether another cluster is running there. If one is, the claim is cancelled, or it would take effect whenever
//! that cluster was next down.

use std::convert::Infallible;

use anabranch_model::{OwnerEpoch, Result};
use anabranch_platform::Backoff;
use anabranch_registry::records::DeletionClaim;
use anabranch_registry::{Versioned, Watched};
use anabranch_wire::calls::orders::{ClaimOutcome, ConfirmClaim};

use super::{ContinuityTracker, Findings};
use crate::leader::ControllerContext;
use crate::tuning::{CHALLENGE_TIMEOUT, LONGEST_CONTINUITY_PAUSE, SHORTEST_CONTINUITY_PAUSE};

impl Findings {
    /// Without a value hosts delete nothing, and that lasts for as long as half of the log servers are gone.
    fn holds_objects(&self) -> bool {
        match self.unbroken_since {
            Some(since) => since > OwnerEpoch(0),
            None => self.answering.len() > 1 && !self.has_heard_most(),
        }
    }

    fn admits(&self, claim: &DeletionClaim) -> bool {
        let running = self.answering.intersection(&claim.boots).count();
        // Half of the servers may be gone for good. A copy needs servers of its own, and those would not be named.
        let none_has_started_since = running > 1 && self.log_servers.is_subset(&claim.boots);
        self.holds_objects() && (2 * running > self.log_servers.len() || none_has_started_since)
    }
}

pub async fn follow(context: &ControllerContext, tracker: &ContinuityTracker) -> Result<Infallible> {
    tracker
        .findings
        .subscribe()
        .wait_for(Findings::holds_objects)
        .await
        .map(drop)
        .expect("the tracker holds the sender");
    let (mut claims, mut known) = (context.registry.follow_one::<DeletionClaim>(DeletionClaim::KEY), None);
    loop {
        let act = async {
            if let Some(claim) = &known {
                carry_out(context, tracker, claim).await?;
            }
            std::future::pending::<Result<Infallible>>().await
        };
        known = tokio::select! {
            biased;
            later = await_other_claim(&mut claims, known.as_ref()) => Some(later),
            Err(error) = act => return Err(error),
        };
    }
}

async fn await_other_claim(
    claims: &mut Watched<DeletionClaim>,
    known: Option<&Versioned<DeletionClaim>>,
) -> Versioned<DeletionClaim> {
    loop {
        if let Some(claim) = claims.next().await.only().filter(|it| known != Some(it)) {
            return claim.clone();
        }
    }
}

async fn carry_out(
    context: &ControllerContext,
    tracker: &ContinuityTracker,
    Versioned { value: claim, revision }: &Versioned<DeletionClaim>,
) -> Result<()> {
    let ControllerContext { env, registry, .. } = context;
    let mut findings = tracker.findings.subscribe();
    let mut backoff = Backoff::new(SHORTEST_CONTINUITY_PAUSE, LONGEST_CONTINUITY_PAUSE);
    for attempt in 0.. {
        let session =
            findings.wait_for(|it| it.admits(claim)).await.expect("the tracker holds the sender").session;
        match ask_a_host(context, tracker, claim, attempt).await {
            Some(ClaimOutcome::Unopposed) => {
                tracing::info!(
                    "long-term storage is claimed, so objects from before the last break may be deleted"
                );
                env.count("claim_granted");
                let lowered = (session, OwnerEpoch(0));
                tracker.leadership.send_modify(|it| it.iter_mut().for_each(|it| it.own_value = lowered));
                // That holds only in this session, which may end before the log servers have been told.
                findings
                    .wait_for(|it| it.session != session)
                    .await
                    .map(drop)
                    .expect("the tracker holds the sender");
            }
            Some(ClaimOutcome::Opposed) => {
                tracing::error!(
                    "the claim of long-term storage is cancelled, since another cluster is running there, or a host \
                     that cannot reach its registry"
                );
                env.count("claim_opposed");
                registry.swap(DeletionClaim::KEY, Some(*revision), &DeletionClaim::default()).await?;
                break;
            }
            None => backoff.wait(env).await,
        }
    }
    Ok(())
}

/// Each attempt goes to the next host.
async fn ask_a_host(
    ControllerContext { env, peers, .. }: &ControllerContext,
    tracker: &ContinuityTracker,
    claim: &DeletionClaim,
    attempt: usize,
) -> Option<ClaimOutcome> {
    let host = {
        let leadership = tracker.leadership.borrow();
        let hosts = &leadership.as_ref()?.hosts;
        hosts.get(attempt.checked_rem(hosts.len())?)?.clone()
    };
    let call = peers
        .node(&host.name, &host.address)
        .call_while_wanted(&ConfirmClaim { skips_challenge: claim.skips_challenge });
    env.timeout(CHALLENGE_TIMEOUT, call).await?.ok()
}
