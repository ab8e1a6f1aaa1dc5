//! Shows that the cluster goes on from what a backup has. One that was started from old disks may have other events in
//! the same places, so the last bytes of each segment are compared, once for each run and owner.
//!
//! Those bytes may be only in long-term storage, whose outage must not stop the backups. What then stands in for them is
//! the segment's latest event time, which its owner has in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anabranch_client::Client;
use anabranch_host::backup::{Wanted, visible_stream};
use anabranch_model::{ContainerId, Error, Offset, Result, SegmentId, Timestamp};
use anabranch_platform::Env;
use anabranch_wire::calls::backup::{CopyEvents, TailDigest};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::copy::AllWanted;
use crate::index::Copies;
use crate::tuning::{COMPARISON_TIMEOUT, CONCURRENT_STREAMS};

pub struct Continuity {
    env: Env,
    client: Client,
    confirmed: Mutex<BTreeMap<(ContainerId, SegmentId), Owner>>,
}

/// Who has confirmed a segment.
#[derive(Clone, Copy, PartialEq)]
enum Owner {
    Present,
    Earlier,
}

/// Where a backup's copy of a segment ends.
struct End {
    container: ContainerId,
    segment: SegmentId,
    at: Offset,
    tail: TailDigest,
    /// `None` if the segment has grown. Its times then show nothing, and an earlier owner's word stands in.
    latest: Option<Timestamp>,
}

impl Continuity {
    pub fn new(env: &Env, client: &Client) -> Self {
        Self { env: env.clone(), client: client.clone(), confirmed: Mutex::default() }
    }

    pub fn is_confirmed(&self, container: ContainerId, segment: SegmentId) -> bool {
        self.confirmed.lock().get(&(container, segment)) == Some(&Owner::Present)
    }

    pub fn note_confirmed(&self, container: ContainerId, segment: SegmentId) {
        self.confirmed.lock().insert((container, segment), Owner::Present);
    }

    /// These containers may have new owners.
    pub fn doubt(&self, containers: &BTreeSet<ContainerId>, wanted: &AllWanted) {
        let segments = BTreeSet::from_iter(wanted.values().flat_map(BTreeMap::keys));
        self.confirmed.lock().retain(|(container, segment), owner| {
            if containers.contains(container) {
                *owner = Owner::Earlier;
            }
            segments.contains(segment)
        });
    }

    /// Of the sealed segments it takes only each copy's newest, since they may be any number. One that has grown, and that
    /// no owner has confirmed, is left to its first read.
    pub async fn confirm(&self, copies: &Copies, wanted: &AllWanted) -> Result<()> {
        let is_stalled = AtomicBool::new(false);
        let mut checks = Vec::new();
        for (&(container, stream), wanted) in wanted {
            let (copy, mut is_newest) = (&copies[&(container, stream)], true);
            for (&segment, Wanted { range, is_sealed, .. }) in wanted.iter().rev() {
                let Some((kept, Some(tail))) = copy.copied(segment) else { continue };
                let is_chosen =
                    (std::mem::take(&mut is_newest) || !is_sealed) && stream == visible_stream(stream);
                let latest = match self.confirmed.lock().get(&(container, segment)) {
                    Some(Owner::Earlier) if kept.end < range.end => None,
                    Some(Owner::Earlier) | None if kept.end == range.end && is_chosen => copy.latest(segment),
                    _ => continue,
                };
                checks.push(
                    self.confirm_end(End { container, segment, at: kept.end, tail, latest }, &is_stalled),
                );
            }
        }
        stream::iter(checks).buffer_unordered(CONCURRENT_STREAMS).try_collect().await
    }

    async fn confirm_end(&self, end: End, is_stalled: &AtomicBool) -> Result<()> {
        self.compare(&end, is_stalled).await?;
        self.note_confirmed(end.container, end.segment);
        Ok(())
    }

    async fn compare(&self, end: &End, is_stalled: &AtomicBool) -> Result<()> {
        if is_stalled.load(Relaxed) && self.matches_unread(end).await? {
            return Ok(());
        }
        let mut comparing = pin!(self.ask(end, Some(end.tail)));
        match self.env.timeout(COMPARISON_TIMEOUT, &mut comparing).await {
            // The backup's copy is then the only one.
            Some(Err(Error::Damaged(_) | Error::Unreadable(_))) if self.matches_unread(end).await? => Ok(()),
            Some(compared) => compared.map(drop),
            None => {
                is_stalled.store(true, Relaxed);
                if self.matches_unread(end).await? { Ok(()) } else { comparing.await.map(drop) }
            }
        }
    }

    async fn matches_unread(&self, end: &End) -> Result<bool> {
        let latest = self.ask(end, None).await?;
        Ok(end.latest.is_none_or(|it| it == latest))
    }

    /// Gives the latest time of the events before the end.
    async fn ask(&self, end: &End, follows: Option<TailDigest>) -> Result<Timestamp> {
        let &End { container, segment, at, .. } = end;
        let request = move |no_relay| CopyEvents { no_relay, container, segment, range: at..at, follows };
        Ok(self.client.query_owner(container, request).await?.0.latest)
    }
}
