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

#[test]
fn a_late_answer_is_not_counted_against_a_later_lane_of_its_segment() {
    let (mut now, mut store) = (some_instant(), Store::new(&[]));
    let mut life = Life::new(WriterId::Anonymous([1; 16]), &store, now);
    let sealed = store.epochs.latest().segments[0];
    store.epochs.scale(&[4]);
    let successors = store.epochs.latest().segments.clone();
    store.epochs.scale(&[]);
    let [first, late] = [1, 2].map(|time| {
        life.write(now, event(0, time));
        life.writers.take(now).remove(0)
    });
    life.writers.answer(now, first.ticket, store.append(&first));

    // The events go to a successor, which is sealed too, and then back by a map from before the patch.
    life.writers.follow_successors(now, sealed.id, &successors);
    life.writers.end_refresh(now, Some(store.layout(0, None)));
    let to_successor = life.writers.take(now).remove(0);
    life.writers.answer(now, to_successor.ticket, store.append(&to_successor));
    let again = life.writers.take(now).remove(0);
    assert_eq!(again.ticket.append.segment, sealed.id);

    for outgoing in [late, again] {
        life.writers.answer(now, outgoing.ticket, store.append(&outgoing));
    }
    life.settle(&mut now, &mut store);
    assert_eq!(Vec::from_iter(store.events().map(|it| it.time().0)), [1, 2]);
    assert!(life.fates().iter().all(|(_, fate)| fate.is_ok()));
}
