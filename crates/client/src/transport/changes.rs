//! Sends an administrative call under a request id, so that it takes effect once however often and late it arrives.

use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{Error, ErrorKind, Result};
use anabranch_wire::calls::control::{NewRequestId, RequestId};
use anabranch_wire::rpc::Call;
use parking_lot::Mutex;

use super::{Awaited, Hosts, Wait, retry};

impl Hosts {
    /// Changes something at the controller, until the deadline for calls.
    pub async fn change<C: Call + Sync>(
        self: &Arc<Self>,
        request: impl Fn(RequestId) -> C,
    ) -> Result<C::Reply> {
        self.change_until(self.settings.call_deadline, request).await
    }

    pub async fn change_until<C: Call + Sync>(
        self: &Arc<Self>,
        deadline: Option<Duration>,
        request: impl Fn(RequestId) -> C,
    ) -> Result<C::Reply> {
        self.change_after(deadline, || std::future::ready(Ok(())), |id, ()| request(id)).await
    }

    /// It takes a new id only when it is certain that the last one has changed nothing, and never will. With each, it
    /// calls `read` for what the request depends on.
    pub async fn change_after<C: Call + Sync, T: Copy, F: Future<Output = Result<T>>>(
        self: &Arc<Self>,
        deadline: Option<Duration>,
        read: impl Fn() -> F,
        request: impl Fn(RequestId, T) -> C,
    ) -> Result<C::Reply> {
        // The id in use, what was read with it, and whether a try with it may have taken effect.
        let current = Mutex::new(None);
        let tries = retry(self.retries(None), deadline, || async {
            let kept = current.lock().take();
            let (id, seen, in_doubt) = match kept {
                Some(kept) => kept,
                None => (
                    self.call_once(&NewRequestId, Wait::Suspicious).await.map_err(Error::without_effect)?,
                    read().await.map_err(Error::without_effect)?,
                    false,
                ),
            };
            match self.call_once(&request(id, seen), Wait::Suspicious).await {
                Err(Error::Superseded) => Err(Error::Unavailable("other changes keep coming first".into())),
                Err(Error::Forgotten(_)) if !in_doubt => {
                    Err(Error::Unavailable("the request took too long".into()))
                }
                answer => outcome_of_all_copies(answer).inspect_err(|error| {
                    *current.lock() = Some((id, seen, in_doubt || error.kind() == ErrorKind::Unknown));
                }),
            }
        });
        self.waits.watch(Awaited::Controller, |_| true, tries).await?
    }

    /// As [`Hosts::change`], for a request whose id is someone else's, and so cannot be replaced.
    pub async fn change_as_given<C: Call + Sync>(self: &Arc<Self>, request: &C) -> Result<C::Reply> {
        let call = || async { outcome_of_all_copies(self.call_once(request, Wait::Suspicious).await) };
        let tries = retry(self.retries(None), self.settings.call_deadline, call);
        self.waits.watch(Awaited::Controller, |_| true, tries).await?
    }
}

/// The controller gives every copy of a request the same answer, so its refusal leaves no earlier try in doubt. The
/// outer error is one that speaks only of this try, such as a denial.
fn outcome_of_all_copies<T>(answer: Result<T>) -> Result<Result<T>> {
    match answer {
        Ok(_) | Err(Error::Invalid(_) | Error::NotFound(_) | Error::Superseded) => Ok(answer),
        Err(ref error @ (Error::OverQuota { .. } | Error::ClusterFull { .. })) if error.is_refusal() => {
            Ok(answer)
        }
        Err(error) => Err(error),
    }
}
