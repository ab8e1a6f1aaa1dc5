//! How long a put to S3 may take before it is begun again.
//!
//! With no limit, a request that S3 has lost would hold its stream's tiering up for ever. With a fixed one, storage that
//! has become slower than that would store nothing at all. So the limit doubles whenever it is met, and follows the
//! puts down again. Objects of about one size share a limit, so a small put that is prompt does not cut a large one short.
//! An object that has met its limit also keeps the doubled one for itself, since the store may be slow for that name alone.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anabranch_model::{Error, Result};
use anabranch_platform::Env;
use parking_lot::Mutex;

const SHORTEST: Duration = Duration::from_secs(30);
pub(crate) const LONGEST: Duration = Duration::from_secs(24 * 3600);

pub(crate) struct PutTimeouts {
    env: Env,
    /// By the logarithm of the objects' size.
    limits: Mutex<BTreeMap<u32, Duration>>,
    /// The objects whose last put met its limit, each with its next limit and the time. Some are never put again.
    overdue: Mutex<BTreeMap<String, (Duration, Instant)>>,
}

impl PutTimeouts {
    pub fn new(env: &Env) -> Self {
        Self { env: env.clone(), limits: Mutex::default(), overdue: Mutex::default() }
    }

    pub async fn limit(&self, name: &str, bytes: usize, put: impl Future<Output = Result<()>>) -> Result<()> {
        let (size, began) = (bytes.max(1).ilog2(), self.env.now());
        let limit = self.limits.lock().get(&size).copied().unwrap_or(SHORTEST);
        let limit = self.overdue.lock().get(name).map_or(limit, |(own, _)| limit.max(*own));
        let outcome = self.env.timeout(limit, put).await;
        if !matches!(outcome, Some(Err(_))) {
            let now = self.env.now();
            let next = (2 * (now - began)).clamp(SHORTEST, LONGEST);
            self.limits.lock().insert(size, next);
            let mut overdue = self.overdue.lock();
            overdue.retain(|other, (_, since)| other != name && now - *since < 2 * LONGEST);
            overdue.extend(outcome.is_none().then(|| (name.into(), (next, now))));
        }
        outcome.unwrap_or_else(|| {
            Err(Error::Interrupted(format!("S3 has not taken an object within {limit:.0?}")))
        })
    }
}

#[cfg(test)]
mod tests {
    use anabranch_world::World;
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_put_of_any_length_comes_to_succeed_and_the_limit_falls_when_puts_are_prompt_again() {
        World::run(0, async |world| {
            let timeouts = PutTimeouts::new(&world.env());
            let put = async |bytes, seconds| {
                timeouts
                    .limit("object", bytes, world.sleep(Duration::from_secs(seconds)).map(Ok))
                    .await
                    .is_ok()
            };
            for succeeds in [false, false, false, true, true] {
                assert_eq!(put(1 << 24, 200).await, succeeds);
                assert!(put(16, 1).await);
            }
            assert!(put(1 << 24, 1).await && !put(1 << 24, 40).await);
        });
    }

    /// A store may keep each name on certain disks, and only some of those may be slow.
    #[test]
    fn one_slow_object_comes_to_be_stored_though_others_of_its_size_are_prompt() {
        World::run(0, async |world| {
            let timeouts = PutTimeouts::new(&world.env());
            let put = async |name, seconds| {
                timeouts.limit(name, 1 << 24, world.sleep(Duration::from_secs(seconds)).map(Ok)).await.is_ok()
            };
            for succeeds in [false, false, true] {
                assert_eq!(put("slow", 100).await, succeeds);
                assert!(put("prompt", 1).await);
            }
            assert!(!put("lost", 40).await, "one slow object lengthens the wait for all");
        });
    }
}
