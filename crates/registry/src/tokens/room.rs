//! Keeps all the tokens small enough for one reply, since hosts and backups read them whole.
//!
//! One that has expired or been revoked stays until its room is needed, since a running client still shows its first token.

use std::time::Duration;

use anabranch_model::{Error, Principal, Result, TokenId, codec};
use futures::{StreamExt, TryStreamExt, stream};

use super::{CONCURRENT_REVOCATIONS, Known, TokenRecord};
use crate::registry::path;

/// A reply takes 32 MiB. The rest is for tokens that are being created at the same moment.
const MAX_BYTES: usize = 24 << 20;
/// Deletions make every node read all the tokens again, so they come in batches.
const SPARE_BYTES: usize = MAX_BYTES / 64;
/// The most that a token takes in a reply, beyond its client and its rights.
const RECORD_BYTES: usize = 100;
/// A late copy of the call that made a token would make it again once it is deleted.
const LEAST_AGE: Duration = Duration::from_secs(24 * 3600);

pub(super) fn bytes_of(principal: &Principal) -> usize {
    RECORD_BYTES + codec::encoded_bytes(principal)
}

/// Deletes the oldest tokens that have ended, if another of so many `bytes` would not fit.
pub(super) async fn make_room(known: &Known, bytes: usize) -> Result<()> {
    let Some(excess_bytes) = (*known.bytes.lock() + bytes).checked_sub(MAX_BYTES) else { return Ok(()) };
    let now = known.env.wall_clock();
    let mut ended = Vec::from_iter(known.issued.borrow().iter().filter_map(|(&id, it)| {
        let has_ended = it.expires.is_some_and(|end| end <= now) || known.gossip.is_revoked(id);
        (has_ended && now.since(it.created) >= LEAST_AGE).then_some((it.created, id, it.bytes))
    }));
    ended.sort_unstable();
    let (mut deletions, mut freed_bytes) = (Vec::new(), 0);
    for (_, id, bytes) in ended {
        if freed_bytes < excess_bytes + SPARE_BYTES {
            freed_bytes += bytes;
            deletions.push(delete(known, id));
        }
    }
    if freed_bytes < excess_bytes {
        return Err(Error::Invalid(format!(
            "the cluster's tokens may take {} MiB in all; revoke some, whose room comes free once they are a day old",
            MAX_BYTES >> 20
        )));
    }
    stream::iter(deletions).buffer_unordered(CONCURRENT_REVOCATIONS).try_collect().await
}

async fn delete(known: &Known, id: TokenId) -> Result<()> {
    let (backend, key) = (&known.registry.backend, path::<TokenRecord>(&id));
    while let Some(found) = backend.get(&key).await? {
        backend.swap(&key, Some(found.revision), None).await?;
    }
    known.issued.send_modify(|issued| *known.bytes.lock() -= issued.remove(&id).map_or(0, |it| it.bytes));
    Ok(())
}
