//! Where a stream holds each event, from all that anyone read of it.
//!
//! Every delivery is checked here, even one to a worker that then aborted: it is intact, it belongs in this stream, and
//! it is where every other reader found it.

use rayon::prelude::*;

use super::expected::{Expected, Item};
use super::{Breach, Findings};
use crate::history::{AttemptId, Digest, History, Seen};

/// A segment's id is higher than its predecessors', so these sort in the order of any one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub segment: u32,
    pub offset: u64,
}

#[derive(Clone, Copy)]
pub struct Stored {
    pub place: Place,
    pub item: u32,
    pub origin: AttemptId,
}

pub struct Layout {
    pub stream: u32,
    /// In the order of their places.
    pub events: Vec<Stored>,
}

impl Layout {
    pub fn new(stream: u32, history: &History, expected: &Expected, findings: &Findings) -> Self {
        const UNSEEN: u32 = u32::MAX;
        let (mut indexes, mut events) = (vec![UNSEEN; expected.items(stream)], Vec::<Stored>::new());
        for reading in history.readings.iter().filter(|reading| reading.stream == stream) {
            for seen in reading.events() {
                let place = Place { segment: seen.segment, offset: seen.offset };
                match admit(stream, seen, expected) {
                    Err((breach, what)) => findings.add(breach, || {
                        format!(
                            "{} got event {} in stream {stream} at {place:?}, {what}",
                            reading.reader, seen.event.0
                        )
                    }),
                    Ok(item) if indexes[item] == UNSEEN => {
                        indexes[item] = events.len() as u32;
                        events.push(Stored { place, item: item as u32, origin: seen.origin });
                    }
                    Ok(item) if events[indexes[item] as usize].place == place => {}
                    Ok(item) => findings.add(Breach::Doubled, || {
                        let first = events[indexes[item] as usize].place;
                        format!("{} is at both {first:?} and {place:?}", expected.name(stream, item))
                    }),
                }
            }
        }
        events.par_sort_unstable_by_key(|stored| stored.place);
        for pair in events.windows(2).filter(|pair| pair[0].place == pair[1].place) {
            findings
                .add(Breach::Foreign, || format!("stream {stream} has two events at {:?}", pair[0].place));
        }
        Self { stream, events }
    }
}

/// Whether `seen` is something that the stream may hold.
pub fn admit(stream: u32, seen: &Seen, expected: &Expected) -> Result<Item, (Breach, &'static str)> {
    if seen.digest == Digest::DAMAGED {
        return Err((Breach::Damaged, "whose checksum or key is wrong"));
    }
    let item = expected.item(stream, seen);
    let due = |item: &Item| expected.due(stream, *item).is_some_and(|due| due.origin == seen.origin);
    let Some(item) = item.filter(due) else {
        return Err(match expected.transactions.of(seen.origin) {
            Some(txn) if !txn.committed => (Breach::Uncommitted, "from a transaction that did not commit"),
            _ if item.is_some_and(|item| expected.due(stream, item).is_some()) => {
                (Breach::Doubled, "from a second transaction")
            }
            _ => (Breach::Foreign, "which was never written there, or was refused"),
        });
    };
    let intact =
        expected.is_audit(stream) || expected.sent(item).is_some_and(|sent| sent.digest == seen.digest);
    if intact { Ok(item) } else { Err((Breach::Damaged, "which is not what was sent")) }
}
