//! Reads a segment of a container that is served here, as its events become durable.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anabranch_container::{Beat, Container, Origin, Selection, Settings};
use anabranch_model::{ClientId, Error, Offset, Result};
use anabranch_platform::Env;
use anabranch_wire::calls::events::{Delivery, Subscribe};
use bytes::Bytes;

use super::delivery::DeliveryBuilder;
use super::delivery_pacer::DeliveryPacer;
use super::reader_budget::ReaderBudget;
use super::unsent::Unsent;
use crate::service::authorize::HeldRight;
use crate::tuning::{SMALL_BYTES, STEP_BYTES, TAIL_BYTES, TIMER_GRAIN};

/// What a host's readers share.
pub(crate) struct ReadContext {
    env: Env,
    beat: Arc<Beat>,
    unsent: Unsent,
    reader_budget: ReaderBudget,
}

impl ReadContext {
    pub fn new(env: &Env, settings: &Settings, beat: &Arc<Beat>) -> Self {
        let (unsent, reader_budget) =
            (Unsent::new(settings.unsent_bytes()), ReaderBudget::new(beat, env.now()));
        Self { env: env.clone(), beat: beat.clone(), unsent, reader_budget }
    }
}

/// Tells a reader that follows writers as they write, and so must not wait in line with those that catch up. Commits
/// come in bursts, which must take turns whoever reads them.
#[derive(Default)]
struct Follower {
    has_reached_tail: bool,
    has_met_commit: bool,
}

impl Follower {
    fn is_at_tail(&self, unread_bytes: u64) -> bool {
        self.has_reached_tail && !self.has_met_commit && unread_bytes <= TAIL_BYTES
    }

    fn note(&mut self, delivery: &Delivery, length: Offset) {
        self.has_reached_tail |= delivery.next == length;
        self.has_met_commit |= delivery.stretches.iter().any(|stretch| stretch.commit.is_some());
    }
}

pub(super) struct LocalRead<'a> {
    context: &'a ReadContext,
    pub container: Arc<Container>,
    client: ClientId,
    /// Its `from` moves on with each delivery.
    request: Subscribe,
    /// The reader has only some of the segment's keys.
    by_key: bool,
    burst: Option<DeliveryPacer>,
    follower: Follower,
    /// The last delivery has reached the segment's end, as that was then.
    has_caught_up: bool,
    pub is_finished: bool,
}

impl<'a> LocalRead<'a> {
    pub async fn open(
        context: &'a ReadContext,
        container: &Arc<Container>,
        client: ClientId,
        request: Subscribe,
    ) -> Result<Self> {
        let Subscribe { segment, range: keys, from: next, until, .. } = request;
        let is_salvage = until >= Some(Subscribe::PAST_DAMAGE);
        if until == Some(Subscribe::PAST_DAMAGE) {
            if !container.is_read_only {
                container.require_damage_at(segment, client, next).await?;
            }
            let head = container.end_of_extent(segment, client, next).await?;
            return Err(Error::Truncated { segment, head });
        }
        if is_salvage && !container.is_read_only {
            return Err(Error::Invalid("the cluster is not read-only; use `anabranch read`".into()));
        }
        let is_exhausted = is_salvage && container.has_nothing_more(segment, next)?;
        let by_key = !is_exhausted
            && !container
                .inspect(|state| state.segment(segment).map(|segment| keys.covers(segment.range)))?;
        Ok(Self {
            context,
            container: container.clone(),
            client,
            burst: request.ticks.map(|ticks| DeliveryPacer::new(ticks, context.env.now())),
            request,
            by_key,
            follower: Follower::default(),
            has_caught_up: false,
            is_finished: false,
        })
    }

    pub async fn next(
        &mut self,
        right: &HeldRight,
        room_bytes: impl Fn() -> u64,
    ) -> Result<(Delivery, Vec<Bytes>)> {
        let Subscribe { segment, from: mut next, until, preview, .. } = self.request;
        if until.is_some_and(|until| until <= next) {
            return Ok(self.end_at(next));
        }
        if until >= Some(Subscribe::PAST_DAMAGE) && self.container.has_nothing_more(segment, next)? {
            return Ok(self.end_at(Subscribe::ALL_THAT_IS_LEFT));
        }
        let (length, successors) = self.container.readable_past(segment, next).await?;
        right.confirm().await?;
        if next > length {
            return Err(Error::Invalid(format!("segment {segment} ends at offset {length}, before {next}")));
        }
        let mut selection = Selection::default();
        if next < length {
            let builder = self.gather(length, room_bytes()).await?;
            (selection, next) = (builder.selection, builder.range.end);
        }
        let successors = successors.filter(|_| next == length);
        let delivery = Delivery { stretches: selection.stretches, next, successors };
        self.follower.note(&delivery, length);
        (self.request.from, self.has_caught_up) = (next, next == length);
        self.is_finished = preview || delivery.successors.is_some() || Some(next) == until;
        Ok((delivery, if preview { Vec::new() } else { selection.parts }))
    }

    pub async fn linger(&self) {
        let (ReadContext { env, reader_budget, .. }, request) = (self.context, &self.request);
        if request.linger_ms > 0 && self.has_caught_up {
            let paced = self.burst.as_ref().map(|burst| burst.linger(env.now())).unwrap_or_default();
            env.sleep_lazily(paced.max(Duration::from_millis(request.linger_ms.into()))).await;
        } else if request.ticks.is_none()
            && self.has_caught_up
            && let Some(pause) = reader_budget.spend(env.now())
        {
            env.count("reader_over_budget");
            env.sleep(pause).await;
        }
    }

    fn end_at(&mut self, next: Offset) -> (Delivery, Vec<Bytes>) {
        self.is_finished = true;
        (Delivery { stretches: Vec::new(), next, successors: None }, Vec::new())
    }

    /// Takes the next events, of which there are some before `length`.
    async fn gather(&mut self, length: Offset, room_bytes: u64) -> Result<DeliveryBuilder> {
        let Self { context, ref container, client, ref request, by_key, .. } = *self;
        let Subscribe { segment, range: keys, from: next, until, .. } = *request;
        if let Some(ticks) = request.ticks {
            context.beat.on_delivered_to_stage(Duration::from_millis(ticks.every_ms.into()));
        }
        let limit_bytes = room_bytes.clamp(SMALL_BYTES, STEP_BYTES);
        let unread = next..until.map_or(length, |until| until.min(length));
        let unread_bytes = unread.end - unread.start;
        let is_at_tail = request.linger_ms == 0 && self.follower.is_at_tail(length - next);
        let searched_bytes = if by_key { unread_bytes } else { unread_bytes.min(limit_bytes) };
        let is_in_turn = !((is_at_tail || unread_bytes < SMALL_BYTES)
            && container.admit_out_of_turn(segment, client, searched_bytes).await?);
        let charge = context.unsent.charge(limit_bytes.min(unread_bytes));
        let limit_bytes = if charge.is_some() { limit_bytes } else { SMALL_BYTES };
        let keys = by_key.then_some(keys);
        let builder = DeliveryBuilder::gather(
            container,
            Origin::Segment(segment, client),
            unread,
            keys,
            limit_bytes,
            is_in_turn,
        )
        .await?;
        drop(charge);
        let bytes = builder.selection.parts.iter().map(|part| part.len() as u64).sum();
        if request.ticks.is_some() {
            container.note_delivered_to_stage(segment, bytes);
        }
        if let Some((burst, _charge)) = self.burst.as_mut().zip(context.unsent.charge(bytes)) {
            spread(&context.env, burst, &builder, length).await;
        }
        Ok(builder)
    }
}

/// Only commits come in bursts.
async fn spread(env: &Env, burst: &mut DeliveryPacer, builder: &DeliveryBuilder, length: Offset) {
    let (Range { start, end }, chance) = (builder.range.clone(), env.random_fraction());
    let pause = builder.has_commit.then(|| burst.pause(env.now(), end - start, length - start, chance));
    if let Some(pause) = pause.filter(|pause| *pause >= TIMER_GRAIN) {
        env.count("burst_spread");
        env.sleep_lazily(pause).await;
    }
    if end == length {
        burst.note_caught_up();
    }
}

#[cfg(test)]
mod tests {
    use anabranch_model::CommitNumber;
    use anabranch_wire::calls::events::Stretch;

    use super::*;

    #[test]
    fn only_a_reader_that_keeps_up_with_writers_goes_out_of_turn() {
        let up_to = |next, commit| Delivery {
            stretches: vec![Stretch { offset: Offset(0), bytes: 1, commit }],
            next: Offset(next),
            successors: None,
        };
        let mut follower = Follower::default();
        follower.note(&up_to(5, None), Offset(9));
        assert!(!follower.is_at_tail(4));
        follower.note(&up_to(9, None), Offset(9));
        assert!(follower.is_at_tail(1 << 20) && !follower.is_at_tail(2 * TAIL_BYTES));
        follower.note(&up_to(10, Some(CommitNumber(1))), Offset(10));
        assert!(!follower.is_at_tail(1));
    }
}
