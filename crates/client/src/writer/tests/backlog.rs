//! Many writers of one client offer four times what their container stores.

use std::collections::VecDeque;
use std::time::Duration;

use anabranch_model::{Sequence, WriterId};
use anabranch_wire::calls::events::Source;

use super::{Failure, Life, Pending, Store};
use crate::append::Appender;
use crate::testing::{SECOND, padded_event, some_instant};

const WRITERS: u64 = 40;
const EVENT_BYTES: usize = 20_000;
/// The writers take turns to write an event in each step.
const STEP: Duration = Duration::from_millis(10);
const EVENTS: u64 = 2000;
const STEPS_TO_STORE_AN_EVENT: usize = 4;

#[test]
fn a_backlog_waits_in_the_client_and_goes_oldest_first() {
    let (start, mut store) = (some_instant(), Store::new(&[]));
    let writer = |event: u64| WriterId::Anonymous([(event % WRITERS) as u8; 16]);
    let mut writers = Life::new(writer(0), &store, start).writers;
    let (mut queue, mut waits, mut steps_worked) =
        (VecDeque::new(), vec![Duration::ZERO; EVENTS as usize], 0);
    for step in 0..5 * EVENTS {
        let now = start + STEP * step as u32;
        if step < EVENTS {
            let (after, event) = (Sequence(step / WRITERS), padded_event(0, step + 1, EVENT_BYTES));
            writers.push(
                writer(step),
                &Failure::default(),
                Pending::new(after, after.next(), event, now, None).0,
            );
        }
        queue.extend(writers.take(now + STEP / 2).into_iter().map(|outgoing| (outgoing, now)));
        let queued_events: usize = queue.iter().map(|(outgoing, _)| outgoing.body.len()).sum();
        assert!(
            now < start + 15 * SECOND || queued_events < 60,
            "the host has {queued_events} events waiting"
        );

        steps_worked += usize::from(!queue.is_empty());
        let stored = queue.pop_front_if(|(it, _)| steps_worked == STEPS_TO_STORE_AN_EVENT * it.body.len());
        let Some((outgoing, sent)) = stored else { continue };
        let append = outgoing.ticket.append;
        let Source::Writer(sequenced) = append.source else { unreachable!() };
        let number = (0..WRITERS).find(|&it| writer(it) == sequenced.writer).unwrap();
        for event in (sequenced.first.0..=sequenced.last.0).map(|it| (it - 1) * WRITERS + number) {
            waits[event as usize] = now - (start + STEP * event as u32);
        }
        writers.note_round_trip(append.container, append.bytes.into(), Some(now - sent));
        writers.answer(now, outgoing.ticket, store.append(&outgoing));
        steps_worked = 0;
    }
    assert!(writers.is_idle() && store.events().count() == EVENTS as usize);
    for second in waits.chunks(100).skip(4) {
        let (least, most) = (*second.iter().min().unwrap(), *second.iter().max().unwrap());
        assert!(most < least * 2, "one second's events waited from {least:?} to {most:?}");
    }
}
