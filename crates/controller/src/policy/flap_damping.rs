//! Slows verdicts down while they keep proving wrong.
//!
//! Where machines are short of CPU, hosts fall silent for a moment, and each takeover leaves the others shorter. So
//! once several hosts that were declared down have been back soon, without a restart, the next must be silent longer.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anabranch_model::{BootId, NodeName};

/// A verdict was wrong if the same process answers within this.
const WRONG_WITHIN: Duration = Duration::from_secs(10);
const REMEMBERED_FOR: Duration = Duration::from_secs(30);
/// So many may be chance. Each further one adds a step.
const FREE_MISTAKES: usize = 2;
const STEP: Duration = Duration::from_secs(1);
const MOST_STEPS: usize = 15;

#[derive(Default)]
pub struct FlapDamping {
    /// Each host's process as last heard from, and when it was declared down, if it has been since.
    hosts: BTreeMap<NodeName, (BootId, Option<Instant>)>,
    /// The latest about each host. One that flaps says nothing of the others.
    mistakes: BTreeMap<NodeName, Instant>,
}

impl FlapDamping {
    pub fn note_verdict(&mut self, host: &NodeName, now: Instant) {
        self.hosts.entry(host.clone()).and_modify(|(_, verdict)| *verdict = Some(now));
    }

    pub fn note_report(&mut self, host: &NodeName, boot: BootId, now: Instant) {
        let Some((before, Some(verdict))) = self.hosts.insert(host.clone(), (boot, None)) else { return };
        if before == boot && now < verdict + WRONG_WITHIN {
            self.mistakes.insert(host.clone(), now);
        }
    }

    pub fn forget(&mut self, host: &NodeName) {
        self.hosts.remove(host);
        self.mistakes.remove(host);
    }

    /// How much longer than usual a host must have been out of touch.
    pub fn grace(&self, now: Instant) -> Duration {
        let recent = self.mistakes.values().filter(|&&at| now < at + REMEMBERED_FOR).count();
        STEP * recent.saturating_sub(FREE_MISTAKES).min(MOST_STEPS) as u32
    }
}
