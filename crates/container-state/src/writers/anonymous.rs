//! Anonymous writers' marks, which are dropped when they are old or too many.
//!
//! A retry carries the stamp that it was first sent with, and the writer's entry remembers the newest stamp stored.
//! So the retry of a forgotten event has a stamp no newer than `forgotten`, and is refused. No clock need be right.
//!
//! A client can put any stamp on an append. But an anonymous writer uses one token for all its life, so each token has
//! its own writers and its own `forgotten`. A false stamp can therefore affect no one but the bearers of that token.
//! Callers without a token cannot be given another, so they must never be able to use up all the stamps.

use std::collections::BTreeMap;
use std::iter::repeat_n;
use std::time::Duration;

use anabranch_model::{CallerId, ClientId, SegmentId, Sequence, StreamId, Timestamp, TokenId};
use anabranch_wire::calls::events::Sequenced;
use serde::{Deserialize, Serialize};

use super::hashed::{Hashed, Key};
use super::{MarkUpdate, WriterMarks};
use crate::holdings::{Holdings, Limit};

/// No clock shows a later time than this. Beyond it, stamps without a token go forward by `MAX_STEP` at a time.
const LAST_TRUE_STAMP: Timestamp = Timestamp(u64::MAX / 2);
const MAX_STEP: Duration = Duration::from_secs(24 * 3600);

#[derive(Default, Serialize, Deserialize)]
pub struct AnonymousWriters {
    tokens: BTreeMap<CallerId, TokenWriters>,
    held: Holdings,
    /// For every token that is not in `tokens`. Only stamps that the host's clock has long passed get here.
    forgotten: Option<Timestamp>,
}

#[derive(Default, Serialize, Deserialize)]
struct TokenWriters {
    writers: Hashed<Writer>,
    weight: u64,
    /// The newest stamp of any writer that has been dropped.
    forgotten: Option<Timestamp>,
    /// How many appends have been stored.
    appends: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Writer {
    marks: WriterMarks,
    newest_stamp: Timestamp,
}

/// Drops one token's writers whose newest stamp is no later than `through`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Expiry {
    pub caller: CallerId,
    pub through: Timestamp,
}

impl AnonymousWriters {
    pub fn held(&self) -> &Holdings {
        &self.held
    }

    /// The mark to judge `append` by, or `None` if one that would have shown it to be a repeat may be gone. It is
    /// also `None` for a stamp that is too far ahead to be taken.
    pub fn mark_for(
        &self,
        caller: CallerId,
        key: Key,
        segment: SegmentId,
        append: &Sequenced,
    ) -> Option<Sequence> {
        let newest = append.newest_stamp.max(append.oldest_stamp);
        let is_leap = newest > LAST_TRUE_STAMP
            && Some(newest - MAX_STEP) > self.forgotten(caller).max(Some(LAST_TRUE_STAMP));
        if is_leap && caller == CallerId::default() {
            return None;
        }
        let writer = self.tokens.get(&caller).and_then(|token| token.writers.get(&key));
        let acknowledged = writer.map_or(Sequence(0), |writer| writer.marks.acknowledged);
        let is_checkable = Some(append.oldest_stamp) > self.forgotten(caller) || append.first <= acknowledged;
        writer.and_then(|writer| writer.marks.own(segment)).or(is_checkable.then_some(acknowledged))
    }

    /// The oldest stamp that is sure to be accepted, unless the token has used up them all.
    pub fn fresh_stamp(&self, caller: CallerId) -> Option<Timestamp> {
        self.forgotten(caller).map_or(Some(0), |stamp| stamp.0.checked_add(1)).map(Timestamp)
    }

    fn forgotten(&self, caller: CallerId) -> Option<Timestamp> {
        self.tokens.get(&caller).map_or(self.forgotten, |token| token.forgotten)
    }

    /// Each token that has writers, with a number that changes whenever an append of its is stored.
    pub fn activity(&self) -> impl Iterator<Item = (CallerId, u64)> {
        let in_use = self.tokens.iter().filter(|(_, token)| token.weight > 0);
        in_use.map(|(caller, token)| (*caller, token.appends))
    }

    /// What drops all the writers whose newest stamp is no later than `through`.
    pub fn expiries(&self, through: Timestamp) -> Vec<Expiry> {
        let has_any = |token: &TokenWriters| token.writers.values().any(|it| it.newest_stamp <= through);
        let tokens = self.tokens.iter().filter(|(_, token)| has_any(token));
        tokens.map(|(caller, _)| Expiry { caller: *caller, through }).collect()
    }

    /// What makes room, if `client` is over its quota or the container over its total. A quarter goes at a time, since
    /// finding the oldest means looking at all. Whoever holds most loses first, among clients and among their tokens.
    pub fn evictions(&self, client: ClientId, limit: Limit) -> Vec<Expiry> {
        let three_quarters = |limit: u64| limit - limit.div_ceil(4);
        let clients = match limit.quota.filter(|quota| self.held.of(client) > *quota) {
            Some(quota) => vec![(client, three_quarters(quota))],
            None if self.held.total() > limit.total => {
                cut_to_fair_shares(self.held.clients(), three_quarters(limit.total))
            }
            None => return Vec::new(),
        };
        let tokens = clients.into_iter().flat_map(|(client, keep)| {
            cut_to_fair_shares(self.tokens_of(client).map(|(caller, token)| (*caller, token.weight)), keep)
        });
        tokens
            .map(|(caller, keep)| Expiry { caller, through: self.tokens[&caller].last_to_go(keep) })
            .collect()
    }

    fn tokens_of(&self, client: ClientId) -> impl Iterator<Item = (&CallerId, &TokenWriters)> {
        let caller = |token| CallerId { client, token: TokenId(token) };
        self.tokens.range(caller(0)..=caller(u64::MAX))
    }

    pub(super) fn update(&mut self, key: Key, segment: SegmentId, update: &MarkUpdate) {
        let new_token = || TokenWriters { forgotten: self.forgotten, ..TokenWriters::default() };
        let token = self.tokens.entry(update.caller).or_insert_with(new_token);
        let mut before = 0;
        let writer =
            token.writers.entry(key).and_modify(|writer| before = writer.marks.weight()).or_default();
        writer.marks.update(segment, update);
        writer.newest_stamp = writer.newest_stamp.max(update.stamp);
        let after = writer.marks.weight();
        (token.weight, token.appends) = (token.weight + after - before, token.appends + 1);
        self.held.change(update.caller.client, before, after);
    }

    pub(crate) fn expire(&mut self, Expiry { caller, through }: Expiry) {
        let token = self.tokens.get_mut(&caller).expect("an expiry is for a token that has writers");
        let before = token.weight;
        token.writers.retain(|writer| {
            let goes = writer.newest_stamp <= through;
            if goes {
                token.weight -= writer.marks.weight();
                token.forgotten = token.forgotten.max(Some(writer.newest_stamp));
            }
            !goes
        });
        self.held.change(caller.client, before, token.weight);
    }

    pub(super) fn can_compact(&self, before: Timestamp) -> bool {
        self.tokens.values().any(|token| token.is_spent(before))
    }

    pub(super) fn compact(&mut self, before: Timestamp) {
        let spent = self.tokens.extract_if(.., |_, token| token.is_spent(before));
        self.forgotten = spent.map(|(_, token)| token.forgotten).fold(self.forgotten, Option::max);
    }

    /// No append to a deleted stream is stored, so `forgotten` need not move.
    pub(super) fn drop_stream(&mut self, stream: StreamId) {
        for (caller, token) in &mut self.tokens {
            let weight: u64 = token.writers.remove_stream(stream).map(|writer| writer.marks.weight()).sum();
            token.weight -= weight;
            self.held.change(caller.client, weight, 0);
        }
    }

    pub(super) fn drop_client(&mut self, client: ClientId) {
        let callers: Vec<_> = self.tokens_of(client).map(|(caller, _)| *caller).collect();
        callers.into_iter().for_each(|caller| self.expire(Expiry { caller, through: Timestamp(u64::MAX) }));
    }
}

impl TokenWriters {
    /// The stamp through which writers must go, to leave no more than `keep`. It must have more than that.
    fn last_to_go(&self, keep: u64) -> Timestamp {
        let stamps =
            self.writers.values().flat_map(|it| repeat_n(it.newest_stamp, it.marks.weight() as usize));
        *stamps.collect::<Vec<_>>().select_nth_unstable((self.weight - keep - 1) as usize).1
    }

    fn is_spent(&self, before: Timestamp) -> bool {
        self.writers.is_empty() && self.forgotten < Some(before)
    }
}

/// Shares `total` out evenly, though no holder gets more than it has. Returns those that must shrink, with their shares.
fn cut_to_fair_shares<K: Ord>(holders: impl Iterator<Item = (K, u64)>, mut total: u64) -> Vec<(K, u64)> {
    let mut holders: Vec<_> = holders.map(|(key, held)| (held, key)).collect();
    holders.sort_unstable();
    let with_count_left = (1..=holders.len() as u64).rev().zip(holders);
    let cut = with_count_left.filter_map(|(left, (held, key))| {
        let share = held.min(total / left);
        total -= share;
        (share < held).then_some((key, share))
    });
    cut.collect()
}
