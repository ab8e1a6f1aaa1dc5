use super::*;
use crate::state::Uptime;

const FIRST: TxnStatus = TxnStatus::Committed(CommitNumber(1));

/// Leaves it undecided, with all that it wrote for `origin` in a detour.
fn detoured(story: &mut Story, origin: Segment, holder: ContainerId) -> Enlisted {
    let (writer, part, length) = (story.begin(), ShadowPart(1), Offset(10));
    let shadow = ShadowId { txn: writer.txn, origin: origin.id, participant: writer.participant, part };
    let voucher = VoucherKey::default().vouch(shadow, holder, origin.range, length);
    let detours = vec![Detour { origin: origin.id, part, holder, length }];
    let receipt = Receipt { detours, ..vouched(writer, &[], &[]).0 };
    story.enact(story.state.admit_receipt(writer.txn, receipt, voucher, &story.bounds())).unwrap();
    story.close(writer.txn);
    writer
}

#[test]
fn commit_to_a_closed_stream_is_answered_at_its_decision_and_the_opening_queues_behind_it() {
    let mut story = Story::default();
    let stream = story.create("payments", 1);
    let writer = story.decided(&[(story.segments(stream)[0], 10)]);
    assert_eq!((story.status(writer), story.changes.last()), (FIRST, Some(&Change::Outcome(writer.txn))));

    story.apply(story.state.admit_open(stream).unwrap());
    assert_eq!(story.status(writer), FIRST, "an answer is never taken back");
    assert!(story.state.admit_open(stream).is_none());
    assert!(matches!(story.obey_all()[..], [Order::Merge { .. }, Order::Open { .. }]));
}

#[test]
fn commit_to_both_kinds_of_stream_waits_only_for_the_open_one() {
    let mut story = Story::default();
    let (open, closed) = (story.create("payments", 1), story.create("audit", 2));
    story.open(open);
    let writer = story.decided(&[(story.segments(open)[0], 10), (story.segments(closed)[1], 10)]);
    assert_eq!(story.status(writer), TxnStatus::Committing);
    story.obey(CONTAINERS[0]);
    assert_eq!((story.status(writer), story.state.transactions.is_merging(writer.txn)), (FIRST, true));
}

#[test]
fn outcome_is_remembered_and_its_delay_is_counted_until_the_last_merge() {
    let mut story = Story::default();
    let stream = story.create("payments", 2);
    let writer = story.decided(&Vec::from_iter(story.segments(stream).into_iter().map(|it| (it, 10))));
    story.obey(CONTAINERS[0]);
    story.pass(TIMEOUT);
    let now = story.state.clock.uptime;
    story.apply(Record::Sweep { forget_before: now });
    assert_eq!(Vec::from_iter(story.state.merge_delays(now)), [(CONTAINERS[1], TIMEOUT)]);

    story.obey(CONTAINERS[1]);
    story.apply(Record::Sweep { forget_before: now });
    assert_eq!((story.status(writer), story.state.merge_delays(now).count()), (FIRST, 0));
    assert!(story.changes.contains(&Change::Merged(TIMEOUT)));
}

#[test]
fn detours_holder_is_not_swept_until_the_piece_has_been_pulled() {
    let mut story = Story::default();
    let stream = story.create("payments", 2);
    let origin = story.segments(stream)[0];
    let writer = detoured(&mut story, origin, CONTAINERS[1]);
    story.decide(writer.txn);
    let sweeps_it = |story: &mut Story| {
        story.decided(&[]);
        story.apply(story.state.admit_sweep(Uptime::default()).unwrap());
        let [Order::Sweep(sweep)] = &story.obey(CONTAINERS[1])[..] else { panic!() };
        sweep.has_ended(writer.txn)
    };
    assert!(!sweeps_it(&mut story));
    story.obey(origin.container);
    assert!(sweeps_it(&mut story));
}

#[test]
fn open_streams_seals_wait_for_its_pulls_and_new_pulls_wait_for_the_seals() {
    let mut story = Story::default();
    let stream = story.create("payments", 1);
    let origin = story.segments(stream)[0];
    story.open(stream);
    story.plan_scale(stream, &ScalePlan::To(2)).unwrap();
    story.obey(CONTAINERS[0]);
    let [early, late] = [(); 2].map(|()| detoured(&mut story, origin, CONTAINERS[1]));
    story.decide(early.txn);
    story.obey(CONTAINERS[1]);

    let in_place = story.closed(&[(origin, 10)]);
    assert!(story.stream(stream).admit_seals().is_none());
    assert_eq!([late, in_place].map(|it| story.obstacle(it.txn)), [Some(Obstacle::Stream(stream)), None]);
    story.obey(origin.container);
    story.apply(story.stream(stream).admit_seals().unwrap());
    assert_eq!(story.obstacle(late.txn), None);
}

#[test]
fn closed_streams_seals_and_pulls_do_not_wait_for_each_other() {
    let mut story = Story::default();
    let stream = story.create("payments", 1);
    let origin = story.segments(stream)[0];
    story.plan_scale(stream, &ScalePlan::To(2)).unwrap();
    story.obey_all();
    let writer = detoured(&mut story, origin, CONTAINERS[1]);
    story.decide(writer.txn);
    assert!(story.stream(stream).admit_seals().is_some());
}
