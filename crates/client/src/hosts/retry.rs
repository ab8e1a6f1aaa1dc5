//! Trying again: how often, for how long, and what can truthfully be said on giving up.

use std::time::{Duration, Instant};

use anabranch_model::{Error, ErrorKind, Result};
use anabranch_platform::{Backoff, Env};

/// Repeats a request until it succeeds, is refused, or has taken `deadline`.
pub async fn retry<T, F: Future<Output = Result<T>>>(
    env: &Env,
    deadline: Option<Duration>,
    mut request: impl FnMut() -> F,
) -> Result<T> {
    let (mut last, mut in_doubt, mut in_flight) = (None, false, false);
    let tries = async {
        let mut backoff = Backoff::default();
        loop {
            in_flight = true;
            match request().await {
                Err(error) if !error.is_refusal() => {
                    in_doubt |= error.kind() == ErrorKind::Unknown;
                    last = Some(error);
                }
                // Unlike other refusals, it says nothing of what became of the earlier tries.
                Err(error @ Error::Denied(_)) if in_doubt => {
                    return Err(Error::Interrupted(error.to_string()));
                }
                settled => return settled,
            }
            in_flight = false;
            backoff.wait(env).await;
        }
    };
    let Some(deadline) = deadline else { return tries.await };
    env.timeout(deadline, tries).await.unwrap_or_else(|| {
        Err(match last {
            Some(error) if error.kind() == ErrorKind::Unknown || !(in_doubt || in_flight) => error,
            Some(error) => Error::Interrupted(format!("gave up after {deadline:?} ({error})")),
            None => Error::Interrupted(format!("there was no answer within {deadline:?}")),
        })
    })
}

/// Paces tries by how long things have been wrong: often during a failover, seldom during an outage.
#[derive(Clone, Copy, Debug)]
pub struct Trouble {
    since: Instant,
    next_try: Instant,
}

impl Trouble {
    pub fn new(now: Instant, first_try: Instant) -> Self {
        Self { since: now, next_try: first_try }
    }

    pub fn next_try(&self) -> Instant {
        self.next_try
    }

    pub fn tried(&mut self, now: Instant, shortest: Duration, longest: Duration) {
        self.next_try = now + ((now - self.since) / 8).clamp(shortest, longest);
    }

    /// Whether to try now. Trouble that has not been heard of for a while is over, and this is new.
    pub fn admits_try(slot: &mut Option<Self>, now: Instant, shortest: Duration, longest: Duration) -> bool {
        slot.take_if(|trouble| now > trouble.next_try + longest);
        let trouble = slot.get_or_insert(Self::new(now, now));
        let due = now >= trouble.next_try;
        if due {
            trouble.tried(now, shortest, longest);
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use anabranch_world::World;

    use super::*;
    use crate::testing::SECOND;

    fn kind_after(errors: Vec<Error>) -> ErrorKind {
        World::run(1, |world| async move {
            let mut errors = errors.into_iter().chain(std::iter::repeat(Error::NotLeader));
            let request = || std::future::ready(Err::<(), _>(errors.next().unwrap()));
            retry(&world.env(), Some(SECOND), request).await.unwrap_err().kind()
        })
    }

    #[test]
    fn giving_up_says_not_applied_only_if_no_try_can_have_been() {
        assert_eq!(kind_after(vec![]), ErrorKind::NotApplied);
        assert_eq!(kind_after(vec![Error::Interrupted("lost".into())]), ErrorKind::Unknown);
        assert_eq!(kind_after(vec![Error::NotLeader, Error::Invalid("no".into())]), ErrorKind::Refused);
    }

    #[test]
    fn a_denial_leaves_an_earlier_try_in_doubt() {
        let denied = Error::Denied("revoked".into());
        assert_eq!(kind_after(vec![Error::NotLeader, denied.clone()]), ErrorKind::Refused);
        assert_eq!(kind_after(vec![Error::Interrupted("lost".into()), denied]), ErrorKind::Unknown);
    }

    #[test]
    fn a_try_that_is_unanswered_at_the_deadline_has_an_unknown_outcome() {
        World::run(1, |world| async move {
            let error = retry(&world.env(), Some(SECOND), std::future::pending::<Result<()>>).await;
            assert_eq!(error.unwrap_err().kind(), ErrorKind::Unknown);
        });
    }
}
