//! Judges a history against the promises, event by event. It uses none of the store's code.
//!
//! 1. [`transactions`] settles which transactions committed, from what their workers asked and were told.
//! 2. [`expected`] follows from that, and from what terminals sent, what each stream must and may hold.
//! 3. [`layout`] puts together where each stream really holds each event, from all that anyone read of it.
//! 4. [`order`] takes each account's order from stream 0, and holds every stream and reader to it.
//! 5. [`atomicity`] checks each transaction's place among the others, and against cuts.
//! 6. [`readers`] checks that each reader got everything once.
//! 7. [`totals`] checks the state that each output was made from.

mod atomicity;
mod expected;
mod findings;
mod layout;
mod order;
mod readers;
#[cfg(test)]
mod tests;
mod totals;
mod transactions;

use std::collections::BTreeMap;

use rayon::prelude::*;

use self::expected::Expected;
pub use self::findings::{Breach, Findings};
use self::layout::Layout;
use self::order::Order;
use self::transactions::Transactions;
pub use self::transactions::Txn;
use crate::history::{History, Reader, Reading, Store};
use crate::workload::Workload;

pub struct Verdict {
    pub findings: Findings,
    /// Terminal events that reached the final reader intact, and only once.
    pub events_verified: u64,
    pub transactions: Vec<Txn>,
    pub widest_commit_segments: u32,
}

pub fn check(workload: &Workload, history: &History) -> Verdict {
    let findings = Findings::default();
    let transactions = Transactions::settle(history, &findings);
    let expected = Expected::new(workload, history, &transactions, &findings);
    let lay_out = |stream| Layout::new(stream, history, &expected, &findings);
    let layouts: Vec<_> = workload.streams().into_par_iter().map(lay_out).collect();

    let pipeline = &layouts[..=workload.last_stream() as usize];
    let order = Order::new(pipeline, &expected, &findings);
    pipeline.par_iter().for_each(|layout| order.check_stream(layout, &findings));
    let widest_commit_segments = atomicity::check(&layouts, &transactions, &history.notes.cuts, &findings);
    if workload.stages.state {
        totals::check(&layouts[0], history, &expected, &findings);
    }
    drop(layouts);
    if history.notes.store != Store::Anabranch {
        findings.waive(&[Breach::Interleaved, Breach::Tangled]);
    }

    let mut readers = BTreeMap::<Reader, Vec<&Reading>>::new();
    for reading in history.readings.iter().filter(|reading| !matches!(reading.reader, Reader::Stage(_))) {
        readers.entry(reading.reader).or_default().push(reading);
    }
    let drained = history.notes.ending.is_some_and(|ending| ending.drained);
    let finals = readers.remove(&Reader::Final).unwrap_or_default();
    let (events_verified, ()) = rayon::join(
        || readers::check_final(&finals, drained, &expected, &order, &findings),
        || {
            readers
                .par_iter()
                .for_each(|(_, shards)| drop(readers::check(shards, &expected, &order, &findings)))
        },
    );
    Verdict { findings, events_verified, transactions: transactions.into_all(), widest_commit_segments }
}
