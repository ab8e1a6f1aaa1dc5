//! Copies a shadow's events to the segments that have replaced its own.
//!
//! Each target keeps a mark of how much of the shadow it has accounted for, and takes an append only from there. So a
//! carry may be repeated, resumed by another owner, or run twice at once. What is remembered here only saves work.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{Error, KeyRange, Offset, Result, Segment, SegmentId, ShadowId};
use anabranch_platform::Backoff;
use anabranch_wire::calls::events::{Append, Outcome, Source};
use anabranch_wire::calls::orders::{Carry, FalseReceipt, Piece};
use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use crate::container::{Container, Origin, Stranded};
use crate::host::Host;

/// How much of a shadow is copied in one step. It is less if a target has no room for that.
const STEP_BYTES: u64 = 512 << 10;
const SHADOWS_PER_COMMIT: usize = 64;
const SHADOWS_IN_BACKGROUND: usize = 32;
/// Successors may not have been created yet. If they take longer than this many tries, the commit does the work.
const BACKGROUND_TRIES: usize = 4;

/// Each target's mark and length, as last heard.
type Known = BTreeMap<SegmentId, (Offset, Offset)>;

pub(crate) struct Carries {
    known: Mutex<BTreeMap<ShadowId, Known>>,
    background: Semaphore,
}

impl Default for Carries {
    fn default() -> Self {
        Self { known: Mutex::default(), background: Semaphore::new(SHADOWS_IN_BACKGROUND) }
    }
}

impl Host {
    pub async fn carry(
        self: &Arc<Self>,
        container: &Arc<Container>,
        request: Carry,
    ) -> Result<Result<Vec<Piece>, FalseReceipt>> {
        if !container.verify(&request.shadows).await?.is_empty() {
            return Ok(Err(FalseReceipt));
        }
        let carries = stream::iter(request.shadows)
            .map(|(shadow, length)| self.carry_shadow(container, shadow, length, &request.targets));
        // One shadow's failure must not cancel the others, or a full queue could keep all from getting anywhere.
        let carried: Vec<_> = carries.buffer_unordered(SHADOWS_PER_COMMIT).collect().await;
        let carried = carried.into_iter().collect::<Result<Vec<_>>>()?;
        Ok(carried.into_iter().collect::<Result<Vec<_>, _>>().map(|pieces| pieces.concat()))
    }

    /// Starts on what a seal has left behind, so that commits wait only for the remainder.
    pub async fn carry_ahead(
        self: Arc<Self>,
        container: Arc<Container>,
        Stranded { shadows, successors }: Stranded,
    ) {
        let (host, container, successors) = (&self, &container, &successors);
        let carry = |(shadow, length)| async move {
            let _turn = host.carries.background.acquire().await;
            let mut backoff = Backoff::default();
            for _ in 0..BACKGROUND_TRIES {
                let is_wanted = container.inspect(|state| state.shadow(shadow).is_some());
                if !is_wanted || host.carry_shadow(container, shadow, length, successors).await.is_ok() {
                    return;
                }
                backoff.wait(&host.env).await;
            }
        };
        stream::iter(shadows).for_each_concurrent(SHADOWS_IN_BACKGROUND, carry).await;
    }

    /// Drops what is known of transactions that have ended, as far as `container` has heard.
    pub fn forget_carries(&self, container: &Container) {
        container.inspect(|state| {
            self.carries.known.lock().retain(|shadow, _| !state.open_transactions().has_ended(shadow.txn))
        });
    }

    /// Carries the first `length` bytes of a shadow, which must be durable. A target that has more than that proves
    /// that the shadow has grown since.
    async fn carry_shadow(
        self: &Arc<Self>,
        container: &Arc<Container>,
        shadow: ShadowId,
        length: Offset,
        targets: &[Segment],
    ) -> Result<Result<Vec<Piece>, FalseReceipt>> {
        let keys = container.inspect(|state| state.segment(shadow.origin).map(|segment| segment.range))?;
        let targets: Vec<_> = targets.iter().filter(|target| target.range.overlaps(keys)).collect();
        assert!(covers(&targets, keys), "the controller's targets cover the shadows");
        let (mut known, mut step_bytes) = (Known::new(), STEP_BYTES);
        loop {
            for (&target, &heard) in self.carries.known.lock().get(&shadow).into_iter().flatten() {
                known.insert(target, heard.max(known.get(&target).copied().unwrap_or_default()));
            }
            let progress = |target: &Segment| known.get(&target.id).copied().unwrap_or_default();
            if targets.iter().any(|target| progress(target).0 > length) {
                return Ok(Err(FalseReceipt));
            }
            let Some(from) =
                targets.iter().map(|target| progress(target).0).min().filter(|from| *from < length)
            else {
                let piece =
                    |target: &&Segment| Piece { segment: target.id, shadow, length: progress(target).1 };
                return Ok(Ok(targets.iter().map(piece).filter(|piece| piece.length > Offset(0)).collect()));
            };
            let events =
                container.read_events(Origin::Shadow(shadow), from..length, step_bytes, true).await?;
            let to = events.range.end;
            let append = |target: &&Segment| {
                let from = Some(progress(target).0).filter(|from| *from < to)?;
                let events = Bytes::from(events.select(target.range, from).parts.concat());
                let source = Source::Carried { shadow, from, to };
                Some((
                    Append {
                        container: target.container,
                        segment: target.id,
                        bytes: events.len() as u32,
                        source,
                    },
                    events,
                ))
            };
            let heard = match self.send_carried(targets.iter().filter_map(append).collect()).await {
                Err(Error::NoRoom { limit_bytes }) if limit_bytes < step_bytes => {
                    step_bytes = limit_bytes / 2;
                    continue;
                }
                heard => heard?,
            };
            self.carries.known.lock().entry(shadow).or_default().extend(&heard);
            known.extend(heard);
        }
    }

    /// Fails only if no target answered. A busy host turns part of a step away, and the rest must still count.
    async fn send_carried(self: &Arc<Self>, appends: Vec<(Append, Bytes)>) -> Result<Known> {
        self.env.count("shadow_carried");
        let targets: Vec<_> = appends.iter().map(|(append, _)| append.segment).collect();
        let (deliver, written) = oneshot::channel();
        self.write(appends.into_iter(), false, Duration::ZERO, |written| drop(deliver.send(written)));
        let outcomes = written.await.expect("every write is answered").outcomes;
        let heard = |(target, outcome)| match outcome {
            Outcome::Shadow { mark, length, .. } => Ok((target, (mark, length))),
            Outcome::Failed(error) => Err(error),
            _ => Err(Error::Unavailable("the transaction has ended".into())),
        };
        let heard: Vec<_> = targets.into_iter().zip(outcomes).map(heard).collect();
        match heard.iter().any(Result::is_ok) {
            true => Ok(heard.into_iter().flatten().collect()),
            false => heard.into_iter().collect(),
        }
    }
}

fn covers(targets: &[&Segment], keys: KeyRange) -> bool {
    let joined = targets.iter().map(|target| Some(target.range)).reduce(|all, next| all?.join(next?));
    joined.flatten().is_some_and(|all| all.covers(keys))
}
