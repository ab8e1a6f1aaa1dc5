//! Forgets anonymous writers that have long been idle, and the idlest when there are too many.

use std::sync::Arc;

use anabranch_ledger::Urgency;

use super::Container;
use crate::state::Record;

/// Going through all the marks is worth it this many times in their lifetime.
const SCANS_PER_LIFETIME: u32 = 8;

pub(super) async fn expire_marks(container: Arc<Container>) {
    let Container { env, settings, .. } = &*container;
    let mut next_scan = env.now();
    loop {
        env.sleep(settings.log.upkeep_interval).await;
        let Ok(mut core) = container.serving() else { continue };
        let marks = core.state().marks();
        let is_crowded = marks.anonymous_writers() > settings.max_writers;
        if !is_crowded && env.now() < next_scan {
            continue;
        }
        next_scan = env.now() + settings.marks_for / SCANS_PER_LIFETIME;
        let keep = if is_crowded { settings.max_writers / 4 * 3 } else { settings.max_writers };
        if let Some(before) = marks.expiry(env.wall_clock() - settings.marks_for, keep) {
            env.count("marks_expired");
            core.propose(Record::Expire(before), Urgency::Control);
            container.work.notify_one();
        }
    }
}
