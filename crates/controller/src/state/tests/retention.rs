use super::*;

const ROUND: Duration = Duration::from_secs(5);
const RPC_TIMEOUT: Duration = Duration::from_secs(20);

pub fn retaining(retention: Retention) -> (Story, StreamId) {
    let mut story = Story::default();
    let stream = story.create("payments", 1);
    story.apply(Record::ConfigureStream(stream, StreamSettings { retention, autoscale: None }));
    (story, stream)
}

/// Writes 100 bytes to each segment, and does what the leader does each interval. Gives the truncations.
pub fn round(story: &mut Story, stream: StreamId) -> Vec<(SegmentId, u64)> {
    story.segments(stream).iter().for_each(|segment| story.append(segment.id, 100));
    story.pass(ROUND);
    if let Some(record) =
        story.state.admit_retain(story.stream(stream), story.state.clock.uptime, RPC_TIMEOUT)
    {
        story.apply(record);
    }
    story.begin_cut(&[stream]);
    let truncation = |order| {
        if let Order::Truncate { segment, offset } = order { Some((segment, offset.0)) } else { None }
    };
    story.obey_all().into_iter().filter_map(truncation).collect()
}

fn head(story: &Story, stream: StreamId) -> Vec<(SegmentId, u64)> {
    story
        .state
        .streams
        .head(story.stream(stream))
        .places
        .iter()
        .map(|it| (it.segment.id, it.offset.0))
        .collect()
}

#[test]
fn head_passes_events_at_their_age_and_they_are_truncated_a_round_later() {
    let (mut story, stream) = retaining(Retention { age: Some(2 * ROUND), bytes: None });
    let segment = story.segments(stream)[0].id;
    round(&mut story, stream);
    round(&mut story, stream);
    assert_eq!(head(&story, stream), [(segment, 0)]);

    assert_eq!(round(&mut story, stream), []);
    assert_eq!(head(&story, stream), [(segment, 100)]);
    assert_eq!(round(&mut story, stream), [(segment, 100)]);
}

#[test]
fn age_limit_waits_for_a_group_that_is_behind_but_not_for_ever() {
    let (mut story, stream) = retaining(Retention { age: Some(ROUND), bytes: None });
    let (segment, member) = (story.segments(stream)[0].id, story.member(stream, "ann"));
    (0..4).for_each(|_| assert_eq!(round(&mut story, stream), []));

    let from = story.share(&member).position;
    let to = Position { places: vec![Place { offset: Offset(100), ..from.places[0] }], ..from };
    let writer = story.begin();
    story.commit(writer, &[], &[Advance { member, from, to }]).unwrap();
    assert_eq!(round(&mut story, stream), [(segment, 100)]);

    (0..3).for_each(|_| assert_eq!(round(&mut story, stream), []));
    assert_eq!(round(&mut story, stream), [(segment, 400)]);
}

#[test]
fn truncation_that_waits_for_a_group_goes_on_waiting_once_the_limit_is_lifted() {
    let (mut story, stream) = retaining(Retention { age: Some(ROUND), bytes: None });
    let (segment, member) = (story.segments(stream)[0].id, story.member(stream, "ann"));
    (0..3).for_each(|_| assert_eq!(round(&mut story, stream), []));
    assert_eq!(head(&story, stream), [(segment, 100)]);
    story.apply(Record::ConfigureStream(stream, StreamSettings::default()));
    (0..20).for_each(|_| assert_eq!(round(&mut story, stream), []));

    let from = story.share(&member).position;
    let to = Position { places: vec![Place { offset: Offset(100), ..from.places[0] }], ..from };
    let writer = story.begin();
    story.commit(writer, &[], &[Advance { member, from, to }]).unwrap();
    assert_eq!(round(&mut story, stream), [(segment, 100)]);
}

#[test]
fn size_limit_keeps_that_much_across_a_scale_and_empties_the_sealed_segment() {
    let (mut story, stream) = retaining(Retention { age: None, bytes: Some(400) });
    let sealed = story.segments(stream)[0].id;
    round(&mut story, stream);
    story.append(sealed, 50);
    let [left, right] = story.scale(stream, 2)[..] else { unreachable!() };
    (0..3).for_each(|_| assert_eq!(round(&mut story, stream), []));
    assert_eq!(head(&story, stream), [(sealed, 100)]);

    assert_eq!(round(&mut story, stream), [(sealed, 100)]);
    assert_eq!(head(&story, stream), [(left.id, 100), (right.id, 100)]);
    assert_eq!(round(&mut story, stream), [(sealed, 150), (left.id, 100), (right.id, 100)]);
}

#[test]
fn few_cuts_enforce_a_long_age_coarsely_and_never_early() {
    let (mut story, stream) = retaining(Retention { age: Some(100 * ROUND), bytes: None });
    story.limits.retention_cuts = 20;
    for rounds in 1..=400u64 {
        round(&mut story, stream);
        let (expired, gone) = (rounds.saturating_sub(100), head(&story, stream)[0].1 / 100);
        assert!(gone <= expired && expired - gone <= 10, "{gone} of {expired} rounds are gone");
    }
}

#[test]
fn stream_without_a_limit_keeps_everything() {
    let (mut story, stream) = retaining(Retention::default());
    (0..5).for_each(|_| assert_eq!(round(&mut story, stream), []));
    assert_eq!(head(&story, stream)[0].1, 0);
}

#[test]
fn age_limit_waits_for_a_group_until_a_limit_of_bytes_is_reached_too() {
    let (mut story, stream) = retaining(Retention { age: Some(ROUND), bytes: Some(300) });
    let (segment, _) = (story.segments(stream)[0].id, story.member(stream, "ann"));
    (0..4).for_each(|_| assert_eq!(round(&mut story, stream), []));
    assert_eq!(round(&mut story, stream), [(segment, 100)]);
}

#[test]
fn events_age_while_the_clock_has_stopped_but_the_head_then_passes_no_group() {
    let (mut story, stream) = retaining(Retention { age: Some(100 * ROUND), bytes: None });
    let (segment, member) = (story.segments(stream)[0].id, story.member(stream, "ann"));
    (0..4).for_each(|_| assert_eq!(round(&mut story, stream), []));
    let head_after = |story: &mut Story, stopped: Duration| {
        let time_since = |then, _| story.state.clock.uptime.since(then) + stopped;
        if let Some(record) = story.state.admit_retain_ahead(story.stream(stream), time_since) {
            story.apply(record);
        }
        head(story, stream)
    };
    assert_eq!(head_after(&mut story, 200 * ROUND), [(segment, 0)]);

    let from = story.share(&member).position;
    let to = Position { places: vec![Place { offset: Offset(300), ..from.places[0] }], ..from };
    let writer = story.begin();
    story.commit(writer, &[], &[Advance { member, from, to }]).unwrap();
    assert_eq!(head_after(&mut story, 96 * ROUND), [(segment, 0)]);
    assert_eq!(head_after(&mut story, 98 * ROUND), [(segment, 200)]);
    assert_eq!(round(&mut story, stream), [(segment, 200)]);
    assert_eq!(head_after(&mut story, 200 * ROUND), [(segment, 300)]);
}
