//! No step may cost the product of two things that a client can make large.

use std::cell::Cell;

use super::accounts::in_pieces;
use super::retention::{retaining, round};
use super::*;
use crate::state::merge_cheapest;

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
