//! The one loop in which a request waits: for a late reply on a connection, or for its next try.
//!
//! While it waits the routes are watched, and the wait ends as soon as they show that it is in vain.

use std::convert::Infallible;
use std::sync::Arc;

use super::watches::Interest;
use super::{Hosts, State};

impl Hosts {
    /// Gives the outcome of `work`, or else what `is_in_vain` has found when the routes changed.
    pub(super) async fn unless_moved<T, Moved>(
        self: &Arc<Self>,
        interest: Interest<'_>,
        is_in_vain: impl Fn(&State) -> Option<Moved>,
        work: impl Future<Output = T>,
    ) -> Result<T, Moved> {
        tokio::select! {
            biased;
            outcome = work => Ok(outcome),
            moved = self.until_routes_show(is_in_vain) => Err(moved),
            never = self.keep_watching(interest) => match never {},
        }
    }

    /// It does not ask for routes.
    pub(super) async fn until_routes_show<T>(&self, find: impl Fn(&State) -> Option<T>) -> T {
        loop {
            let changed = self.routes_changed.notified();
            if let Some(found) = find(&self.state.lock()) {
                return found;
            }
            changed.await;
        }
    }

    pub(super) async fn keep_watching(self: &Arc<Self>, interest: Interest<'_>) -> Infallible {
        loop {
            let changed = self.routes_changed.notified();
            let due = self.watch_routes(interest);
            self.env.timeout(due.saturating_duration_since(self.env.now()), changed).await;
        }
    }
}
