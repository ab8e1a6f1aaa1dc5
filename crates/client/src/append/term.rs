//! Lets one opening of a name store events at a time, so that no number is stored twice under different keys.
//!
//! An opening that has something to store begins a [`Term`] at the name's primary container, which answers with the other
//! containers that earlier terms have *enlisted*. It fences those too, and their answers say exactly which numbers are
//! stored. Nothing can be added to those except by this term, until a higher one fences it in the same way.
//!
//! A term enlists a container before its first append there, which the primary allows only to the latest term. So an
//! earlier term is either stopped by a fence or cannot enlist, and what it stored before that is in the answers.
//!
//! An opening that is near the hosts could take the term back each time before a distant one has stored anything. So one
//! that has got nowhere asks for a *grace*, in the last bits of its term's number, and others wait that long before they bid.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::{ContainerId, Error, OpeningId, Result, Sequence};
use anabranch_platform::Env;
use anabranch_wire::calls::control::History;
use anabranch_wire::calls::events::{Outcome, Registration, Term, WriterChange};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::registration::Place;
use super::{Named, Stored};
use crate::transport::retry_query;
use crate::tuning::{LONGEST_TERM_PAUSE, LONGEST_TERM_PAUSE_TAKEOVERS};

/// A term's number, divided by this, leaves 0 or one more than the binary logarithm of its grace in milliseconds.
const GRACE_CODES: u64 = 16;
/// A bid passes over at most so many terms.
const LONGEST_LEAD: u64 = 1 << 16;

/// The containers that a term may write to. What holds for one term must not let through an append of an earlier one.
pub(super) type Enlisted = Mutex<BTreeMap<(Term, ContainerId), Arc<OnceCell<()>>>>;

/// An opening's request for a term.
#[derive(Clone, Copy)]
pub struct Bid {
    pub opening: OpeningId,
    /// The number of the highest term that it has had or heard of.
    pub above: u64,
    /// The lowest number that it has yet to store.
    pub oldest: Sequence,
}

/// Spaces out the takeovers of an opening that loses its term again while it is still busy.
#[derive(Default)]
pub(super) struct Contention {
    began: Option<Instant>,
    took: Duration,
    pause_takeovers: u32,
    /// Its oldest event at its last bid.
    oldest: Option<Sequence>,
}

/// How long to wait before a bid, and how long others are asked to wait after it.
pub(super) struct Timing {
    pause: Duration,
    grace: Duration,
}

impl Contention {
    /// For the next takeover. There is no wait before the first, unless the holder has asked for one.
    ///
    /// Only an opening that has lost a term heeds that. A new one cannot tell how long ago it was asked, and if each
    /// gave up before it had waited so long, the name would never be written to again.
    pub fn timing(&mut self, env: &Env, bid: Bid, has_had_term: bool) -> Timing {
        let longest = (self.took * self.pause_takeovers).min(LONGEST_TERM_PAUSE);
        let pause = if longest.is_zero() { longest } else { longest.mul_f64(env.random_fraction()) };
        let is_stuck = self.oldest.replace(bid.oldest) == Some(bid.oldest);
        let pause = if has_had_term { pause.max(grace_of(bid.above)) } else { pause };
        let grace = if is_stuck { longest } else { Duration::ZERO };
        self.pause_takeovers = (2 * self.pause_takeovers).clamp(2, LONGEST_TERM_PAUSE_TAKEOVERS);
        self.began = Some(env.now() + pause);
        Timing { pause, grace }
    }

    pub fn note_ended(&mut self, now: Instant) {
        self.took = now.saturating_duration_since(self.began.unwrap_or(now));
    }
}

impl Named {
    pub(super) fn has_had_term(&self) -> bool {
        !self.enlisted.lock().is_empty()
    }

    /// Waits for as long as it takes. Gives the term, and all that was stored before it.
    pub(super) async fn begin_term(
        &self,
        bid: Bid,
        Timing { pause, grace }: Timing,
    ) -> Result<(Term, Stored)> {
        let (name, hosts) = (&self.name, self.name.hosts());
        if !pause.is_zero() {
            hosts.env.count("named_writer_contended");
            hosts.env.sleep(pause).await;
        }
        let (term, primary) = self.outbid(bid, grace).await?;
        // If another has outbid it since, the answers are still true, and its appends will be fenced.
        let fences = primary.enlisted.iter().map(|&place| self.fence(place, term));
        let mut found = try_join_all(fences.collect::<Vec<_>>()).await?;
        found.push((name.primary.0, primary));
        found.iter().for_each(|(container, it)| self.note_registered(*container, it));
        let done = || Arc::new(OnceCell::from(()));
        *self.enlisted.lock() = found.iter().map(|(container, _)| ((term, *container), done())).collect();
        Ok((term, Stored::new(&found, &History::default())))
    }

    async fn outbid(
        &self,
        Bid { opening, mut above, .. }: Bid,
        grace: Duration,
    ) -> Result<(Term, Registration)> {
        let mut lead = 1;
        loop {
            let used_up = || Error::Invalid("this writer's terms are used up; forget it".into());
            let term = Term { number: number_above(above, lead, grace).ok_or_else(used_up)?, opening };
            let (_, primary) = self.fence(self.name.primary, term).await?;
            if primary.term == term {
                return Ok((term, primary));
            }
            // Others may be beginning several terms in each of this one's round trips.
            (above, lead) = (primary.term.number.max(term.number), (2 * lead).min(LONGEST_LEAD));
            if !grace_of(above).is_zero() {
                self.name.hosts().env.sleep(grace_of(above)).await;
            }
        }
    }

    /// A container is registered before it is enlisted, so one that lacks the generation has been told to forget it.
    async fn fence(&self, place: Place, term: Term) -> Result<(ContainerId, Registration)> {
        let (name, generation) = (&self.name, self.generation);
        let fence = || name.change(place, WriterChange::Fence { generation, term });
        let found = retry_query(name.hosts().retries(Some(place.0)), None, fence).await?;
        (found.generation == Some(generation)).then_some((place.0, found)).ok_or(Error::WriterForgotten)
    }

    pub(super) fn may_append(&self, container: ContainerId, term: Term) -> bool {
        let is_enlisted = || self.enlisted.lock().get(&(term, container)).is_some_and(|it| it.initialized());
        self.is_registered(container) && (term == Term::default() || is_enlisted())
    }

    /// Tries once to make [`Named::may_append`] true. The error is the outcome of the appends that were waiting.
    pub(super) async fn prepare(&self, (container, segment): Place, term: Term) -> Result<(), Outcome> {
        // Later terms will fence the container by this segment, so it must be one that is never forgotten.
        let segment = self.register(container, segment).await.map_err(Outcome::Failed)?;
        if term == Term::default() {
            return Ok(());
        }
        let (name, generation) = (&self.name, self.generation);
        let enlist = async || {
            let change = WriterChange::Enlist { generation, term, container, segment };
            match name.change(name.primary, change).await {
                Err(error) => Err(Outcome::Failed(error.without_effect())),
                Ok(found) if found.generation != Some(generation) => {
                    Err(Outcome::Failed(Error::WriterForgotten))
                }
                Ok(found) if found.term != term => Err(Outcome::Fenced(found.term)),
                Ok(_) => Ok(()),
            }
        };
        let enlisted = self.enlisted.lock().entry((term, container)).or_default().clone();
        enlisted.get_or_try_init(enlist).await.copied()
    }
}

fn number_above(above: u64, lead: u64, grace: Duration) -> Option<u64> {
    let code = if grace.is_zero() { 0 } else { 1 + grace.as_millis().next_power_of_two().ilog2() };
    (above / GRACE_CODES + lead).checked_mul(GRACE_CODES).map(|number| number + u64::from(code))
}

fn grace_of(number: u64) -> Duration {
    Duration::from_millis((1 << (number % GRACE_CODES)) / 2).min(LONGEST_TERM_PAUSE)
}
