//! Every output of every stage carries the count and the sum of its account's events up to that one, in stream 0's order.

use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::expected::{Expected, Item};
use super::layout::{Layout, admit};
use super::{Breach, Findings};
use crate::history::{History, Totals};

pub fn check(first: &Layout, history: &History, expected: &Expected, findings: &Findings) {
    // A direct event passes through no stage, and so has no totals.
    let (mut due, mut accounts) =
        (vec![Totals::default(); expected.items(0)], FxHashMap::<u64, Totals>::default());
    for sent in first.events.iter().filter_map(|stored| expected.sent(stored.item as Item)) {
        let totals = accounts.entry(sent.account).or_default();
        *totals = totals.with(sent.amount);
        due[sent.event.0 as Item] = *totals;
    }
    let of_outputs = history.readings.par_iter().filter(|it| it.stream > 0 && !expected.is_audit(it.stream));
    of_outputs.for_each(|reading| {
        for (index, seen) in reading.events().enumerate() {
            // The stream's layout has reported any other.
            let Ok(item) = admit(reading.stream, seen, expected) else { continue };
            let (found, due) = (reading.totals.get(index), due[item]);
            if found != Some(&due) {
                let name = || expected.name(reading.stream, item);
                findings.add(Breach::WrongState, || format!("{} has {found:?}, not {due:?}", name()));
            }
        }
    });
}
