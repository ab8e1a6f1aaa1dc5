use std::collections::BTreeSet;

use fastrand::Rng;

use super::*;

fn rising(rng: &mut Rng, from: u64, count: usize) -> Vec<Sequence> {
    let gaps: &[u64] = [&[1][..], &[10], &[1, 1, 1, 5], &[2, 3, 4, 6], &[7, 300, 70_000]][rng.usize(..5)];
    let next = |number: &u64| number.checked_add(gaps[rng.usize(..gaps.len())]);
    std::iter::successors(Some(from), next).take(count).map(Sequence).collect()
}

#[test]
fn gaps_give_back_exactly_the_numbers_that_they_describe() {
    for seed in 0..5000 {
        let mut rng = Rng::with_seed(seed);
        let (from, count) = ([1, 500, u64::MAX - 200][rng.usize(..3)], rng.usize(1..80));
        let numbers = rising(&mut rng, from, count);
        let (gaps, count) = Gaps::of(numbers.iter().copied());
        assert!(count >= numbers.len().min(11));
        let series = Gaps::from(Vec::from(gaps)).numbers(numbers[0], numbers[count - 1]);
        assert_eq!(Vec::from_iter(series.into_iter().flat_map(Series::numbers)), numbers[..count]);
    }
    assert_eq!(Gaps::of((1..=9000).map(|tens| Sequence(10 * tens))).1, 9000);
}

#[test]
fn false_gaps_give_no_number_outside_their_append() {
    let mut rng = Rng::with_seed(0);
    for _ in 0..5000 {
        let bytes = Vec::from_iter((0..rng.usize(..40)).map(|_| [0, 1, 9, 255][rng.usize(..4)]));
        let (first, last) = (Sequence(5), Sequence([5, 50, u64::MAX][rng.usize(..3)]));
        let is_within = |it: &Series| it.is_sound() && first <= it.first && it.last() <= last;
        assert!(Gaps::from(bytes).numbers(first, last).iter().all(is_within));
    }
}

#[test]
fn no_number_is_made_up_and_none_is_left_out_without_saying_so() {
    for seed in 0..2000 {
        let (mut rng, mut used, mut truth) = (Rng::with_seed(seed), UsedNumbers::default(), BTreeSet::new());
        let mut evicted = Vec::new();
        for round in 0..150 {
            let (first, steps) = (Sequence(rng.u64(1..20 + 8 * round)), [0, 0, 1, 2, 9][rng.usize(..5)]);
            let series = Series { first, step: rng.u64(1..7), steps };
            truth.extend(series.numbers());
            match rng.u8(..8) {
                0 => evicted.extend(used.acknowledge(series.last(), Some(series))),
                _ => used.add(series),
            }
        }
        let known = BTreeSet::from_iter(used.series().flat_map(Series::numbers));
        assert!(known.is_subset(&truth), "seed {seed}");
        assert!(truth.difference(&known).all(|number| *number <= used.evicted_through()), "seed {seed}");
        let evicted = BTreeSet::from_iter(evicted.into_iter().flat_map(Series::numbers));
        assert_eq!(&known | &evicted, truth, "seed {seed}");
        assert!(used.evicted_through() <= used.acknowledged() && used.history.len() <= HISTORY_SERIES);
    }
}

#[test]
fn openings_that_take_turns_make_no_number_up_and_leave_no_more_than_was_foreseen() {
    for seed in 0..500 {
        let (mut rng, mut used, mut truth) = (Rng::with_seed(seed), UsedNumbers::default(), BTreeSet::new());
        let mut evicted = Vec::new();
        for round in 0..300 {
            let (first, steps) = (Sequence(rng.u64(1..20 + 8 * round)), [0, 0, 1, 2, 9][rng.usize(..5)]);
            let (series, opening) =
                (Series { first, step: rng.u64(1..7), steps }, OpeningId(rng.u64(..1 + seed % 12)));
            truth.extend(series.numbers());
            let mut foreseen = used.recent_after(opening, series.last());
            used.turn_to(opening);
            if rng.u8(..30) == 0 {
                foreseen = used.recent_above(series.last());
                used.take_all_back();
            }
            if rng.u8(..4) == 0 {
                evicted.extend(used.acknowledge(series.last(), Some(series)));
                assert!(used.recent_above(Sequence(0)) <= foreseen, "seed {seed}");
            } else {
                used.add(series);
            }
        }
        let known = BTreeSet::from_iter(used.series().flat_map(Series::numbers));
        assert!(known.is_subset(&truth), "seed {seed}");
        assert!(truth.difference(&known).all(|number| *number <= used.evicted_through()), "seed {seed}");
        let evicted = BTreeSet::from_iter(evicted.into_iter().flat_map(Series::numbers));
        assert_eq!(&known | &evicted, truth, "seed {seed}");
    }
}

#[test]
fn a_scattered_part_of_numbers_at_equal_intervals_comes_to_one_series() {
    for step in [1, 10] {
        let (mut rng, mut used) = (Rng::with_seed(step), UsedNumbers::default());
        for steps in 0..10_000 {
            let all = Series { first: Sequence(step), step, steps };
            if rng.u8(..8) == 0 {
                used.add(Series::one(all.last()));
            }
            if steps % 1000 == 999 {
                assert_eq!(used.acknowledge(all.last(), Some(all)), []);
                assert_eq!((Vec::from_iter(used.series()), used.evicted_through()), (vec![all], Sequence(0)));
            }
        }
    }
}
