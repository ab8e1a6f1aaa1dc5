//! Copies a shadow's events to the segments that have replaced its own.
//!
//! Each target keeps a mark of how much of the shadow it has accounted for, and takes an append only from there. So a
//! carry may be repeated, resumed by another owner, or run twice at once. What is remembered here only saves work.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{CallerId, Error, KeyRange, Offset, Result, Segment, SegmentId, ShadowId, TxnId};
use anabranch_wire::calls::events::{Append, Outcome, Source};
use anabranch_wire::calls::orders::{Carry, FalseReceipt, Piece};
use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use crate::Settings;
use crate::container::{Container, Origin};
use crate::host::Host;
use crate::write::Relaying;

/// How much of a shadow is copied in one step: more when there are few to copy side by side.
const MIN_STEP_BYTES: u64 = 128 << 10;
const MAX_STEP_BYTES: u64 = 2 << 20;
pub(crate) const SHADOWS_AT_ONCE: usize = 512;

/// Each target's mark and length, as last heard.
type Known = BTreeMap<SegmentId, (Offset, Offset)>;

pub(crate) struct Carries {
    /// By transaction, since ended ones are looked for after every batch of orders.
    known: Mutex<BTreeMap<TxnId, BTreeMap<ShadowId, Known>>>,
    committing: Mutex<BTreeSet<TxnId>>,
    /// A permit for each byte that is being copied. An event that is larger than the window goes alone.
    window: Semaphore,
    window_bytes: u64,
}

/// The first `length` bytes of a shadow, which must be durable, and where they belong.
pub(crate) struct Cargo<'a> {
    pub shadow: ShadowId,
    pub length: Offset,
    targets: &'a [Segment],
    /// Lowered if a target has no room for it.
    step_bytes: u64,
}

impl<'a> Cargo<'a> {
    /// `targets` are in key order, and may cover more than the shadow's `keys`.
    pub fn new(shadow: ShadowId, length: Offset, keys: KeyRange, targets: &'a [Segment]) -> Self {
        let first = targets.partition_point(|target| target.range.end() <= keys.start());
        let targets = &targets[first..targets.partition_point(|target| target.range.start() < keys.end())];
        assert!(covers(targets, keys), "the controller's targets cover the shadows");
        Self { shadow, length, targets, step_bytes: MAX_STEP_BYTES }
    }

    /// A step copies at least one event, whatever its size.
    pub fn step_within(&self, share_bytes: u64, from: Offset) -> Step {
        Step { from, bytes: share_bytes.max(MIN_STEP_BYTES).min(self.step_bytes).min(self.length - from) }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Step {
    from: Offset,
    pub bytes: u64,
}

impl Carries {
    pub fn new(settings: &Settings) -> Self {
        let window_bytes = settings.carry_bytes();
        let window = Semaphore::new(window_bytes as usize);
        Self { known: Mutex::default(), committing: Mutex::default(), window, window_bytes }
    }

    pub fn is_committing(&self, txn: TxnId) -> bool {
        self.committing.lock().contains(&txn)
    }

    /// Where to go on from, unless all of it has arrived.
    pub fn rest_of(&self, cargo: &Cargo) -> Option<Offset> {
        self.progress(cargo).into_iter().map(|(mark, _)| mark).min().filter(|from| *from < cargo.length)
    }

    fn progress(&self, cargo: &Cargo) -> Vec<(Offset, Offset)> {
        let all = self.known.lock();
        let known = all.get(&cargo.shadow.txn).and_then(|shadows| shadows.get(&cargo.shadow));
        let heard = |target: &Segment| known.and_then(|known| known.get(&target.id)).copied();
        cargo.targets.iter().map(|target| heard(target).unwrap_or_default()).collect()
    }

    /// A target that has more than the cargo proves that the shadow has grown since its receipt.
    fn pieces(&self, cargo: &Cargo) -> Result<Vec<Piece>, FalseReceipt> {
        let progress = self.progress(cargo);
        if progress.iter().any(|(mark, _)| *mark != cargo.length) {
            return Err(FalseReceipt);
        }
        let piece =
            |(target, (_, length)): (&Segment, _)| Piece { segment: target.id, shadow: cargo.shadow, length };
        Ok(cargo.targets.iter().zip(progress).map(piece).filter(|piece| piece.length > Offset(0)).collect())
    }
}

impl Host {
    pub async fn carry(
        self: &Arc<Self>,
        container: &Arc<Container>,
        request: Carry,
    ) -> Result<Result<Vec<Piece>, FalseReceipt>> {
        self.carries.committing.lock().extend(request.shadows.first().map(|(shadow, _)| shadow.txn));
        if !container.verify(&request.shadows).await?.is_empty() {
            return Ok(Err(FalseReceipt));
        }
        let (targets, share_bytes) =
            (&request.targets, self.carries.window_bytes / request.shadows.len().max(1) as u64);
        let carry = |(shadow, length): (ShadowId, Offset)| async move {
            let keys =
                container.inspect(|state| state.segment(shadow.origin).map(|segment| segment.range))?;
            let mut cargo = Cargo::new(shadow, length, keys, targets);
            while let Some(from) = self.carries.rest_of(&cargo) {
                let step = cargo.step_within(share_bytes, from);
                self.carry_step(container, &mut cargo, step).await?;
            }
            Ok(self.carries.pieces(&cargo))
        };
        // One shadow's failure must not cancel the others, or a full queue could keep all from getting anywhere.
        let carries = stream::iter(request.shadows.iter().copied()).map(carry);
        let carried: Vec<_> = carries.buffer_unordered(SHADOWS_AT_ONCE).collect().await;
        let carried = carried.into_iter().collect::<Result<Vec<_>>>()?;
        Ok(carried.into_iter().collect::<Result<Vec<_>, _>>().map(|pieces| pieces.concat()))
    }

    /// Drops what is known of transactions that have ended, as far as `container` has heard.
    pub fn forget_carries(&self, container: &Container) {
        container.inspect(|state| {
            let open = state.open_transactions();
            self.carries.known.lock().retain(|txn, _| !open.has_ended(*txn));
            self.carries.committing.lock().retain(|txn| !open.has_ended(*txn));
        });
    }

    pub async fn carry_step(
        self: &Arc<Self>,
        container: &Arc<Container>,
        cargo: &mut Cargo<'_>,
        Step { from, bytes }: Step,
    ) -> Result<()> {
        let (shadow, carries) = (cargo.shadow, &self.carries);
        let (origin, rest) = (Origin::Shadow(shadow), from..cargo.length);
        let first_bytes =
            if from + bytes < cargo.length { container.event_bytes(origin, from).await? } else { 0 };
        let _room =
            carries.window.acquire_many(bytes.max(first_bytes).min(carries.window_bytes) as u32).await;
        let events = container.read_events(origin, rest, bytes, true).await?;
        let to = events.range.end;
        let append = |(target, (mark, _)): (&Segment, (Offset, Offset))| {
            let from = Some(mark).filter(|mark| events.range.contains(mark))?;
            let events = Bytes::from(events.select(target.range, from).parts.concat());
            let (bytes, source) = (events.len() as u32, Source::Carried { shadow, from, to });
            let caller = CallerId::default();
            Some((Append { container: target.container, segment: target.id, bytes, source, caller }, events))
        };
        let appends = cargo.targets.iter().zip(carries.progress(cargo)).filter_map(append).collect();
        drop(events);
        let heard = match self.send_carried(appends).await {
            Err(Error::NoRoom { limit_bytes }) if limit_bytes < bytes => {
                cargo.step_bytes = limit_bytes / 2;
                return Ok(());
            }
            heard => heard?,
        };
        let mut all = carries.known.lock();
        let known = all.entry(shadow.txn).or_default().entry(shadow).or_default();
        for (target, heard) in heard {
            let latest = known.entry(target).or_default();
            *latest = heard.max(*latest);
        }
        Ok(())
    }

    /// Fails only if no target answered. A busy host turns part of a step away, and the rest must still count.
    async fn send_carried(self: &Arc<Self>, appends: Vec<(Append, Bytes)>) -> Result<Known> {
        self.env.count("shadow_carried");
        let targets: Vec<_> = appends.iter().map(|(append, _)| append.segment).collect();
        let (deliver, written) = oneshot::channel();
        self.write(appends.into_iter(), Relaying::Allowed, Duration::ZERO, |written| {
            drop(deliver.send(written))
        });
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

fn covers(targets: &[Segment], keys: KeyRange) -> bool {
    let joined = targets.iter().map(|target| Some(target.range)).reduce(|all, next| all?.join(next?));
    joined.flatten().is_some_and(|all| all.covers(keys))
}
