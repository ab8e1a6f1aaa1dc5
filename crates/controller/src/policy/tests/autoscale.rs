use std::time::Duration;

use anabranch_model::{Autoscale, KeyRange};

use crate::policy::{Autoscaler, Sample};

const GOAL: Autoscale = Autoscale { min_segments: 16, max_segments: 256, events_per_s: 180.0, react_s: 15 };
const SECOND: Duration = Duration::from_secs(1);
const HOT_KEY: u64 = 123_456_789;

/// Runs for some seconds, each with so many events spread evenly and so many for one key. Gives each one's segments.
fn run(goal: Autoscale, seconds: usize, load: impl Fn(usize) -> (f64, f64)) -> Vec<Vec<KeyRange>> {
    run_from(goal.min_segments, goal, seconds, load, |_| vec![HOT_KEY])
}

/// As [`run`], but each second has its own hot keys, which share that load.
fn run_from(
    segments: u32,
    goal: Autoscale,
    seconds: usize,
    load: impl Fn(usize) -> (f64, f64),
    hot_keys: impl Fn(usize) -> Vec<u64>,
) -> Vec<Vec<KeyRange>> {
    let (mut autoscaler, mut rng) = (Autoscaler::default(), fastrand::Rng::with_seed(1));
    let mut ranges: Vec<_> = KeyRange::ALL.divide(segments).collect();
    let second = |second| {
        let ((even, hot), keys) = (load(second), hot_keys(second));
        let sample = |&range: &KeyRange| {
            let here = keys.iter().filter(|key| (range.start()..range.end()).contains(key)).count();
            let hot = if here > 0 { hot / keys.len() as f64 } else { 0.0 };
            let all = hot * here as f64
                + even * range.width() as f64 / KeyRange::ALL.width() as f64 * (0.8 + 0.4 * rng.f64());
            Sample { range, events_per_s: all, hottest_key_share: hot / all.max(1.0) }
        };
        if let Some(next) = autoscaler.step(&ranges.iter().map(sample).collect::<Vec<_>>(), goal, SECOND) {
            ranges = next;
        }
        ranges.clone()
    };
    (0..seconds).map(second).collect()
}

fn steps(history: &[Vec<KeyRange>]) -> Vec<(usize, usize)> {
    let changed = (1..history.len()).filter(|&second| history[second] != history[second - 1]);
    changed.map(|second| (second, history[second].len())).collect()
}

/// The bounds that `testing/bench/workloads.md` sets, on what a second's sample leads to two seconds later.
#[track_caller]
fn assert_follows(goal: Autoscale, history: &[Vec<KeyRange>], load: impl Fn(usize) -> f64) {
    let want =
        |second| (load(second) / goal.events_per_s).clamp(goal.min_segments.into(), goal.max_segments.into());
    let react = goal.react_s as usize;
    for second in react..history.len() {
        let lowest = (second - react..=second).map(want).fold(f64::MAX, f64::min);
        let highest = (second.saturating_sub(2 * react)..=second).map(want).fold(0.0, f64::max);
        let count = history[second - 2].len() as f64;
        assert!(
            (lowest / 2.0..=highest * 4.0).contains(&count),
            "at {second} s with {goal:?}: {:?}",
            steps(history)
        );
    }
}

/// From 3,000 events a second to 45,000 and back.
fn evening(second: usize) -> f64 {
    let rise =
        (second as f64 - 20.0).clamp(0.0, 25.0) / 25.0 - (second as f64 - 70.0).clamp(0.0, 10.0) / 10.0;
    3000.0 + 42_000.0 * rise
}

#[test]
fn segments_follow_an_evening_up_and_down_in_a_few_steps() {
    let history = run(GOAL, 130, |second| (evening(second), 0.0));
    assert_follows(GOAL, &history, evening);
    println!("{:?}", steps(&history));
    assert!(steps(&history).len() <= 10 && history[105].len() <= 48);
}

#[test]
fn steps_up_and_down_are_followed_in_the_time_asked_for_from_any_start() {
    for react_s in 5..=30 {
        let goal = Autoscale { min_segments: 1, react_s, ..GOAL };
        let load = |second| [500.0, 40_000.0, 500.0, 9000.0][second / 70];
        for segments in [1, 256] {
            assert_follows(
                goal,
                &run_from(segments, goal, 280, |second| (load(second), 0.0), |_| Vec::new()),
                load,
            );
        }
    }
}

#[test]
fn steep_ramp_is_followed_in_a_short_time_whenever_it_begins() {
    let goal = Autoscale { min_segments: 1, react_s: 5, ..GOAL };
    for start in 8..14 {
        let load = |second: usize| 2000.0 + 2000.0 * second.saturating_sub(start).min(4) as f64;
        let parts = |second| (load(second) * 0.4, load(second) * 0.6);
        assert_follows(goal, &run_from(8, goal, 30, parts, |_| vec![HOT_KEY]), load);
    }
}

#[test]
fn hot_keys_that_move_on_leave_no_trail_of_splits() {
    for (count, drift_s) in [(1, 10), (3, 4), (10, 2), (10, 10), (50, 5)] {
        let goal = Autoscale { min_segments: 2, ..GOAL };
        let keys = |second: usize| {
            let mut rng = fastrand::Rng::with_seed((second / drift_s) as u64);
            (0..count).map(|_| rng.u64(..KeyRange::ALL.end())).collect()
        };
        let history = run_from(2, goal, 120, |_| (1000.0, 5000.0), keys);
        println!("{count} keys every {drift_s} s: {:?}", steps(&history));
        assert_follows(goal, &history, |_| 6000.0);
    }
}

#[test]
fn load_that_keeps_moving_counts_in_full() {
    let goal = Autoscale { min_segments: 2, react_s: 5, ..GOAL };
    let keys = |second: usize| {
        let mut rng = fastrand::Rng::with_seed(second as u64 / 2);
        (0..3).map(|_| rng.u64(..KeyRange::ALL.end())).collect()
    };
    let load = |second: usize| 2000.0 + 2000.0 * second.saturating_sub(8).min(4) as f64;
    let parts = |second| (load(second) * 0.2, load(second) * 0.8);
    assert_follows(goal, &run_from(8, goal, 60, parts, keys), load);
}

#[test]
fn sudden_rise_is_followed_within_seconds() {
    let history = run(GOAL, 60, |second| (if second < 30 { 3000.0 } else { 45_000.0 }, 0.0));
    println!("{:?}", steps(&history));
    assert!(history[31].len() >= 32 && history[37].len() >= 128);
}

#[test]
fn bursts_every_ten_seconds_give_or_take_do_not_make_it_flap() {
    for rate in (3..40).map(|thousands| f64::from(thousands) * 1000.0) {
        let bursts = |second| [0, 9, 20, 31, 40, 51].contains(&(second % 60));
        let history = run(GOAL, 300, |second| (if bursts(second) { 10.0 * rate } else { 0.0 }, 0.0));
        assert_eq!(steps(&history[120..]), [], "at {rate} events a second: {:?}", steps(&history));
    }
}

#[test]
fn single_hot_key_is_not_split_again_and_again() {
    let history = run(Autoscale { min_segments: 2, ..GOAL }, 200, |_| (200.0, 2000.0));
    let narrowest = history[199].iter().map(|range| range.width()).min();
    assert_eq!(steps(&history[30..]), []);
    assert!(narrowest >= Some(KeyRange::ALL.width() / 16), "{:?}", history[199]);
}

#[test]
fn idle_stream_comes_down_to_even_ranges_and_a_lowered_maximum_is_obeyed() {
    let history = run(GOAL, 80, |second| (if second < 30 { 45_000.0 } else { 0.0 }, 0.0));
    assert_eq!(history[79].len(), 16);
    assert!(history[79].iter().all(|range| range.width() <= KeyRange::ALL.width() / 6), "{:?}", history[79]);

    let busy: Vec<_> = KeyRange::ALL
        .divide(64)
        .map(|range| Sample { range, events_per_s: 1e4, hottest_key_share: 0.0 })
        .collect();
    let (mut autoscaler, goal) = (Autoscaler::default(), Autoscale { max_segments: 32, ..GOAL });
    assert_eq!(
        (0..5).find_map(|_| autoscaler.step(&busy, goal, SECOND)).map(|ranges| ranges.len()),
        Some(32)
    );
}

#[test]
fn scale_waits_for_a_commit_only_if_commits_are_rare_and_one_comes_in_time() {
    let waits = |commit_every: u64| {
        let mut autoscaler = Autoscaler::default();
        let waits_at = |second: &u64| {
            autoscaler
                .note_bytes(1000, if second.is_multiple_of(commit_every) { 1000 * commit_every } else { 0 });
            autoscaler.step(
                &[Sample { range: KeyRange::ALL, events_per_s: 0.0, hottest_key_share: 0.0 }],
                GOAL,
                SECOND,
            );
            autoscaler.awaits_commit()
        };
        Vec::from_iter((1..30).filter(waits_at))
    };
    assert_eq!([waits(1), waits(10), waits(60)], [vec![], Vec::from_iter(2..30), Vec::from_iter(2..15)]);
}

#[test]
fn the_longest_window_costs_no_more_than_a_short_one_and_is_followed() {
    let goal = Autoscale { min_segments: 64, max_segments: 64, react_s: Autoscale::MAX_REACT_S, ..GOAL };
    let idle =
        KeyRange::ALL.divide(64).map(|range| Sample { range, events_per_s: 0.0, hottest_key_share: 0.0 });
    let (mut autoscaler, idle) = (Autoscaler::default(), Vec::from_iter(idle));
    for _ in 0..1000 {
        assert_eq!(autoscaler.step(&idle, goal, SECOND), None);
        assert!(autoscaler.size() <= 33 * idle.len());
    }

    let goal = Autoscale { react_s: Autoscale::MAX_REACT_S, ..GOAL };
    let load = |second| [3000.0, 40_000.0, 3000.0][second / 1500];
    assert_follows(goal, &run(goal, 4500, |second| (load(second), 0.0)), load);
}
