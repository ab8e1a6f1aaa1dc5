//! Each account's order: the one that its events have in the stream that terminals sent them to.
//!
//! An account's direct events have an order of their own, apart from its others.

use rayon::prelude::*;

use super::expected::{Expected, Item};
use super::layout::Layout;
use super::{Breach, Findings};

/// Where each item came in some sequence.
pub type Ranks = Vec<u32>;
pub const ABSENT: u32 = u32::MAX;

pub struct Order {
    /// For each event, the one before it in its account.
    previous: Vec<u32>,
}

#[derive(Clone, Copy)]
struct Entry {
    account: u64,
    direct: bool,
    rank: u32,
    writer: u64,
    sequence: u32,
    event: u32,
}

impl Order {
    /// Also checks that the order keeps each writer's own.
    pub fn new(pipeline: &[Layout], expected: &Expected, findings: &Findings) -> Self {
        let entries = pipeline.par_iter().flat_map(|layout| {
            layout.events.par_iter().enumerate().filter_map(|(rank, stored)| {
                let sent = expected
                    .sent(stored.item as Item)
                    .filter(|sent| expected.entrance(sent) == layout.stream)?;
                let (account, direct, writer, sequence) =
                    (sent.account, sent.direct, sent.writer, sent.sequence);
                Some(Entry { account, direct, rank: rank as u32, writer, sequence, event: stored.item })
            })
        });
        let mut entries: Vec<_> = entries.collect();
        let same_account =
            |pair: &&[Entry]| (pair[0].account, pair[0].direct) == (pair[1].account, pair[1].direct);

        let mut previous = vec![ABSENT; expected.items(0)];
        entries.par_sort_unstable_by_key(|entry| (entry.account, entry.direct, entry.rank));
        entries
            .windows(2)
            .filter(same_account)
            .for_each(|pair| previous[pair[1].event as usize] = pair[0].event);

        entries.par_sort_unstable_by_key(|entry| (entry.account, entry.direct, entry.writer, entry.rank));
        for pair in entries.windows(2).filter(same_account) {
            let [first, second] = [pair[0], pair[1]];
            if first.writer == second.writer && first.sequence >= second.sequence {
                findings.add(Breach::Reordered, || {
                    format!(
                        "event {} is stored before {}, which its writer sent first",
                        first.event, second.event
                    )
                });
            }
        }
        Self { previous }
    }

    pub fn check_stream(&self, layout: &Layout, findings: &Findings) {
        let mut ranks = vec![ABSENT; self.previous.len()];
        layout.events.iter().zip(0..).for_each(|(stored, rank)| ranks[stored.item as usize] = rank);
        self.check(&format!("stream {}", layout.stream), &ranks, |_| false, findings);
    }

    /// Checks that each event in a sequence comes after all the earlier ones of its account that are not `excused`.
    pub fn check(
        &self,
        whose: &str,
        ranks: &Ranks,
        excused: impl Fn(Item) -> bool + Sync,
        findings: &Findings,
    ) {
        ranks.par_iter().enumerate().filter(|(_, rank)| **rank != ABSENT).for_each(|(event, &rank)| {
            let mut earlier = self.previous[event];
            while earlier != ABSENT && ranks[earlier as usize] == ABSENT {
                if !excused(earlier as Item) {
                    findings.add(Breach::Lost, || {
                        format!("{whose} has event {event} without {earlier} before it")
                    });
                }
                earlier = self.previous[earlier as usize];
            }
            if earlier != ABSENT && ranks[earlier as usize] > rank {
                findings.add(Breach::Reordered, || format!("{whose} has event {event} before {earlier}"));
            }
        });
    }
}
