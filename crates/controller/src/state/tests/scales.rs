use super::*;

fn sixteenths(story: &Story, stream: StreamId) -> Vec<u64> {
    story.segments(stream).iter().map(|segment| segment.range.width() >> 28).collect()
}

fn range(from: u64, to: u64) -> KeyRange {
    KeyRange::new(from << 28, to << 28).unwrap()
}

#[test]
fn scaling_to_a_count_halves_the_widest_or_merges_the_narrowest_lowest_first() {
    let mut story = Story::default();
    let stream = story.create("payments", 4);
    let before = story.segments(stream);
    assert_eq!(story.scale(stream, 6)[4..], before[2..]);
    assert_eq!(sixteenths(&story, stream), [2, 2, 2, 2, 4, 4]);
    story.scale(stream, 3);
    assert_eq!(sixteenths(&story, stream), [8, 4, 4]);
    assert_eq!(story.stream(stream).latest.epoch, Epoch(2));
    assert_eq!(story.stream(stream).successors(&ScalePlan::To(3), &story.limits), Ok(Vec::new()));
}

#[test]
fn scale_with_a_gap_an_overlap_or_a_stale_segment_is_refused() {
    let mut story = Story::default();
    story.limits.segments = 5;
    let stream = story.create("payments", 4);
    let ids: Vec<_> = story.segments(stream).iter().map(|segment| segment.id).collect();
    let replace = |seal: &[SegmentId], ranges: &[KeyRange]| ScalePlan::Replace {
        seal: seal.into(),
        ranges: ranges.into(),
    };
    for plan in [
        replace(&ids[..1], &[range(0, 1), range(2, 4)]),
        replace(&ids[..1], &[range(0, 3), range(2, 4)]),
        replace(&ids[..1], &[range(0, 4), range(0, 4)]),
        replace(&ids[..1], &[range(0, 5)]),
        replace(&ids[..1], &[range(0, 1), range(1, 2), range(2, 4)]),
        replace(&[ids[0], ids[2]], &[range(0, 12)]),
        replace(&[ids[0], ids[0]], &[range(0, 4)]),
        replace(&[SegmentId(99)], &[range(0, 4)]),
        replace(&[], &[]),
        ScalePlan::To(0),
        ScalePlan::To(6),
    ] {
        assert!(matches!(story.begin_scale(stream, &plan), Err(Error::Invalid(_))), "{plan:?}");
    }
    story.begin_scale(stream, &replace(&ids[..2], &[range(3, 8), range(0, 3)])).unwrap();
    assert_eq!(sixteenths(&story, stream), [3, 5, 4, 4]);
}

#[test]
fn epoch_is_published_only_when_every_predecessor_is_sealed() {
    let mut story = Story::default();
    let stream = story.create("payments", 2);
    let published = |story: &Story| story.stream(stream).published.as_ref().unwrap().epoch;
    story.begin_scale(stream, &ScalePlan::To(1)).unwrap();
    story.obey(CONTAINERS[0]);
    assert_eq!(published(&story), Epoch(0));
    let sealed = story.obey(CONTAINERS[1]);
    assert_eq!(published(&story), Epoch(1));
    assert_eq!(sealed, [Order::Seal { segment: SegmentId(2), successors: story.segments(stream) }]);
}

#[test]
fn commit_waits_for_publication_only_if_it_wrote_to_the_scaled_keys() {
    let mut story = Story::default();
    let stream = story.create("payments", 2);
    let [scaled, untouched] = story.segments(stream)[..] else { unreachable!() };
    story.open(stream);
    let (waiting, free) = (story.closed(&[(scaled, 10)]), story.closed(&[(untouched, 10)]));
    story.begin_scale(stream, &ScalePlan::To(3)).unwrap();
    [waiting, free].iter().for_each(|it| story.decide(it.txn));

    // Its merges are complete, but the seal before them is not.
    let seal = story.state.queues.accepted(scaled.container).next();
    story.obey(untouched.container);
    story.hear(scaled.container, &OrdersApplied { waiting: vec![seal], ..complete_through(seal.next()) });
    assert_eq!(story.status(waiting), TxnStatus::Committing);
    assert_eq!(story.status(free), TxnStatus::Committed(CommitNumber(2)));
    let lengths = vec![(seal, scaled.id, Offset(0))];
    story.hear(scaled.container, &OrdersApplied { lengths, ..complete_through(seal.next()) });
    assert_eq!(story.status(waiting), TxnStatus::Committed(CommitNumber(1)));
}

#[test]
fn planned_scale_holds_up_no_commit_and_its_successors_take_none() {
    let mut story = Story::default();
    let stream = story.create("payments", 1);
    let origin = story.segments(stream)[0];
    story.plan_scale(stream, &ScalePlan::To(2)).unwrap();
    story.obey(CONTAINERS[0]);
    assert!(story.stream(stream).admit_seals().is_none());
    story.obey(CONTAINERS[1]);
    assert!(story.stream(stream).admit_seals().is_some());
    let successor = story.stream(stream).plan.as_ref().unwrap().successors[0];

    let (honest, early) = (story.closed(&[(origin, 10)]).txn, story.begin());
    assert_eq!(story.commit(early, &[(successor, 10)], &[]), aborted(early, AbortReason::FalseReceipt));
    story.decide(honest);
    story.obey_all();
    assert_eq!(story.lengths, [(origin.id, Offset(10))].into());
}

#[test]
fn deleting_a_stream_drops_its_planned_segments() {
    let mut story = Story::default();
    let stream = story.create("payments", 1);
    story.plan_scale(stream, &ScalePlan::To(2)).unwrap();
    story.enact(story.state.streams.admit_delete(stream)).unwrap();
    assert!(CONTAINERS.iter().all(|&it| story.obey(it).last() == Some(&Order::Delete { stream })));
}

#[test]
fn writes_on_both_sides_of_a_merge_and_a_second_seal_land_oldest_first() {
    let mut story = Story::default();
    let stream = story.create("payments", 2);
    let [left, right] = story.segments(stream)[..] else { unreachable!() };
    let writer = story.begin();
    let merged = story.scale(stream, 1)[0];
    let [last, _] = story.scale(stream, 2)[..] else { unreachable!() };
    story.hand_in(writer, &[(last, 10), (merged, 10), (right, 10), (left, 10)], &[]).unwrap();
    story.close(writer.txn);
    story.decide(writer.txn);

    let origins: Vec<_> = merges(&story.obey(last.container)).iter().map(|merge| merge.2).collect();
    assert_eq!(origins, [left.id, merged.id, last.id]);
    story.obey_all();
    assert_eq!(story.lengths.values().map(|length| length.0).sum::<u64>(), 40);
    assert!([left, right, merged].iter().all(|sealed| !story.lengths.contains_key(&sealed.id)));
}

#[test]
fn scales_do_not_wait_for_an_undecided_commit_which_is_pulled_once_into_the_latest_epoch() {
    let mut story = Story::default();
    let stream = story.create("payments", 1);
    let writer = story.closed(&[(story.segments(stream)[0], 40)]);
    story.scale(stream, 2);
    let latest = story.scale(stream, 4);

    story.decide(writer.txn);
    assert_eq!(merges(&story.obey_all()).len(), 4);
    assert_eq!(story.lengths, latest.iter().map(|segment| (segment.id, Offset(10))).collect());
}

#[test]
fn receipt_that_overstates_a_sealed_segments_shadow_aborts_rather_than_commit_a_part() {
    let mut story = Story::default();
    let stream = story.create("payments", 1);
    let (origin, writer) = (story.segments(stream)[0], story.begin());
    story.scale(stream, 2);
    let [(receipt, _), (_, voucher)] = [40, 20].map(|length| vouched(writer, &[(origin, length)], &[]));
    story.enact(story.state.admit_receipt(writer.txn, receipt, voucher, &story.bounds())).unwrap();
    assert_eq!(story.status(writer), TxnStatus::Aborted(AbortReason::FalseReceipt));
}

#[test]
fn a_name_is_created_once_and_gets_a_new_id_after_its_deletion() {
    let mut story = Story::default();
    let first = story.create("payments", 1);
    let (request_id, name) = (story.request_id(), "payments".parse().unwrap());
    let again = CreateStream {
        request_id,
        name,
        segments: 1,
        settings: StreamSettings::default(),
        partitions: None,
        topic: Default::default(),
    };
    assert!(matches!(story.state.streams.admit_create(&again, &story.limits), Err(Error::StreamExists(_))));

    story.begin_scale(first, &ScalePlan::To(2)).unwrap();
    story.enact(story.state.streams.admit_delete(first)).unwrap();
    assert!(CONTAINERS.iter().all(|&it| story.obey(it).last() == Some(&Order::Delete { stream: first })));
    assert!(story.state.streams.admit_delete(first).unwrap().is_none());
    assert_ne!(story.create("payments", 1), first);
}

#[test]
fn impossible_autoscaling_is_refused() {
    let mut story = Story::default();
    let stream = story.create("payments", 1);
    for (min_segments, max_segments, events_per_s, react_s) in
        [(0, 4, 1.0, 9), (5, 4, 1.0, 9), (1, 4, 0.0, 9), (1, 4, f64::NAN, 9), (1, 4, 1.0, 9999)]
    {
        let autoscale = Some(Autoscale { min_segments, max_segments, events_per_s, react_s });
        let settings = StreamSettings { autoscale, ..StreamSettings::default() };
        assert!(story.state.streams.admit_configure(stream, settings, &story.limits).is_err());
    }
}

#[test]
fn a_scale_from_16_segments_to_256_does_not_abort_a_transaction_of_4000_participants() {
    commit_across_a_scale(4000);
}

#[test]
#[should_panic(expected = "Aborted(TooManyPieces)")] // Known bug 1094
fn a_scale_from_16_segments_to_256_does_not_abort_a_transaction_of_10000_participants() {
    commit_across_a_scale(10_000);
}

fn commit_across_a_scale(participants: u32) {
    let mut story = Story { skips_takeovers: true, ..Story::default() };
    let stream = story.create("scored", 16);
    let shadows = Vec::from_iter(story.segments(stream).into_iter().map(|segment| (segment, 160)));
    let first = story.begin();
    for _ in 1..participants {
        let participant = story.join(first.txn).unwrap();
        story.hand_in(participant, &shadows, &[]).unwrap();
    }
    story.hand_in(first, &shadows, &[]).unwrap();
    story.scale(stream, 256);
    story.close(first.txn);
    story.decide(first.txn);
    let (orders, mut merged) = (story.obey_all(), BTreeSet::new());
    assert_eq!(story.status(first), TxnStatus::Committed(CommitNumber(1)));
    for pieces in orders.chunks(1).map(merges) {
        assert!(pieces.len() <= story.limits.pieces, "the order does not fit a log entry");
        for of_segment in pieces.chunk_by(|a, b| a.1 == b.1) {
            assert!(merged.insert(of_segment[0].1) && of_segment.iter().map(|it| it.3).eq(0..participants));
        }
    }
    assert_eq!((merged.len(), story.state.transactions.unfinished()), (256, 0));
}
