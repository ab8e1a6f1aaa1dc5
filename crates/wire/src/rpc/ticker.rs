//! A connection's periodic timer, which sleeps through the ticks in which nothing happens.
//!
//! A process can have thousands of connections that only wait. None of them is in the processor's cache, so waking each for
//! every tick would cost more than all their calls do.

use std::time::Duration;

use anabranch_platform::Env;
use futures::FutureExt;
use tokio::sync::Notify;

#[derive(Default)]
pub(super) struct Ticker(Notify);

impl Ticker {
    /// Ends a sleep at the end of the current tick. Call it after the change that the sleeper should look at.
    pub fn interrupt(&self) {
        self.0.notify_one();
    }

    /// Sleeps for at least one tick, and at most `most_ticks`, which is asked for once no interruption can be missed.
    /// Gives how many have passed.
    pub async fn sleep(&self, env: &Env, tick: Duration, most_ticks: impl FnOnce() -> u32) -> u32 {
        self.0.notified().now_or_never();
        let ticks = most_ticks().max(1);
        let end = env.rough_deadline(tick.saturating_mul(ticks));
        tokio::select! {
            biased;
            () = env.sleep_until(end) => return ticks,
            () = self.0.notified(), if ticks > 1 => {}
        }
        let unused_ticks =
            (end.saturating_duration_since(env.now()).div_duration_f64(tick) as u32).min(ticks - 1);
        env.sleep_until(end - unused_ticks * tick).await;
        ticks - unused_ticks
    }
}

#[cfg(test)]
mod tests {
    use anabranch_world::World;
    use futures::future::join;

    use super::*;

    #[test]
    fn a_sleep_ends_with_the_tick_in_which_it_is_interrupted() {
        World::run(0, async |world| {
            let (env, ticker, tick) = (world.env(), Ticker::default(), Duration::from_millis(250));
            for (after_ms, ticks) in [(0, 1), (240, 1), (260, 2), (1990, 8), (5000, 8), (700, 3)] {
                let began = env.now();
                let sleep = ticker.sleep(&env, tick, || 8).map(|ticks| (ticks, env.now() - began));
                let interrupt = env.sleep(Duration::from_millis(after_ms)).map(|()| ticker.interrupt());
                assert_eq!(join(sleep, interrupt).await.0, (ticks, ticks * tick));
            }
        });
    }
}
