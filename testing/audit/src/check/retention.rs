//! The promises about streams that keep little: only what is past the limit goes, the oldest first, and never unsaid.
//!
//! Each such stream has one author, who writes every number in turn. So what a read should give is known.

use std::collections::BTreeMap;

use super::{Promise, Verdict};
use crate::event::{EventId, Key};
use crate::record::{Fact, Remains, Time};

/// More than the store adds to an event's size.
const OVERHEAD_BYTES: u64 = 64;

/// The first event of each round, and when it was first written.
type Rounds = BTreeMap<EventId, Time>;

pub fn judge(facts: &[Fact], verdict: &mut Verdict) {
    let mut rounds = Rounds::new();
    for fact in facts {
        match fact {
            Fact::Stocked { first, began } => drop(rounds.entry(*first).or_insert(*began)),
            Fact::Remained(remains) => judge_read(&rounds, remains, verdict),
            _ => {}
        }
    }
}

fn judge_read(rounds: &Rounds, remains: &Remains, verdict: &mut Verdict) {
    let &Remains { retention, from, end, truncated, answered, .. } = remains;
    let evidence = || format!("a read from {from:?} to {end:?} at {answered:?}, with {retention:?},");
    let by_key = |ids: &mut dyn Iterator<Item = EventId>| {
        let mut lanes = BTreeMap::<Key, Vec<EventId>>::new();
        ids.for_each(|id| lanes.entry(id.key()).or_default().push(id));
        lanes
    };
    let written = by_key(&mut (from.unwrap_or(1)..end.number).map(|number| EventId { number, ..end }));
    let seen = by_key(&mut remains.events.iter().copied());
    for (key, seen) in &seen {
        let written = written.get(key).map_or(&[][..], Vec::as_slice);
        let skipped =
            if from.is_some() { 0 } else { written.iter().take_while(|&id| *id != seen[0]).count() };
        let rest = &written[skipped..];
        let is_sound = if truncated { rest.starts_with(seen) } else { rest == seen };
        verdict.require(is_sound, Promise::ExpiresInOrder, || format!("{} gave {seen:?}", evidence()));
    }
    let lacking = written.iter().filter_map(|(key, written)| {
        let first_seen = seen.get(key).map(|seen| seen[0]);
        written.iter().take_while(|&&id| Some(id) != first_seen).last().copied()
    });
    let gone = match (from, truncated) {
        // A position is as old as the round before it.
        (Some(from), true) => Some(EventId { number: from - 1, ..end }),
        (None, true) => Some(EventId::first_of(end.author)),
        (None, false) => lacking.max(),
        (Some(_), false) => {
            let is_whole = written.keys().eq(seen.keys());
            verdict.require(is_whole, Promise::ExpiresInOrder, || format!("{} left out a key", evidence()));
            None
        }
    };
    let how = if truncated { "truncated" } else { gone.map_or("whole", |_| "shortened") };
    verdict.count("reads under retention", how, 1);
    if let Some(gone) = gone {
        verdict.require(may_have_gone(rounds, remains, gone), Promise::KeptToTheLimit, || {
            format!("{} lacked {gone:?}, of the round {:?}", evidence(), rounds.range(..=gone).next_back())
        });
    }
}

fn may_have_gone(rounds: &Rounds, remains: &Remains, gone: EventId) -> bool {
    let (first, began) = rounds.range(..=gone).next_back().expect("a round is recorded before it is written");
    let is_old = |age: std::time::Duration| began.0 + age.as_micros() as u64 <= remains.answered.0;
    let since = first.onwards().take_while(|&id| id < remains.end);
    let mut totals = since.scan(0, |total, id| {
        *total += id.payload().len() as u64 + OVERHEAD_BYTES;
        Some(*total)
    });
    remains.retention.age.is_some_and(is_old)
        || remains.retention.bytes.is_some_and(|limit| totals.any(|total| total > limit))
}
