//! Maps that are fetched at the same time can come in either order.

use anabranch_model::WriterId;

use super::{Life, Store};
use crate::append::Appender;
use crate::testing::{SECOND, event, some_instant};

#[test]
fn a_refresh_that_ends_late_does_not_bring_sealed_segments_back() {
    let (now, mut store) = (some_instant(), Store::new(&[]));
    let mut life = Life::new(WriterId::Anonymous([1; 16]), &store, now);
    store.epochs.scale(&[4]);
    store.epochs.scale(&[]);
    life.writers.adopt(now, store.layout(2, None));
    life.writers.end_refresh(now, Some(store.layout(1, None)));
    life.write(now, event(0, 1));
    assert_eq!(
        life.writers.take(now + SECOND)[0].ticket.append.segment,
        store.epochs.latest().segments[0].id
    );
}
