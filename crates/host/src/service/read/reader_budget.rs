//! Keeps plain readers from filling the main thread of a host whose beat a quick stage has shortened.
//!
//! On such a beat nearly every event is a delivery of its own, for each reader. A dozen readers would then hold up the
//! stage's commits at every step. So beyond a budget they are served only as often as the usual beat would serve them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_container::Beat;
use parking_lot::Mutex;

use crate::tuning::PROMPT_DELIVERIES_PER_S;

pub(crate) struct ReaderBudget {
    beat: Arc<Beat>,
    /// When all deliveries so far would have been made, at the budget's rate.
    paid_at: Mutex<Instant>,
}

impl ReaderBudget {
    pub fn new(beat: &Arc<Beat>, now: Instant) -> Self {
        Self { beat: beat.clone(), paid_at: now.into() }
    }

    /// Counts a delivery that has brought a plain reader to the tail. Gives how long it must wait for the next, if at all.
    pub fn spend(&self, now: Instant) -> Option<Duration> {
        if !self.beat.is_hurried() {
            return None;
        }
        let (mut paid_at, usual_beat) = (self.paid_at.lock(), self.beat.longest());
        let cost = Duration::from_secs(1) / PROMPT_DELIVERIES_PER_S;
        *paid_at = (now.max(*paid_at) + cost).min(now + 2 * usual_beat);
        (*paid_at > now + usual_beat).then_some(usual_beat)
    }
}

#[cfg(test)]
mod tests {
    use anabranch_world::World;

    use super::*;

    #[test]
    fn readers_wait_only_beside_a_quick_stage_and_only_while_they_are_over_the_budget() {
        World::run(0, async |world| {
            let (env, usual) = (world.env(), Duration::from_millis(10));
            let beat = Arc::new(Beat::new(&env, usual));
            let budget = ReaderBudget::new(&beat, env.now());
            let prompt_of = |count| (0..count).filter(|_| budget.spend(env.now()).is_none()).count();
            assert_eq!(prompt_of(1000), 1000);
            beat.on_delivered_to_stage(usual);
            assert_eq!((prompt_of(100_000), budget.spend(env.now())), (250, Some(usual)));
            world.sleep(2 * usual).await;
            assert_eq!(prompt_of(1000), 250);
        });
    }
}
