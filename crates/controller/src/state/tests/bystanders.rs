//! What waits for one stream, or grows with it, leaves the others what they need.

use super::retention::{retaining, round};
use super::*;
use crate::SegmentMemory;

const SHORT: Retention = Retention { age: Some(Duration::from_secs(1)), bytes: None };
/// It obeys only when it is told to.
const STUCK: ContainerId = ContainerId(2);

/// A stream with a short retention, and one in a stuck container.
fn beside_a_stuck_stream() -> (Story, StreamId, StreamId) {
    let (mut story, healthy) = retaining(SHORT);
    let stuck = story.create("stuck", 1);
    story.apply(Record::PlanScale {
        stream: stuck,
        request_id: None,
        successors: vec![(KeyRange::ALL, STUCK)],
    });
    story.obey(STUCK);
    story.apply(Record::Scale(stuck));
    story.obey_all();
    (story, healthy, stuck)
}

/// Scales the stream, and has retention empty its old segments.
fn admit_forgetting(story: &mut Story, stream: StreamId) -> Option<Record> {
    [3, 1].into_iter().for_each(|count| drop(story.scale(stream, count)));
    (0..4).for_each(|_| drop(round(story, stream)));
    let memory = SegmentMemory { usual: Duration::ZERO, least: Duration::ZERO };
    story.state.admit_forget(story.stream(stream), story.state.clock.uptime, memory, &story.bounds())
}

#[test]
fn the_owners_cut_that_waits_for_another_stream_does_not_hold_up_retention() {
    let (mut story, healthy, stuck) = beside_a_stuck_stream();
    story.begin_cut(&[healthy, stuck]);
    story.obey_all();
    assert!(story.state.admit_retention_cut(story.stream(healthy), &story.bounds()).is_some());
}

#[test]
fn cuts_that_wait_for_one_stream_keep_no_one_from_cutting_the_others() {
    for (cuts_under_way, transaction_bytes) in [(8, 1 << 20), (4096, 20_000)] {
        let (mut story, healthy, stuck) = beside_a_stuck_stream();
        story.limits = Limits { cuts_under_way, transaction_bytes, ..story.limits };
        let other = story.create("other", 1);
        while let Ok(cut) = story.state.admit_cut(&[healthy, other, stuck], &story.bounds()) {
            story.apply(cut);
        }
        for streams in [&[healthy, other][..], &[healthy]] {
            story.begin_cut(streams);
            assert!(story.state.admit_cut(streams, &story.bounds()).is_err(), "it has one at a time");
        }
    }
}

#[test]
fn a_cut_that_waits_for_another_stream_keeps_no_segment_from_being_forgotten_and_then_fails() {
    let (mut story, healthy, stuck) = beside_a_stuck_stream();
    story.begin_cut(&[healthy, stuck]);
    let waiting = story.state.cuts.last();
    let forgetting = admit_forgetting(&mut story, healthy).expect("the cut held it up");
    story.apply(forgetting);
    story.obey(STUCK);
    assert!(
        matches!(story.state.changes[..], [Change::Cut(id, Err(Error::Unavailable(_)))] if id == waiting)
    );
}

#[test]
fn a_commit_that_waits_keeps_only_its_own_streams_segments_from_being_forgotten() {
    for writes_to_both in [false, true] {
        let (mut story, healthy, stuck) = beside_a_stuck_stream();
        let shadows = [stuck, healthy].map(|stream| (story.segments(stream)[0], 10));
        story.closed(&shadows[..1 + usize::from(writes_to_both)]);
        assert_eq!(admit_forgetting(&mut story, healthy).is_none(), writes_to_both);
    }
}

#[test]
fn retentions_cuts_leave_room_for_scales() {
    let mut story = Story { skips_takeovers: true, ..Story::default() };
    story.limits.metadata_bytes = 200_000;
    let streams = ["a", "b", "c"].map(|name| story.create(name, 32));
    let settings =
        StreamSettings { retention: Retention { age: None, bytes: Some(u64::MAX) }, autoscale: None };
    streams.into_iter().for_each(|it| story.apply(Record::ConfigureStream(it, settings)));
    (0..1000).for_each(|_| streams.into_iter().for_each(|it| drop(round(&mut story, it))));
    streams.into_iter().for_each(|it| drop(story.scale(it, 128)));
}

#[test]
fn a_stuck_streams_commits_and_then_its_cuts_leave_room_for_other_transactions() {
    let (mut story, _, stuck) = beside_a_stuck_stream();
    story.limits.transaction_bytes = 20_000;
    let mut waiting = 0;
    while waiting < 1000 {
        let txn = story.closed(&[(story.segments(stuck)[0], 10)]).txn;
        match story.state.decide(txn, &story.bounds()) {
            Ok(commit) => story.apply(commit),
            Err(_) if story.state.admit_turning_away(txn, waiting, &story.bounds()).is_some() => break,
            Err(_) => waiting += 1,
        }
        // A new leader must count the backlog as the last one did.
        story.state = codec::decode(&codec::encode(&story.state)).unwrap();
    }
    assert!((10..100).contains(&waiting), "{waiting}");
    while let Ok(cut) = story.state.admit_cut(&[stuck], &story.bounds()) {
        story.apply(cut);
    }
    story.begin_as(None, None).expect("no transaction can begin");
}
