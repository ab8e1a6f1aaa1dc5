//! Pushes a segment's events to a reader, as they become durable and as fast as it takes them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anabranch_container::{Container, Origin, Selection};
use anabranch_model::{ClientId, Error, Offset, Result, Right, codec};
use anabranch_wire::calls::events::{Delivery, Subscribe};
use anabranch_wire::rpc::{Inbound, Peer, Responder};
use bytes::Bytes;
use futures::{FutureExt, StreamExt};

use super::access::HeldRight;
use super::delivery::DeliveryBuilder;
use super::delivery_pacer::DeliveryPacer;
use crate::server::Host;
use crate::tuning::{SMALL_BYTES, STEP_BYTES, TAIL_BYTES, TIMER_GRAIN};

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

impl Host {
    pub async fn subscribe(self: Arc<Self>, Inbound { request, body, responder }: Inbound<Subscribe>) {
        let client = self.believe(codec::decode::<ClientId>(&body).ok());
        drop(body);
        let right = HeldRight::new(&self, &responder, Right::Read, request.container, request.segment);
        let serve = async {
            self.await_open_buffer(request.container).await;
            match self.container(request.container) {
                Ok(container) => tokio::select! {
                    biased;
                    ended = self.deliver(&container, client.unwrap_or_default(), &right, &request, &responder) => ended,
                    () = container.closed() => Err(Error::NotOwner(container.id)),
                },
                Err(_) => {
                    relay(
                        &self.owner(request.container, request.no_relay)?,
                        client,
                        &right,
                        &request,
                        &responder,
                    )
                    .await
                }
            }
        };
        let ended = tokio::select! {
            biased;
            ended = serve => ended,
            () = responder.left() => Ok(()),
        };
        match ended {
            Ok(()) => responder.end(),
            Err(error) => responder.fail(&error),
        }
    }

    async fn deliver(
        &self,
        container: &Arc<Container>,
        client: ClientId,
        right: &HeldRight,
        request: &Subscribe,
        responder: &Responder<Subscribe>,
    ) -> Result<()> {
        let Subscribe { segment, range: keys, from: mut next, until, .. } = *request;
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
        let end_salvage = || {
            let end = Delivery { stretches: Vec::new(), next: Subscribe::ALL_THAT_IS_LEFT, successors: None };
            responder.push(&end, &[])
        };
        if is_salvage && container.has_nothing_more(segment, next)? {
            return end_salvage();
        }
        let by_key =
            !container.inspect(|state| state.segment(segment).map(|segment| keys.covers(segment.range)))?;
        let mut burst = request.ticks.map(|ticks| DeliveryPacer::new(ticks, self.env.now()));
        let mut follower = Follower::default();
        while responder.ready().await {
            if until.is_some_and(|until| until <= next) {
                return responder.push(&Delivery { stretches: Vec::new(), next, successors: None }, &[]);
            }
            if is_salvage && container.has_nothing_more(segment, next)? {
                return end_salvage();
            }
            let (length, successors) = container.readable_past(segment, next).await?;
            right.confirm().await?;
            if next > length {
                return Err(Error::Invalid(format!(
                    "segment {segment} ends at offset {length}, before {next}"
                )));
            }
            let mut selection = Selection::default();
            if next < length {
                if let Some(ticks) = request.ticks {
                    self.context
                        .receive_batcher
                        .beat
                        .on_delivered_to_stage(Duration::from_millis(ticks.every_ms.into()));
                }
                let limit_bytes = responder.credit_bytes().clamp(SMALL_BYTES, STEP_BYTES);
                let unread = next..until.map_or(length, |until| until.min(length));
                let unread_bytes = unread.end - unread.start;
                let is_at_tail = request.linger_ms == 0 && follower.is_at_tail(length - next);
                let searched_bytes = if by_key { unread_bytes } else { unread_bytes.min(limit_bytes) };
                let is_in_turn = !((is_at_tail || unread_bytes < SMALL_BYTES)
                    && container.admit_out_of_turn(segment, client, searched_bytes).await?);
                let charge = self.unsent.charge(limit_bytes.min(unread_bytes));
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
                if let Some((burst, _charge)) = burst.as_mut().zip(self.unsent.charge(bytes)) {
                    self.spread(burst, &builder, length).await;
                }
                (selection, next) = (builder.selection, builder.range.end);
            }
            let delivery = Delivery {
                stretches: selection.stretches,
                next,
                successors: successors.filter(|_| next == length),
            };
            if request.preview {
                return responder.push(&delivery, &[]);
            }
            responder.push(&delivery, &selection.parts)?;
            // Each part keeps a whole buffer of the log in memory, and the client chooses how long to linger.
            drop(selection.parts);
            follower.note(&delivery, length);
            if delivery.successors.is_some() || Some(next) == until {
                break;
            }
            if request.linger_ms > 0 && next == length {
                let paced = burst.as_ref().map(|burst| burst.linger(self.env.now())).unwrap_or_default();
                self.env.sleep_lazily(paced.max(Duration::from_millis(request.linger_ms.into()))).await;
            } else if request.ticks.is_none()
                && next == length
                && let Some(pause) = self.reader_budget.spend(self.env.now())
            {
                self.env.count("reader_over_budget");
                self.env.sleep(pause).await;
            }
        }
        Ok(())
    }

    /// Only commits come in bursts.
    async fn spread(&self, burst: &mut DeliveryPacer, builder: &DeliveryBuilder, length: Offset) {
        let (Range { start, end }, chance) = (builder.range.clone(), self.env.random_fraction());
        let pause =
            builder.has_commit.then(|| burst.pause(self.env.now(), end - start, length - start, chance));
        if let Some(pause) = pause.filter(|pause| *pause >= TIMER_GRAIN) {
            self.env.count("burst_spread");
            self.env.sleep_lazily(pause).await;
        }
        if end == length {
            burst.note_caught_up();
        }
    }
}

/// Leaves the owner whenever the reader has no room, so that nothing is kept here for one that never reads.
async fn relay(
    owner: &Peer,
    client: Option<ClientId>,
    right: &HeldRight,
    request: &Subscribe,
    responder: &Responder<Subscribe>,
) -> Result<()> {
    let mut request = Subscribe { no_relay: true, ticks: None, ..request.clone() };
    let body = client.map(|client| Bytes::from(codec::encode(&client)));
    while responder.ready().await {
        let mut deliveries = owner.subscribe_with(&request, body.as_slice(), STEP_BYTES as u32);
        loop {
            let Some((delivery, body)) = deliveries.next().await.transpose()? else { return Ok(()) };
            right.confirm().await?;
            responder.push(&delivery, &[body])?;
            let has_reached_until = request.until.is_some_and(|until| until <= delivery.next);
            if request.preview || delivery.successors.is_some() || has_reached_until {
                return Ok(());
            }
            request.from = delivery.next;
            if responder.ready().now_or_never() != Some(true) {
                break;
            }
        }
    }
    Ok(())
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
