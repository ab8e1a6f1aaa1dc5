//! One situation each, step by step.

use std::time::Instant;

use anabranch_model::{Error, ErrorKind, Sequence, WriterId};
use anabranch_wire::calls::events::{COUNTERS_PER_NAME, MAX_APPEND_BYTES, Outcome, Sequenced, Source};
use tokio::sync::oneshot::error::TryRecvError;

use super::{LINGER, Life, Pending, Store, TILL, lost};
use crate::append::{Appender, OutgoingAppend};
use crate::testing::{SECOND, event, padded_event, some_instant};

struct Story {
    origin: Instant,
    now: Instant,
    store: Store,
    life: Life,
}

impl Story {
    fn new(cuts: &[u64]) -> Self {
        Self::of(WriterId::Anonymous([1; 16]), cuts)
    }

    fn of(id: WriterId, cuts: &[u64]) -> Self {
        let (now, store) = (some_instant(), Store::new(cuts));
        Self { origin: now, now, life: Life::new(id, &store, now), store }
    }

    /// Writes events, given as (key, number), and takes exactly `N` appends.
    fn send<const N: usize>(&mut self, events: &[(u64, u64)]) -> [OutgoingAppend; N] {
        events.iter().for_each(|&(key, number)| self.life.write(self.now, event(key, number)));
        self.life.take_over(self.now, &mut self.store);
        self.now += SECOND;
        let outgoing_appends = self.life.writers.take(self.now);
        outgoing_appends
            .try_into()
            .unwrap_or_else(|outgoing_appends: Vec<_>| panic!("{} appends were sent", outgoing_appends.len()))
    }

    fn answer(&mut self, outgoing: &OutgoingAppend, outcome: Outcome) {
        self.life.writers.answer(self.now, outgoing.ticket, outcome);
        self.life.follow(self.now, &self.store);
    }

    fn deliver(&mut self, outgoing: &OutgoingAppend) {
        let outcome = self.store.append(outgoing);
        self.answer(outgoing, outcome);
    }

    fn deliver_but_lose_the_reply(&mut self, outgoing: &OutgoingAppend) {
        self.store.append(outgoing);
        self.answer(outgoing, lost());
    }

    /// The numbers of the events stored, and the fates of those written.
    fn end(mut self) -> (Vec<u64>, Vec<Result<(), ErrorKind>>) {
        self.life.settle(&mut self.now, &mut self.store);
        let fates = self.life.fates().into_iter().map(|(_, fate)| fate).collect();
        (self.store.events().map(|event| event.time().0).collect(), fates)
    }
}

fn sequenced(outgoing: &OutgoingAppend) -> Sequenced {
    let Source::Writer(append) = outgoing.ticket.append.source else { unreachable!() };
    append
}

#[test]
fn appends_in_flight_on_both_sides_of_a_merge_then_a_second_seal() {
    let mut story = Story::new(&[4]);
    let [left, right] = story.send(&[(0, 1), (7, 2)]);
    story.store.epochs.scale(&[]);
    story.deliver(&right);
    let [] = story.send(&[(7, 3)]);
    story.deliver(&left);
    let [merged] = story.send(&[]);
    story.deliver_but_lose_the_reply(&merged);
    story.store.epochs.scale(&[2]);
    let [probe] = story.send(&[(0, 4)]);
    story.answer(&probe, lost());
    assert_eq!(story.end(), (vec![1, 2, 3, 4], vec![Ok(()); 4]));
}

#[test]
fn keys_that_a_scale_did_not_touch_do_not_wait() {
    let mut story = Story::new(&[2, 4]);
    let [first, _unanswered] = story.send(&[(0, 1), (3, 2)]);
    story.store.epochs.scale(&[4]);
    story.deliver(&first);
    let [other] = story.send(&[(0, 3), (7, 4)]);
    assert_eq!(other.body, [event(7, 4).encoded().clone()]);
}

#[test]
fn a_lost_acknowledgement_then_a_seal_stores_the_event_once() {
    let mut story = Story::new(&[]);
    let [first] = story.send(&[(0, 1)]);
    let [second] = story.send(&[(0, 2)]);
    story.deliver_but_lose_the_reply(&first);
    story.store.epochs.scale(&[4]);
    story.deliver(&second);
    assert_eq!(story.end(), (vec![1, 2], vec![Ok(()); 2]));
}

#[test]
fn a_lost_acknowledgement_then_a_restart_and_a_scale_stores_the_event_once() {
    let mut story = Story::of(TILL, &[]);
    let [first] = story.send(&[(0, 1), (7, 2)]);
    story.deliver_but_lose_the_reply(&first);
    story.store.epochs.scale(&[4]);
    story.life = Life::new(story.life.id, &story.store, story.origin);
    let [new] = story.send(&[(0, 1), (7, 2), (7, 3)]);
    story.deliver(&new);
    assert_eq!(story.end(), (vec![1, 2, 3], vec![Ok(()); 3]));
}

#[test]
fn what_another_life_stores_after_this_one_was_opened_is_counted_as_skipped() {
    let mut story = Story::of(TILL, &[]);
    let mut other = Life::new(story.life.id, &story.store, story.origin);
    (1..=3).for_each(|number| other.write(story.now, event(0, number)));
    other.settle(&mut story.now, &mut story.store);
    let [first] = story.send(&[(0, 1)]);
    let [_unanswered] = story.send(&[(0, 2), (0, 3), (0, 4)]);
    story.deliver(&first);
    assert_eq!(story.life.counts(), (0, 3));
    let [fifth] = story.send(&[(0, 5)]);
    story.deliver(&fifth);
    story.life.settle(&mut story.now, &mut story.store);
    assert_eq!((other.counts(), story.life.counts()), ((3, 0), (2, 3)));
}

#[test]
fn an_event_of_a_term_that_is_over_is_left_uncounted_only_if_its_answer_was_lost_and_its_counter_dropped() {
    for (rivals, stored) in [(COUNTERS_PER_NAME - 1, 1), (COUNTERS_PER_NAME, 0)] {
        let mut story = Story::of(TILL, &[4]);
        let [unheard] = story.send(&[(0, 1)]);
        let [fenced] = story.send(&[(0, 2)]);
        story.store.append(&unheard);
        for number in 2..2 + rivals {
            let mut rival = Life::new(TILL, &story.store, story.origin);
            rival.write(story.now, event(0, number));
            rival.settle(&mut story.now, &mut story.store);
        }
        story.deliver(&fenced);
        story.life.settle(&mut story.now, &mut story.store);
        assert_eq!(story.life.counts(), (stored, 1));
    }
}

#[test]
fn a_number_that_a_crash_left_unsaved_is_stored_under_a_key_whose_mark_has_passed_it() {
    let mut story = Story::of(TILL, &[4]);
    let [_lost, second] = story.send(&[(0, 1), (7, 2)]);
    story.deliver(&second);
    story.life = Life::new(TILL, &story.store, story.origin);
    let [first] = story.send(&[(7, 1), (0, 2)]);
    story.deliver(&first);
    assert_eq!((story.life.counts(), story.store.events().count()), ((1, 1), 2));
}

#[test]
fn an_append_that_overtakes_another_is_sent_again_behind_it() {
    let mut story = Story::new(&[]);
    let [slow] = story.send(&[(0, 1)]);
    let [fast] = story.send(&[(0, 2)]);
    story.deliver(&fast);
    let [both] = story.send(&[]);
    story.deliver(&both);
    story.deliver(&slow);
    assert_eq!(story.end(), (vec![1, 2], vec![Ok(()); 2]));
}

#[test]
fn a_stale_event_that_cannot_have_been_stored_is_stamped_again() {
    let mut story = Story::new(&[]);
    let [first] = story.send(&[(0, 1)]);
    story.deliver(&first);
    story.life.write(story.now, event(0, 2));
    story.life.writers.flush(story.life.id, story.now);
    let late = story.life.writers.take(story.now).remove(0);
    story.store.expire_marks();
    assert_eq!(story.store.append(&late), Outcome::Stale);
    story.answer(&late, Outcome::Stale);
    assert_eq!(story.end(), (vec![1, 2], vec![Ok(()); 2]));
}

#[test]
fn a_stale_event_that_may_have_been_stored_stops_its_writer() {
    let mut story = Story::new(&[]);
    let [first] = story.send(&[(0, 1)]);
    story.deliver_but_lose_the_reply(&first);
    story.store.expire_marks();
    story.life.write(story.now, event(0, 2));
    assert_eq!(story.end(), (vec![1], vec![Err(ErrorKind::Unknown), Err(ErrorKind::NotApplied)]));
}

#[test]
fn a_sealed_segment_that_has_forgotten_a_mark_does_not_clear_an_older_event() {
    let mut story = Story::new(&[]);
    let [old] = story.send(&[(0, 1)]);
    story.store.append(&old);
    story.store.expire_marks();
    story.store.epochs.scale(&[4]);
    let [fresh] = story.send(&[(0, 2)]);
    story.deliver(&fresh);
    story.answer(&old, lost());
    assert_eq!(story.end(), (vec![1], vec![Err(ErrorKind::Unknown), Err(ErrorKind::NotApplied)]));
}

#[test]
fn a_mark_that_comes_from_another_segment_does_not_clear_an_older_event() {
    let mut story = Story::new(&[2, 4, 6]);
    let [first] = story.send(&[(0, 1)]);
    story.deliver(&first);
    let [old] = story.send(&[(0, 2)]);
    story.store.append(&old);
    story.store.expire_marks();
    let [beside] = story.send(&[(7, 3)]);
    assert_eq!(beside.ticket.append.container, old.ticket.append.container);
    story.deliver(&beside);
    story.store.epochs.scale(&[1, 2, 4, 6]);
    let [fresh] = story.send(&[(0, 4)]);
    story.deliver(&fresh);
    story.answer(&old, lost());
    assert_eq!(story.end().0, [1, 2, 3]);
}

#[test]
fn a_named_writer_vouches_only_for_events_that_it_was_given() {
    let mut story = Story::of(TILL, &[]);
    let vouched = [7, 9].map(|number| {
        let [outgoing] = story.send(&[(0, number)]);
        story.deliver(&outgoing);
        sequenced(&outgoing).acknowledged.0
    });
    assert_eq!(vouched, [0, 7]);
}

#[test]
fn a_refusal_is_reported_as_one_only_for_events_that_cannot_have_been_stored() {
    let refusal = || Outcome::Failed(Error::NotFound("the stream".into()));
    for (outcome, kind) in [(lost(), ErrorKind::Unknown), (refusal(), ErrorKind::Refused)] {
        let mut story = Story::new(&[4]);
        let [refused, other] = story.send(&[(0, 1), (7, 2)]);
        story.answer(&refused, refusal());
        assert!(story.life.failure.cause.get().is_some());
        story.answer(&other, outcome);
        assert_eq!(story.end().1, [Err(ErrorKind::Refused), Err(kind)]);
    }
}

#[test]
fn an_append_that_is_never_answered_beside_a_refusal_ends_as_unknown() {
    let mut story = Story::new(&[4]);
    let [refused, _unanswered] = story.send(&[(0, 1), (7, 2)]);
    story.answer(&refused, Outcome::Failed(Error::NotFound("the stream".into())));
    story.life.writers.give_up(story.now + LINGER, &Error::Unavailable("the deadline".into()));
    assert_eq!(story.end().1, [Err(ErrorKind::Refused), Err(ErrorKind::Unknown)]);
}

#[test]
fn a_failing_container_gets_only_probes_and_the_backlog_goes_when_one_is_answered() {
    let mut story = Story::new(&[]);
    let [first] = story.send(&[(0, 1), (0, 2)]);
    story.answer(&first, lost());
    let [failed] = story.send(&[(0, 3)]);
    story.answer(&failed, lost());
    let [answered] = story.send(&[(0, 4)]);
    assert_eq!((failed.body.len(), answered.body.len()), (1, 1));
    story.deliver(&answered);
    assert_eq!(story.life.writers.take(story.now)[0].body.len(), 3);
}

#[test]
fn the_backlog_does_not_wait_for_a_probe_that_is_stuck_once_the_routes_have_changed() {
    let mut story = Story::new(&[]);
    let [first] = story.send(&[(0, 1), (0, 2)]);
    story.answer(&first, lost());
    let [stuck] = story.send(&[(0, 3)]);
    assert_eq!(stuck.body.len(), 1);
    story.life.writers.probing().resume(
        stuck.ticket.append.container,
        crate::transport::Resume::Moved,
        story.now,
    );
    let [backlog] = story.send(&[(0, 4)]);
    story.deliver(&backlog);
    story.answer(&stuck, lost());
    assert_eq!(story.end(), (vec![1, 2, 3, 4], vec![Ok(()); 4]));
}

#[test]
fn unanswered_probes_are_bounded() {
    let mut story = Story::new(&[]);
    let [first] = story.send(&[(0, 1)]);
    story.answer(&first, lost());
    let probes = (1..1000).flat_map(|turn| story.life.writers.take(story.now + SECOND * turn));
    assert_eq!(probes.count(), 1);
}

#[test]
fn writers_linger_together_only_in_a_torrent_and_leave_no_timer_when_done() {
    for (per_linger, lingers) in [(3, false), (20, true)] {
        let Story { mut now, mut store, life: Life { mut writers, .. }, .. } = Story::new(&[]);
        let mut batches = Vec::new();
        for id in 0..=255 {
            now += LINGER / per_linger;
            let (pending, _) = Pending::new(Sequence(0), Sequence(1), event(0, 1), now, None);
            writers.push(WriterId::Anonymous([id; 16]), &Default::default(), pending);
            assert!(writers.due().is_some_and(|due| due <= now + LINGER), "a timer is set for the event");
            let outgoing_appends = writers.take(if id == 255 { now + LINGER } else { now });
            batches.extend((!outgoing_appends.is_empty()).then_some(outgoing_appends.len() as u32));
            outgoing_appends
                .iter()
                .for_each(|outgoing| writers.answer(now, outgoing.ticket, store.append(outgoing)));
        }
        assert_eq!(batches[0], 1, "a quiet client does not wait");
        assert_eq!(batches.iter().max(), Some(&if lingers { per_linger + 1 } else { 1 }));
        assert_eq!((store.events().count(), writers.is_idle(), writers.due()), (256, true, None));
    }
}

#[test]
fn a_large_batch_goes_at_once_as_a_chain_of_appends() {
    let Story { now, mut life, .. } = Story::new(&[]);
    (1..=3).for_each(|number| life.write(now, padded_event(0, number, MAX_APPEND_BYTES * 2 / 5)));
    let link = |append: Sequenced| (append.previous.0, append.first.0, append.last.0);
    assert_eq!(
        Vec::from_iter(life.writers.take(now).iter().map(sequenced).map(link)),
        [(0, 1, 2), (2, 3, 3)]
    );
}

#[test]
fn acknowledgements_are_left_as_an_errand_but_come_before_the_end_of_a_flush() {
    let mut story = Story::new(&[]);
    let [first, second, third] = [1, 2, 3].map(|number| story.send::<1>(&[(0, number)]));
    let mut flushed = story.life.writers.flush(story.life.id, story.now).unwrap();
    let acknowledged = |story: &Story| story.life.written.iter().filter(|(_, ack)| !ack.is_empty()).count();
    story.deliver(&first[0]);
    assert_eq!(acknowledged(&story), 0);
    story.life.writers.take_errand().unwrap()();
    assert_eq!(acknowledged(&story), 1);

    story.deliver(&second[0]);
    assert_eq!(flushed.try_recv(), Err(TryRecvError::Empty));
    story.deliver(&third[0]);
    assert_eq!((acknowledged(&story), flushed.try_recv()), (3, Err(TryRecvError::Closed)));
}
