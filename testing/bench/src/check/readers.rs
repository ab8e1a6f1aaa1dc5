//! Each reader got each event once and in order, and the final reader's balances are right.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};

use super::expected::{Expected, Item};
use super::layout::admit;
use super::order::{ABSENT, Order, Ranks};
use super::{Breach, Findings};
use crate::history::{Answer, Moment, Reader, Reading};

/// How long past its retention an event may still be at the head.
const RETENTION_SLACK: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Delivered {
    ranks: Ranks,
    /// These came twice, or once in a form that should not exist.
    spoiled: FxHashSet<Item>,
}

/// Takes all the key ranges of one reader.
pub fn check(shards: &[&Reading], expected: &Expected, order: &Order, findings: &Findings) -> Delivered {
    let Some(&Reading { reader, stream, .. }) = shards.first().copied() else { return Delivered::default() };
    let delivered = deliveries(shards, expected, findings);
    let late_start = matches!(reader, Reader::Catchup(_) | Reader::Inspector(_));
    let retention = expected.workload.retention.filter(|_| late_start);
    let at_head = shards.iter().map(|shard| shard.at_head).max();
    let expired = |item| {
        retention.zip(expected.due(stream, item)).is_some_and(|(retention, due)| {
            Some(expected.readable(stream, item, due).0 + retention) <= at_head
        })
    };
    if !expected.is_audit(stream) {
        order.check(&reader.to_string(), &delivered.ranks, expired, findings);
    }
    if shards.iter().all(|shard| shard.complete) {
        for item in (0..delivered.ranks.len()).filter(|&item| delivered.ranks[item] == ABSENT) {
            let Some(due) = expected.due(stream, item).filter(|due| due.required && !expired(item)) else {
                continue;
            };
            let lacks = || format!("{reader} never got {}", expected.name(stream, item));
            match expected.transactions.of(due.origin) {
                Some(txn) => findings.add(Breach::HalfApplied, || format!("{}, of {}", lacks(), txn.name())),
                None => findings.add(Breach::Lost, lacks),
            }
        }
    }
    if let Some(retention) = retention {
        shards.iter().for_each(|shard| check_ages(shard, retention, expected, findings));
    }
    delivered
}

fn deliveries(shards: &[&Reading], expected: &Expected, findings: &Findings) -> Delivered {
    let Reading { reader, stream, .. } = *shards[0];
    let mut delivered =
        Delivered { ranks: vec![ABSENT; expected.items(stream)], spoiled: FxHashSet::default() };
    for (seen, rank) in shards.iter().flat_map(|shard| shard.events()).zip(0..) {
        match admit(stream, seen, expected) {
            Ok(item) if delivered.ranks[item] == ABSENT => delivered.ranks[item] = rank,
            Ok(item) => {
                delivered.spoiled.insert(item);
                findings
                    .add(Breach::Doubled, || format!("{reader} got {} again", expected.name(stream, item)));
            }
            // The stream's layout has reported it.
            Err(_) => delivered.spoiled.extend(expected.item(stream, seen)),
        }
    }
    delivered
}

fn check_ages(shard: &Reading, retention: Duration, expected: &Expected, findings: &Findings) {
    for item in shard.events().filter_map(|seen| admit(shard.stream, seen, expected).ok()) {
        let due = expected.due(shard.stream, item).expect("it was admitted");
        let latest = expected.readable(shard.stream, item, due).1;
        if latest + retention + RETENTION_SLACK < shard.started {
            let (name, age_s) =
                (|| expected.name(shard.stream, item), shard.started.seconds() - latest.seconds());
            findings.add(Breach::Overkept, || {
                format!("{} got {} at an age of {age_s:.1} s", shard.reader, name())
            });
        }
    }
}

/// Gives the number of events verified. In a run that did not drain, an event may just be late, which is only a miss.
pub fn check_final(
    shards: &[&Reading],
    drained: bool,
    expected: &Expected,
    order: &Order,
    findings: &Findings,
) -> u64 {
    let delivered = check(shards, expected, order, findings);
    let mut errors = FxHashMap::<u64, i64>::default();
    for (account, balance) in shards.iter().flat_map(|shard| &shard.balances) {
        *errors.entry(*account).or_default() += balance;
    }
    let mut verified = 0;
    for (item, sent) in (0..expected.items(0)).filter_map(|item| Some((item, expected.sent(item)?))) {
        let arrived = delivered.ranks.get(item).is_some_and(|rank| *rank != ABSENT);
        let given_up = sent.answer != Answer::Ok && (drained || sent.answered != Moment::NEVER);
        if given_up {
            findings
                .add(Breach::Unacknowledged, || format!("the answer to event {item} was {:?}", sent.answer));
        }
        if drained && !arrived {
            findings.add(Breach::Lost, || format!("event {item} did not reach the final reader"));
        }
        if drained || arrived {
            *errors.entry(sent.account).or_default() -= i64::from(sent.amount);
        }
        verified += u64::from(arrived && sent.answer == Answer::Ok && !delivered.spoiled.contains(&item));
    }
    for (account, error) in errors.into_iter().filter(|(_, error)| *error != 0) {
        findings.add(Breach::WrongBalance, || format!("account {account} is out by {error}"));
    }
    verified
}
