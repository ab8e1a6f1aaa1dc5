//! Tells a bucket from a copy that has taken its name, in few requests.
//!
//! S3 has no folders. A *marker* beside the witness, which is put once, tells the volume by when that was. A copy changes
//! the witness's own time too. So once a witness has been seen beside the right marker, one look at it checks both.
//!
//! Requests that end at about the same time share a check. Each goes only by one that began after it had ended.

use std::time::{Duration, Instant};

use anabranch_model::{Error, Result};
use bytes::Bytes;
use futures::future::try_join;
use object_store::ObjectMeta;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::S3;
use crate::long_term::{folder_of, missing};
use crate::{CheckBudget, VolumeId};

const UNMARKED: VolumeId = VolumeId(0);
/// A host that tiers at full speed ends about three puts in this time. A lone put does not wait for it.
const LEAST_CHECK_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct Volume {
    /// The only one on which a witness counts.
    kept: Mutex<Option<VolumeId>>,
    budget: Mutex<CheckBudget>,
    /// `None` after a check that has failed.
    last: Mutex<Option<Sighting>>,
    /// When the next shared check may begin. It is held during one.
    next_turn: tokio::sync::Mutex<Instant>,
}

#[derive(Clone)]
struct Sighting {
    witness: String,
    put_at: VolumeId,
    kept: Option<VolumeId>,
    began: Instant,
}

impl Volume {
    pub fn new(now: Instant) -> Self {
        let (kept, last) = Default::default();
        Self { kept, last, budget: CheckBudget::new(now).into(), next_turn: now.into() }
    }

    pub fn keep_to(&self, volume: VolumeId) {
        *self.kept.lock() = Some(volume);
    }

    /// This only spares other storage an object that would not count, so it is rationed while all is well.
    pub async fn check_before(&self, s3: &S3, witness: &str) -> Result<()> {
        let is_due = self.last.lock().is_none() || self.budget.lock().allows_check(s3.env.now());
        if is_due { self.check(s3, witness).await } else { Ok(()) }
    }

    pub async fn check_after(&self, s3: &S3, witness: &str) -> Result<()> {
        let ended = s3.env.now();
        let mut next_turn = self.next_turn.lock().await;
        if self.last_of(witness).is_some_and(|it| it.began > ended) {
            return Ok(());
        }
        s3.env.sleep_until(*next_turn).await;
        *next_turn = s3.env.now() + LEAST_CHECK_INTERVAL;
        let mut check = std::pin::pin!(self.check(s3, witness));
        if let Some(outcome) = s3.env.timeout(LEAST_CHECK_INTERVAL, &mut check).await {
            return outcome;
        }
        // A request that S3 has lost must not hold up the others.
        drop(next_turn);
        check.await
    }

    fn last_of(&self, witness: &str) -> Option<Sighting> {
        self.last.lock().clone().filter(|it| it.witness == witness && it.kept == *self.kept.lock())
    }

    async fn check(&self, s3: &S3, witness: &str) -> Result<()> {
        let (began, kept) = (s3.env.now(), *self.kept.lock());
        let find = async {
            if let Some(last) = self.last_of(witness)
                && time_of(&s3.head(witness).await?) == last.put_at
            {
                return Ok(last.put_at);
            }
            let (found, volume) = try_join(s3.head(witness), marked_volume(s3, witness)).await?;
            let is_kept = kept.is_none_or(|kept| kept == volume.unwrap_or(UNMARKED));
            is_kept.then(|| time_of(&found)).ok_or_else(|| missing(witness))
        };
        let put_at = find.await;
        *self.last.lock() =
            put_at.clone().ok().map(|put_at| Sighting { witness: witness.into(), put_at, kept, began });
        put_at.map(drop)
    }
}

/// Storage that has no marker and takes no put must still be read.
pub(super) async fn volume_of(s3: &S3, name: &str) -> Result<VolumeId> {
    if let (_, Some(volume)) = try_join(s3.head(name), marked_volume(s3, name)).await? {
        return Ok(volume);
    }
    s3.put(&marker_beside(name), Bytes::from_static(b"anabranch volume\n").into()).await.ok();
    Ok(marked_volume(s3, name).await?.unwrap_or(UNMARKED))
}

async fn marked_volume(s3: &S3, witness: &str) -> Result<Option<VolumeId>> {
    match s3.head(&marker_beside(witness)).await {
        Err(Error::NotFound(_)) => Ok(None),
        marker => Ok(Some(time_of(&marker?))),
    }
}

/// A listing may give fractions of a second, and a header does not.
fn time_of(object: &ObjectMeta) -> VolumeId {
    VolumeId(xxh3_64(object.last_modified.format("%FT%T+00:00").to_string().as_bytes()))
}

fn marker_beside(witness: &str) -> String {
    folder_of(witness).map_or("volume".into(), |folder| format!("{folder}/volume"))
}
