//! Tokens that a restore has brought back. Any may have been revoked after the backup, so each is refused until an operator
//! resumes it.
//!
//! A token is suspended only before its cluster exists. So no node can have missed a suspension, and none needs gossip.

use anabranch_model::{Error, Result, TokenId};
use futures::{StreamExt, TryStreamExt, stream};

use super::{CONCURRENT_REVOCATIONS, Known, LONGEST_LOOKUP_WAIT, Tokens, update};
use crate::Registry;

impl Tokens {
    /// Ends the suspension of one token, or with `None` of all. One that is revoked stays so.
    pub async fn resume(registry: &Registry, id: Option<TokenId>) -> Result<()> {
        let resume = |id| update(registry, id, |token| token.suspended = false);
        let Some(id) = id else {
            let suspended = Self::list(registry).await?.into_iter().filter(|it| it.suspended);
            let resumptions = stream::iter(Vec::from_iter(suspended.map(|it| resume(it.id))));
            let resumed = resumptions.buffer_unordered(CONCURRENT_REVOCATIONS).try_collect::<Vec<_>>();
            return resumed.await.map(drop).map_err(Error::in_doubt);
        };
        match resume(id).await?.revoked {
            true => Err(Error::Invalid(format!("token {id} is revoked for good; create another"))),
            false => Ok(()),
        }
    }
}

impl Known {
    /// Asks the registry about a suspended token, so that one which has just been resumed works everywhere at once. Without
    /// an answer it stays suspended.
    pub(super) async fn check_suspension(&self, id: TokenId) {
        if self.issued.borrow().get(&id).is_some_and(|it| it.is_suspended) {
            self.env.timeout(2 * LONGEST_LOOKUP_WAIT, self.look_up(id, |it| !it.is_suspended)).await;
        }
    }
}
