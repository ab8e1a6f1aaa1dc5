//! Forgets anonymous writers that have long been idle.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use anabranch_container_state::{Expiry, Record};
use anabranch_ledger::SpaceClass;
use anabranch_model::{CallerId, Timestamp};

use super::Container;
use crate::tuning::SCANS_PER_LIFETIME;

pub(super) async fn expire_marks(container: Arc<Container>) {
    let Container { env, settings, .. } = &*container;
    // Each token's count of appends, and since when that has been the same.
    let mut activity: BTreeMap<CallerId, (u64, Instant)> = BTreeMap::new();
    loop {
        env.sleep(settings.log.upkeep_interval.max(settings.marks_for / SCANS_PER_LIFETIME)).await;
        let Ok(mut core) = container.serving() else { continue };
        let (now, cutoff) = (env.now(), env.wall_clock() - settings.marks_for);
        core.state().feeds().end_idle(now);
        for expiry in core.state().marks().anonymous.expiries(cutoff) {
            env.count("marks_expired");
            core.propose(Record::Expire(expiry), SpaceClass::Control);
        }
        // Stamps from the future never grow old, but their token falls silent, at the latest when it is revoked.
        let with_since = |(caller, appends)| {
            let unchanged = activity.get(&caller).filter(|(before, _)| *before == appends);
            (caller, unchanged.copied().unwrap_or((appends, now)))
        };
        activity = core.state().marks().anonymous.activity().map(with_since).collect();
        for (&caller, _) in activity.iter().filter(|(_, (_, since))| now - *since >= settings.marks_for) {
            env.count("silent_token_expired");
            core.propose(
                Record::Expire(Expiry { caller, through: Timestamp(u64::MAX) }),
                SpaceClass::Control,
            );
        }
        if core.state().marks().can_compact(cutoff) {
            core.propose(Record::CompactMarks { before: cutoff }, SpaceClass::Control);
        }
        container.work.notify_one();
    }
}
