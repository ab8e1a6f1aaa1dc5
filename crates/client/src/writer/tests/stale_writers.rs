//! Many writers of one client, whose retries have all outlived their marks.

use anabranch_model::{ErrorKind, Sequence, WriterId};
use anabranch_wire::calls::events::Outcome;

use super::{Failure, Life, Pending, Store, lost};
use crate::append::Appender;
use crate::testing::{SECOND, event, some_instant};

/// How often the sender pauses before a sound writer's event is saved, behind `count` writers that must end.
fn pauses_behind_stale_writers(count: u8) -> usize {
    let (mut now, mut store) = (some_instant(), Store::new(&[]));
    let mut sound = Life::new(WriterId::Anonymous([count; 16]), &store, now);
    let mut acks = Vec::new();
    for id in 0..count {
        let (pending, acked) = Pending::new(Sequence(0), Sequence(1), event(0, 1), now, None);
        sound.writers.push(WriterId::Anonymous([id; 16]), &Failure::default(), pending);
        acks.push(acked);
    }
    now += SECOND;
    for outgoing in sound.writers.take(now) {
        store.append(&outgoing);
        sound.writers.answer(now, outgoing.ticket, lost());
    }
    store.expire_marks();
    now += SECOND;
    sound.write(now, event(0, 1));

    let mut pauses = 0;
    while !sound.writers.is_idle() {
        now += SECOND;
        let outgoing_appends = sound.writers.take(now);
        assert!(!outgoing_appends.is_empty(), "a writer is stuck");
        for outgoing in outgoing_appends {
            pauses += usize::from(outgoing.ticket.is_probe);
            sound.writers.answer(now, outgoing.ticket, store.append(&outgoing));
        }
    }
    assert_eq!(store.events().count(), acks.len() + 1);
    assert!(acks.iter_mut().all(|it| it.try_recv().unwrap().unwrap_err().kind() == ErrorKind::Unknown));
    assert_eq!(sound.fates()[0].1, Ok(()));
    pauses
}

#[test]
fn writers_that_have_outlived_their_marks_all_end_after_one_pause() {
    assert_eq!(pauses_behind_stale_writers(200), 1);
}

#[test]
fn a_writer_whose_new_stamps_are_refused_too_goes_on_probing() {
    let (mut now, store) = (some_instant(), Store::new(&[]));
    let mut life = Life::new(WriterId::Anonymous([1; 16]), &store, now);
    life.write(now, event(0, 1));
    for turn in 0..4 {
        now += SECOND;
        let ticket = life.writers.take(now)[0].ticket;
        assert_eq!(ticket.is_probe, turn > 0, "all but the first append are probes");
        life.writers.answer(now, ticket, Outcome::Stale);
    }
}
