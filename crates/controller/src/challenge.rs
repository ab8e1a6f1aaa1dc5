//! When a standby may replace a leader or a claimant that is alive, and says that it is in trouble.
//!
//! A claim ends whatever the other was doing. So the standby must first show that it does not share that trouble.

use anabranch_model::LogId;
use anabranch_wire::calls::health::Reach;
use anabranch_wire::calls::standby::Standing;
use futures::StreamExt;
use tokio::sync::watch;

use crate::leader::{Surroundings, survey_log_servers};
use crate::witnesses;

/// In half patiences: how long a leader may lack log servers that a standby can reach.
const QUORUM_GRACE: u32 = 4;

/// Waits until this controller has shown that it can do what an owner of the present standing cannot.
pub async fn outdo(around: &Surroundings, mut standing: watch::Receiver<Standing>, failed_takeovers: u32) {
    let present = *standing.borrow();
    match present {
        Standing::WithoutQuorum | Standing::CannotRoll => {
            keep_reaching_log_servers(around).await;
            // The leader may be rolling to other servers, where a takeover might have to wait for the missing one.
            let allow_for_a_roll = async {
                if around.logs.reach(LogId::Controller).await != Reach::ALL {
                    around.env.sleep(around.settings.patience).await;
                    keep_reaching_log_servers(around).await;
                }
            };
            let cannot_roll = async {
                standing.wait_for(|it| *it == Standing::CannotRoll).await.is_ok()
                    && around.logs.reaches(LogId::Controller).await
            };
            tokio::select! {
                biased;
                () = allow_for_a_roll => {}
                true = cannot_roll => {}
            }
        }
        Standing::WithoutRegistry => {
            keep_reaching_registry(around).await;
            // That leader may still serve, so it must not give way to one that no host reaches.
            witnesses::reach_a_witness(around).await;
        }
        Standing::Waiting { reach, is_for_proof } => {
            outreach(around, reach, is_for_proof, failed_takeovers).await
        }
        Standing::Sound | Standing::TakingOver | Standing::WithoutHosts | Standing::WithoutOwner => {
            std::future::pending().await
        }
    }
}

/// As [`outdo`], for a leader that serves and to which this controller has no link. Its `standing` is then inferred.
pub async fn outdo_unheard(
    around: &Surroundings,
    standing: &watch::Sender<Standing>,
    mut is_heard: watch::Receiver<bool>,
) {
    let infer = async || {
        let mut last = Standing::Sound;
        loop {
            around.env.sleep(around.settings.takeover_patience).await;
            let found = witnesses::infer_standing(around).await;
            // Trouble that is seen only once may be an ordinary failover.
            let lasting = if std::mem::replace(&mut last, found) == found { found } else { Standing::Sound };
            standing.send_replace(lasting);
            if lasting == Standing::WithoutRegistry {
                outdo(around, standing.subscribe(), 0).await;
                if witnesses::infer_standing(around).await == lasting {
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
async fn outreach(around: &Surroundings, theirs: Reach, is_for_proof: bool, failed_takeovers: u32) {
    let (began, wait) =
        (around.env.now(), around.settings.takeover_patience * (1 << failed_takeovers.min(16)));
    loop {
        let own = around.logs.steady_reach(LogId::Controller).await;
        let may_do_better = if is_for_proof { own.adds_to(theirs) } else { own.is_enough() };
        if own.surpasses(theirs) || (may_do_better && around.env.now() - began >= wait) {
            return;
        }
    }
}

/// After an outage of the registry, or of its writes alone, that gives the leader time to find it again.
async fn keep_reaching_registry(around: &Surroundings) {
    around.logs.probe_registry_writes().await;
    let mut since = around.env.now();
    while around.env.now() - since < around.settings.settle_time {
        if !around.logs.steady_reach(LogId::Controller).await.is_enough() {
            since = around.env.now();
        }
    }
}

pub async fn reaches_log_servers(around: &Surroundings) -> bool {
    let Ok(servers) = survey_log_servers(around).await else { return false };
    let quorum = around.settings.log.copies / 2 + 1;
    servers.filter(|server| std::future::ready(server.room.is_some())).take(quorum).count().await == quorum
}

async fn keep_reaching_log_servers(around: &Surroundings) {
    let mut streak = 0;
    while streak < QUORUM_GRACE {
        around.env.sleep(around.settings.patience / 2).await;
        streak = if reaches_log_servers(around).await { streak + 1 } else { 0 };
    }
}
