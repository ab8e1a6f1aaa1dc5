//! No step may cost the product of two things that a client can make large.

use std::cell::Cell;

use super::accounts::in_pieces;
use super::retention::{retaining, round};
use super::*;
use crate::state::{SegmentMemory, merge_cheapest};

thread_local! {
    static SEGMENT_VISITS: Cell<usize> = const { Cell::new(0) };
}

pub fn note_segment_visit() {
    SEGMENT_VISITS.set(SEGMENT_VISITS.get() + 1);
}

/// How many segments `work` looks up after a stream has been scaled so many times, and retention has had its say.
fn visits_after(scales: usize, retention: Retention, work: impl Fn(&mut Story, StreamId)) -> usize {
    let (mut story, stream) = retaining(retention);
    story.skips_takeovers = true;
    (0..scales).for_each(|scale| drop(story.scale(stream, [8, 1][scale % 2])));
    (0..4).for_each(|_| drop(round(&mut story, stream)));
    let before = SEGMENT_VISITS.get();
    work(&mut story, stream);
    SEGMENT_VISITS.get() - before
}

fn require_cost_free_of_history(work: impl Fn(&mut Story, StreamId)) {
    for retention in [Retention::default(), Retention { age: Some(Duration::from_secs(1)), bytes: None }] {
        let [short, long] = [2, 200].map(|scales| visits_after(scales, retention, &work));
        assert_eq!(short, long, "the visits after 2 scales and after 200, with {retention:?}");
    }
}

#[test]
fn making_a_group_costs_no_more_after_a_long_history() {
    require_cost_free_of_history(|story, stream| drop(story.member(stream, "ann")));
}

#[test]
fn retention_costs_no_more_after_a_long_history() {
    require_cost_free_of_history(|story, stream| {
        story.scale(stream, 4);
        (0..4).for_each(|_| drop(round(story, stream)));
    });
}

/// As when a stream that has kept every event for years is given a retention.
#[test]
fn a_long_history_is_forgotten_in_steps() {
    let (mut story, id) = retaining(Retention { age: Some(Duration::from_secs(1)), bytes: None });
    story.skips_takeovers = true;
    (0..40).for_each(|scale| drop(story.scale(id, [4096, 1][scale % 2])));
    (0..4).for_each(|_| drop(round(&mut story, id)));
    let memory = SegmentMemory { usual: Duration::ZERO, least: Duration::ZERO };
    while let Some(record) =
        story.state.admit_forget(story.stream(id), story.state.clock.uptime, memory, &story.bounds())
    {
        let before = story.stream(id).segments.len();
        story.apply(record);
        let forgotten = before - story.stream(id).segments.len();
        assert!(forgotten < 25_000, "one record forgot {forgotten} segments");
        story.obey_all();
    }
    assert!(story.stream(id).segments.len() < 5);
}

/// The status page lists every stream once a second.
#[test]
fn measuring_a_stream_costs_no_more_after_a_long_history() {
    require_cost_free_of_history(|story, stream| {
        story.state.streams.kept_bytes(story.stream(stream), |_| Offset(0));
    });
}

#[test]
fn head_and_size_agree_with_going_through_the_whole_history() {
    for mut rng in (0..100).map(fastrand::Rng::with_seed) {
        let age = Some(Duration::from_secs(rng.u64(1..30)));
        let (mut story, id) = retaining(Retention { age, bytes: None });
        for _ in 0..40 {
            let before = story.segments(id).len() as u32;
            match rng.u32(1..12) {
                count @ ..6 if count != before => drop(story.scale(id, count)),
                _ => drop(round(&mut story, id)),
            }
            let (streams, stream) = (&story.state.streams, story.stream(id));
            let head = streams.head(stream);
            streams.require_position(id, &head).unwrap();
            assert_eq!(head.places.iter().map(|it| it.range.width()).sum::<u64>(), KeyRange::ALL.width());
            let unmeasured = Offset(1 << 20);
            let kept =
                streams.history(stream).map(|it| it.final_length().unwrap_or(unmeasured).0 - it.start.0);
            assert_eq!(streams.kept_bytes(stream, |_| unmeasured), kept.sum::<u64>());
        }
        (0..9).for_each(|_| drop(round(&mut story, id)));
        let mut lives = story.state.streams.history(story.stream(id));
        assert!(lives.all(|life| life.final_length().is_none_or(|length| life.start == length)));
    }
}

#[test]
fn merging_agrees_with_trying_every_pair_each_time() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..500 {
        let costed = KeyRange::ALL.divide(rng.u32(1..40)).map(|range| (range, f64::from(rng.u8(..4))));
        let mut ranges = Vec::from_iter(costed);
        let (count, max_cost) = (rng.usize(1..40), f64::from(rng.u8(..20)));
        let merged = merge_cheapest(ranges.clone(), count, max_cost);
        while ranges.len() > count {
            let pairs = ranges.windows(2).map(|pair| pair[0].1 + pair[1].1).enumerate();
            let (at, cost) = pairs.min_by(|a, b| a.1.total_cmp(&b.1)).unwrap();
            if cost > max_cost {
                break;
            }
            let (next, _) = ranges.remove(at + 1);
            ranges[at] = (ranges[at].0.join(next).unwrap(), cost);
        }
        assert_eq!(merged, Vec::from_iter(ranges.into_iter().map(|it| it.0)));
    }
}

#[test]
fn listing_many_groups_visits_a_long_history_once() {
    let mut story = Story { skips_takeovers: true, ..Story::default() };
    let stream = story.create("payments", 1);
    for group in 0..100 {
        let group = format!("group-{group}").parse().unwrap();
        let request = JoinGroup { group, ..story.join_request(stream, "ann") };
        story.send_join(&request).unwrap();
    }
    (0..100).for_each(|scale| drop(story.scale(stream, [3, 1][scale % 2])));
    let (lookups, history) = (Cell::new(0), story.stream(stream).segments.len());
    let length = |_| {
        lookups.set(lookups.get() + 1);
        Offset(10)
    };
    let groups = story.state.describe_groups(|_| true, length);
    assert!(groups.len() == 100 && groups.iter().all(|group| group.lag_bytes == 10 * history as u64));
    assert!(lookups.get() <= history + groups.len(), "{lookups:?}");
}

#[test]
fn many_places_are_not_each_followed_through_a_long_history_unless_they_must_be() {
    let mut story = Story { skips_takeovers: true, ..Story::default() };
    let stream = story.create("payments", 1);
    let (first, head) = (story.segments(stream)[0], story.state.streams.head(story.stream(stream)));
    story.append(first.id, 5000);
    // Every other place is at the end of the first segment.
    let mut start = in_pieces(&head, 4000);
    start.places.iter_mut().step_by(2).for_each(|place| place.offset = Offset(5000));
    let request = JoinGroup { start: Some(start.clone()), ..story.join_request(stream, "ann") };
    let member = story.send_join(&request).unwrap();
    story.share_out();
    (0..400).for_each(|scale| drop(story.scale(stream, [2, 1][scale % 2])));
    let commit = |story: &mut Story, from: &Position| {
        let (writer, member) = (story.begin(), member.clone());
        story.commit(writer, &[], &[Advance { member, from: from.clone(), to: from.clone() }])
    };
    assert_eq!(commit(&mut story, &start), Ok(CommitNumber(1)));

    let (segment, mut same) = (story.segments(stream)[0], start);
    same.places[0] = Place { segment, offset: Offset(0), ..same.places[0] };
    assert!(matches!(
        commit(&mut story, &same),
        Err(Error::Aborted { reason: AbortReason::TooManyPieces, .. })
    ));
}

#[test]
fn retention_waits_its_time_rather_than_compare_every_group_with_every_segment() {
    let rounds_until_truncation = |groups: usize| {
        let (mut story, stream) = retaining(Retention { age: Some(Duration::from_secs(5)), bytes: None });
        story.skips_takeovers = true;
        story.scale(stream, 1000);
        (0..2).for_each(|_| drop(round(&mut story, stream)));
        let segment = story.scale(stream, 1)[0];
        let places = vec![Place { range: KeyRange::ALL, segment, offset: Offset(1 << 40) }];
        for group in 0..groups {
            let (group, start) = (
                format!("group-{group}").parse().unwrap(),
                Position { cluster: None, stream, places: places.clone() },
            );
            let request = JoinGroup { group, start: Some(start), ..story.join_request(stream, "ann") };
            story.send_join(&request).unwrap();
        }
        (1..).find(|_| !round(&mut story, stream).is_empty())
    };
    assert_eq!([10, 500].map(rounds_until_truncation), [Some(1), Some(4)]);
}
