//! Writers against a network that loses, delays and reorders, while the stream scales.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anabranch_model::{Error, ErrorKind, Event, OpeningId, WriterId};
use anabranch_wire::calls::events::{COUNTERS_PER_NAME, Outcome};
use fastrand::Rng;

use super::{Life, Store, TILL, lost, named};
use crate::append::{Appender, InFlightAppend, OutgoingAppend};
use crate::testing::{KEYS, by_key, event, some_instant, take_any};

const SEEDS: u64 = 4000;
const STEPS: u32 = 300;

struct Run {
    rng: Rng,
    origin: Instant,
    now: Instant,
    store: Store,
    outbox: Vec<Event>,
    lives: Vec<Life>,
    /// With the life that awaits the answer, unless it has given up on it.
    requests: Vec<(Option<usize>, OutgoingAppend)>,
    replies: Vec<(usize, InFlightAppend, Outcome)>,
}

impl Run {
    fn new(seed: u64, id: WriterId) -> Self {
        let (mut rng, now, store) = (Rng::with_seed(seed), some_instant(), Store::new(&[4]));
        let outbox = (1..=40).map(|number| event(rng.u64(..KEYS), 2 * number + rng.u64(..2))).collect();
        let lives = vec![Life::new(id, &store, now)];
        Self { rng, origin: now, now, store, outbox, lives, requests: Vec::new(), replies: Vec::new() }
    }

    fn step(&mut self) {
        self.now += Duration::from_millis(self.rng.u64(..10));
        let index = self.rng.usize(..self.lives.len());
        let life = &mut self.lives[index];
        match self.rng.u8(..100) {
            0..20 if life.failure.cause.get().is_none() => {
                self.outbox.get(life.written.len()).inspect(|&event| life.write(self.now, event.clone()));
            }
            20..40 => {
                life.take_over(self.now, &mut self.store);
                self.requests.extend(life.writers.take(self.now).into_iter().map(|it| (Some(index), it)))
            }
            40..65 => self.deliver_request(),
            65..90 => self.deliver_reply(),
            90..93 => self.store.epochs.scale_at_random(&mut self.rng),
            93.. => {
                let Some(epoch) = life.writers.outdated() else { return };
                let later = self.rng.usize(epoch.0 as usize + 1..self.store.epochs.maps.len());
                life.writers.adopt(self.now, self.store.layout(later, named(life.id)));
            }
            _ => {}
        }
    }

    fn deliver_request(&mut self) {
        let Some((waiting, outgoing)) = take_any(&mut self.rng, &mut self.requests) else { return };
        let ticket = outgoing.ticket;
        let outcome = match self.rng.u8(..12) {
            0 => Outcome::Failed(Error::NotOwner(ticket.append.container)),
            1 => lost(),
            2 => {
                self.requests.push((None, outgoing));
                lost()
            }
            3 => {
                self.store.append(&outgoing);
                lost()
            }
            _ => self.store.append(&outgoing),
        };
        self.replies.extend(waiting.map(|life| (life, ticket, outcome)));
    }

    fn deliver_reply(&mut self) {
        if let Some((life, ticket, outcome)) = take_any(&mut self.rng, &mut self.replies) {
            self.lives[life].writers.answer(self.now, ticket, outcome);
        }
    }

    fn settle(&mut self) {
        while !self.requests.is_empty() || !self.replies.is_empty() {
            self.deliver_request();
            self.deliver_reply();
        }
        self.lives.iter_mut().for_each(|life| life.settle(&mut self.now, &mut self.store));
    }

    /// Checks what was stored against what each life was told, and gives every fate.
    fn finish(mut self) -> Vec<Result<(), ErrorKind>> {
        self.settle();
        let (stored, meant) = (by_key(self.store.events()), by_key(&self.outbox));
        for (key, numbers) in &stored {
            assert!(meant[key].starts_with(numbers), "{numbers:?} were stored of {:?}", meant[key]);
        }
        let check = |(event, fate): (Event, _)| {
            let is_stored = stored.get(&event.key_hash()).is_some_and(|it| it.contains(&event.time().0));
            match fate {
                Ok(()) => assert!(is_stored, "an acknowledged event is missing"),
                Err(ErrorKind::Unknown) => {}
                Err(_) => assert!(!is_stored, "an event was stored, though its writer was told otherwise"),
            }
            fate
        };
        self.lives.into_iter().flat_map(Life::fates).map(check).collect()
    }
}

/// Does `meddle` between steps, and gives the fates from all seeds.
fn fates(id: WriterId, meddle: impl Fn(&mut Run)) -> Vec<Result<(), ErrorKind>> {
    let run = |seed| {
        println!("seed {seed}");
        let mut run = Run::new(seed, id);
        for _ in 0..STEPS {
            run.step();
            meddle(&mut run);
        }
        run.finish()
    };
    (0..SEEDS).flat_map(run).collect()
}

#[test]
fn every_event_is_stored_once_and_in_order_whatever_the_network_and_the_scales_do() {
    let fates = fates(WriterId::Anonymous([1; 16]), |_| ());
    assert!(fates.len() > 100_000 && fates.iter().all(Result::is_ok));
}

#[test]
fn a_named_writer_may_replay_its_outbox_while_its_earlier_lives_still_write() {
    let id = TILL;
    let fates = fates(id, |run| {
        if run.rng.u8(..100) == 0 {
            run.lives.push(Life::new(id, &run.store, run.origin));
        }
    });
    assert!(fates.len() > 100_000 && fates.iter().all(Result::is_ok));
}

#[test]
fn a_named_writer_counts_exactly_what_it_stored_and_skipped_whatever_answers_are_lost() {
    let (id, mut mixed) = (TILL, 0);
    for seed in 0..SEEDS {
        let mut run = Run::new(seed, id);
        (0..STEPS / 2).for_each(|_| run.step());
        // The first life dies, and what it had in flight is lost.
        (run.requests, run.replies) = (Vec::new(), Vec::new());
        let before = run.store.events().count() as u64;
        run.lives = vec![Life::new(id, &run.store, run.origin)];
        (0..STEPS).for_each(|_| run.step());
        run.settle();
        let stored = run.store.events().count() as u64 - before;
        let skipped = run.lives[0].written.len() as u64 - stored;
        assert_eq!(run.lives[0].counts(), (stored, skipped), "seed {seed}");
        mixed += u64::from(stored > 0 && skipped > 0);
    }
    assert!(mixed > SEEDS / 2);
}

#[test]
fn lives_that_write_at_once_count_exactly_unless_they_are_too_many_and_never_count_too_much() {
    assert!(count_with_lives_at_once(true) > 0, "no counter was ever missed");
}

#[test]
fn lives_that_take_turns_count_exactly_unless_they_are_too_many_and_never_count_too_much() {
    count_with_lives_at_once(false);
}

/// Gives how many events were left uncounted.
fn count_with_lives_at_once(shares_marks: bool) -> u64 {
    let mut left_uncounted = 0;
    for seed in 0..SEEDS / 8 {
        let (mut run, lives) = (Run::new(seed, TILL), [2, 3, COUNTERS_PER_NAME, 14][seed as usize % 4]);
        run.store = Store::new(&[4]);
        run.store.shares_marks = shares_marks;
        run.lives = (0..lives).map(|_| Life::new(TILL, &run.store, run.origin)).collect();
        run.outbox.clear();
        let require_true_counts = |run: &Run, is_settled: bool| {
            let uncounted = (0..).zip(&run.lives).map(|(opening, life)| {
                let own = run.store.stored_by.get(&OpeningId(opening)).copied().unwrap_or(0);
                let (others, (stored, skipped)) = (life.written.len() as u64 - own, life.counts());
                assert!(stored <= own && skipped <= others, "seed {seed}");
                own + others - stored - skipped
            });
            let uncounted: u64 = uncounted.sum();
            assert!(uncounted == 0 || !is_settled || lives > COUNTERS_PER_NAME, "seed {seed}");
            uncounted
        };
        // They keep abreast, so that any of them may be the one to store an event.
        for event in (1..=100).map(|number| event(number % KEYS, number)) {
            run.lives.iter_mut().for_each(|life| life.write(run.now, event.clone()));
            run.step();
            for (index, life) in run.lives.iter_mut().enumerate() {
                life.follow(run.now, &run.store);
                life.take_over(run.now, &mut run.store);
                run.requests.extend(life.writers.take(run.now).into_iter().map(|it| (Some(index), it)));
            }
            run.now += Duration::from_millis(20);
            for _ in 0..2 * lives {
                run.deliver_request();
                run.deliver_reply();
            }
            require_true_counts(&run, false);
        }
        run.settle();
        left_uncounted += require_true_counts(&run, true);
    }
    left_uncounted
}

#[test]
fn lives_that_give_each_number_any_key_store_it_once_and_acknowledge_only_what_is_stored() {
    for seed in 0..SEEDS {
        let mut run = Run::new(seed, TILL);
        for _ in 0..3 * STEPS {
            run.step();
            if run.rng.u8(..100) == 0 {
                run.lives.push(Life::new(TILL, &run.store, run.origin));
            }
            let rekeyed = run.rng.usize(..run.outbox.len());
            run.outbox[rekeyed] = event(run.rng.u64(..KEYS), run.outbox[rekeyed].time().0);
        }
        run.settle();
        let mut stored = Vec::from_iter(run.store.events().map(|event| event.time()));
        stored.sort();
        let written = run.lives.iter().map(|life| life.written.len()).max().unwrap();
        assert_eq!(stored, Vec::from_iter(run.outbox[..written].iter().map(Event::time)), "seed {seed}");
        for (opening, life) in (0..).zip(&run.lives) {
            let own = run.store.stored_by.get(&OpeningId(opening)).copied().unwrap_or(0);
            let is_exact = life.counts() == (own, life.written.len() as u64 - own);
            assert!(is_exact || run.lives.len() as u64 > COUNTERS_PER_NAME, "seed {seed}");
        }
        assert!(run.lives.into_iter().flat_map(Life::fates).all(|(_, fate)| fate.is_ok()), "seed {seed}");
    }
}

#[test]
fn lives_that_race_with_old_irregular_numbers_store_each_once() {
    for seed in 0..SEEDS / 8 {
        let mut run = Run::new(seed, TILL);
        run.lives.extend([(); 2].map(|()| Life::new(TILL, &run.store, run.origin)));
        // Each life has some of the numbers, and they go at very different speeds.
        let (mut steps, mut meant) = ([0; 3], BTreeSet::new());
        run.outbox.clear();
        for _ in 0..10 * STEPS {
            run.step();
            let index = [0, 0, 0, 1, 1, 2][run.rng.usize(..6)];
            if run.rng.u8(..3) == 0 {
                steps[index] += run.rng.u64(1..3);
                let number = steps[index] * steps[index];
                run.lives[index].write(run.now, event(run.rng.u64(..KEYS), number));
                meant.insert(number);
            }
        }
        run.settle();
        let mut stored = Vec::from_iter(run.store.events().map(|event| event.time().0));
        stored.sort();
        assert_eq!(stored, Vec::from_iter(meant), "seed {seed}");
    }
}

#[test]
fn when_marks_expire_nothing_is_doubled_and_every_error_is_true() {
    let fates = fates(WriterId::Anonymous([1; 16]), |run| {
        if run.rng.u8(..30) == 0 {
            run.store.expire_marks();
        }
    });
    for fate in [Ok(()), Err(ErrorKind::Unknown), Err(ErrorKind::NotApplied)] {
        assert!(fates.contains(&fate), "no event ended as {fate:?}");
    }
}

#[test]
fn a_writer_that_gives_up_leaves_no_gap_and_every_error_is_true() {
    let fates = fates(WriterId::Anonymous([1; 16]), |run| {
        let cutoff = run.now - Duration::from_millis(400);
        run.lives[0].writers.give_up(cutoff, &Error::Unavailable("too late".into()));
    });
    for fate in [Ok(()), Err(ErrorKind::Unknown), Err(ErrorKind::NotApplied)] {
        assert!(fates.contains(&fate), "no event ended as {fate:?}");
    }
}
