//! When a standby may replace a leader or a claimant that is alive, and says that it is in trouble.
//!
//! A claim ends whatever the other was doing. So the standby must first show that it does not share that trouble.

use anabranch_model::LogId;
use anabranch_wire::calls::health::Reach;
use anabranch_wire::calls::log_server::GetReplicaStatus;
use anabranch_wire::calls::standby::LeaderStatus;
use futures::StreamExt;
use tokio::sync::watch;

use super::witnesses;
use crate::leader::{ControllerContext, survey_log_servers};

/// In half patiences: how long a leader may lack log servers that a standby can reach.
const QUORUM_GRACE: u32 = 4;

/// Waits until this controller has shown that it can do what an owner of the present standing cannot.
pub async fn outdo(
    context: &ControllerContext,
    mut standing: watch::Receiver<LeaderStatus>,
    failed_takeovers: u32,
) {
    let present = *standing.borrow();
    match present {
        LeaderStatus::WithoutQuorum | LeaderStatus::CannotRoll => {
            keep_reaching_log_servers(context).await;
            // The leader may be rolling to other servers, where a takeover might have to wait for the missing one.
            let allow_for_a_roll = async {
                if context.logs.reach(LogId::Controller).await != Reach::ALL {
                    context.env.sleep(context.settings.rpc_timeout).await;
                    keep_reaching_log_servers(context).await;
                }
            };
            let cannot_roll = async {
                standing.wait_for(|it| *it == LeaderStatus::CannotRoll).await.is_ok()
                    && context.logs.reaches(LogId::Controller).await
            };
            tokio::select! {
                biased;
                () = allow_for_a_roll => {}
                true = cannot_roll => {}
            }
        }
        LeaderStatus::WithoutRegistry => {
            keep_reaching_registry(context).await;
            // That leader may still serve, so it must not give way to one that no host reaches.
            witnesses::reach_a_witness(context).await;
        }
        LeaderStatus::Waiting { reach, is_for_proof } => {
            outreach(context, reach, is_for_proof, failed_takeovers).await
        }
        LeaderStatus::Sound
        | LeaderStatus::TakingOver
        | LeaderStatus::WithoutHosts
        | LeaderStatus::WithoutOwner => std::future::pending().await,
    }
}

/// As [`outdo`], for a leader that serves and to which this controller has no link. Its `standing` is then inferred.
pub async fn outdo_unheard(
    context: &ControllerContext,
    standing: &watch::Sender<LeaderStatus>,
    mut is_heard: watch::Receiver<bool>,
) {
    let infer = async || {
        let mut last = LeaderStatus::Sound;
        loop {
            context.env.sleep(context.settings.takeover_timeout).await;
            let found = witnesses::infer_standing(context).await;
            // Trouble that is seen only once may be an ordinary failover.
            let lasting =
                if std::mem::replace(&mut last, found) == found { found } else { LeaderStatus::Sound };
            standing.send_replace(lasting);
            if lasting == LeaderStatus::WithoutRegistry {
                outdo(context, standing.subscribe(), 0).await;
                if witnesses::infer_standing(context).await == lasting {
                    return;
                }
            }
        }
    };
    loop {
        _ = is_heard.wait_for(|it| !it).await;
        tokio::select! {
            biased;
            _ = is_heard.wait_for(|it| *it) => {}
            () = infer() => return,
        }
    }
}

/// A takeover that waits is replaced at once only by a controller that reaches more. One that might just do better
/// has a try too, but leaves the other twice as long after each that has failed.
async fn outreach(context: &ControllerContext, theirs: Reach, is_for_proof: bool, failed_takeovers: u32) {
    let (began, wait) =
        (context.env.now(), context.settings.takeover_timeout * (1 << failed_takeovers.min(16)));
    loop {
        let own = context.logs.steady_reach(LogId::Controller).await;
        let may_do_better = if is_for_proof { own.adds_to(theirs) } else { own.is_enough() };
        if own.surpasses(theirs) || (may_do_better && context.env.now() - began >= wait) {
            return;
        }
    }
}

/// After an outage of the registry, or of its writes alone, that gives the leader time to find it again.
async fn keep_reaching_registry(context: &ControllerContext) {
    context.logs.probe_registry_writes().await;
    let mut since = context.env.now();
    while context.env.now() - since < context.settings.settle_time {
        if !context.logs.steady_reach(LogId::Controller).await.is_enough() {
            since = context.env.now();
        }
    }
}

pub async fn reaches_log_servers(context: &ControllerContext) -> bool {
    let Ok(servers) = survey_log_servers(context, GetReplicaStatus::of(LogId::Controller)).await else {
        return false;
    };
    let quorum = context.settings.log.copies / 2 + 1;
    servers.filter(|server| std::future::ready(server.room.is_some())).take(quorum).count().await == quorum
}

async fn keep_reaching_log_servers(context: &ControllerContext) {
    let mut streak = 0;
    while streak < QUORUM_GRACE {
        context.env.sleep(context.settings.rpc_timeout / 2).await;
        streak = if reaches_log_servers(context).await { streak + 1 } else { 0 };
    }
}
