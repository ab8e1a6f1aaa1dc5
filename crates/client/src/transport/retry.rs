//! Trying again: for how long, and what can truthfully be said on giving up.

use std::time::Duration;

use anabranch_model::{Error, Result};
use anabranch_platform::Env;
use futures::TryFutureExt;

use crate::doubt::Doubt;

/// Decides when a request is tried again.
pub trait RetryPolicy {
    fn env(&self) -> &Env;
    fn pause(&mut self, error: &Error) -> impl Future<Output = ()> + Send;
    /// The latest try got a final answer.
    fn on_served(&mut self) {}
}

/// Repeats a request until it succeeds, is refused, or has taken `deadline`. An error is true of all the tries.
pub async fn retry<T, F: Future<Output = Result<T>>>(
    mut policy: impl RetryPolicy,
    deadline: Option<Duration>,
    mut request: impl FnMut() -> F,
) -> Result<T> {
    let (env, doubt, mut last) = (policy.env().clone(), Doubt::default(), None);
    let tries = async {
        loop {
            match doubt.count(request()).await {
                Err(error) if !error.is_refusal() => last = Some(error),
                settled => {
                    policy.on_served();
                    return settled;
                }
            }
            policy.pause(last.as_ref().expect("it has failed")).await;
        }
    };
    let result = match deadline {
        None => tries.await,
        Some(deadline) => env.timeout(deadline, tries).await.unwrap_or_else(|| {
            Err(last
                .unwrap_or_else(|| Error::Unavailable(format!("there was no answer within {deadline:?}"))))
        }),
    };
    result.map_err(|error| doubt.qualify(error))
}

/// As [`retry`], for a request that changes nothing, and whose outcome is therefore never in doubt.
pub async fn retry_query<T, F: Future<Output = Result<T>>>(
    policy: impl RetryPolicy,
    deadline: Option<Duration>,
    mut request: impl FnMut() -> F,
) -> Result<T> {
    let of_a_query = |error| match error {
        // Asking again is of no use. This is not `NotFound`, which would say that the thing never happened.
        Error::Forgotten(what) => Error::Invalid(format!(
            "the outcome of {what} has been forgotten, and it may have taken effect; read the stream to find out"
        )),
        error => error.without_effect(),
    };
    retry(policy, deadline, || request().map_err(of_a_query)).await.map_err(Error::without_effect)
}

#[cfg(test)]
mod tests {
    use anabranch_model::{AbortReason, ErrorKind, TxnId};
    use anabranch_world::World;

    use super::*;
    use crate::testing::SECOND;

    impl RetryPolicy for &Env {
        fn env(&self) -> &Env {
            self
        }

        async fn pause(&mut self, _: &Error) {
            self.sleep(SECOND / 10).await;
        }
    }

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
    fn a_refusal_leaves_an_earlier_try_in_doubt_unless_it_is_the_stores_final_word() {
        let lost = || Error::Interrupted("lost".into());
        for refusal in [Error::Denied, Error::Malformed, Error::Invalid, Error::NotFound] {
            assert_eq!(kind_after(vec![Error::NotLeader, refusal("no".into())]), ErrorKind::Refused);
            assert_eq!(kind_after(vec![lost(), refusal("no".into())]), ErrorKind::Unknown);
        }
        let aborted = Error::Aborted { txn: TxnId(1), reason: AbortReason::TimedOut };
        assert_eq!(kind_after(vec![lost(), aborted]), ErrorKind::Refused);
    }

    #[test]
    fn a_query_is_refused_whatever_became_of_its_earlier_tries() {
        World::run(1, |world| async move {
            let refusal = Error::NotFound("it".into());
            let mut errors = [Error::Interrupted("lost".into()), refusal.clone()].into_iter();
            let request = || std::future::ready(Err::<(), _>(errors.next().unwrap()));
            assert_eq!(retry_query(&world.env(), None, request).await, Err(refusal));
        });
    }

    #[test]
    fn a_try_that_is_unanswered_at_the_deadline_has_an_unknown_outcome() {
        World::run(1, |world| async move {
            let error = retry(&world.env(), Some(SECOND), std::future::pending::<Result<()>>).await;
            assert_eq!(error.unwrap_err().kind(), ErrorKind::Unknown);
        });
    }
}
