use super::*;
use crate::state::PlacementChange;

fn two_segments() -> (Story, Segment, Segment) {
    let mut story = Story::default();
    let stream = story.create("payments", 2);
    let segments = story.segments(stream);
    (story, segments[0], segments[1])
}

#[test]
fn commit_to_an_open_stream_is_answered_only_when_every_container_has_merged() {
    let (mut story, left, right) = two_segments();
    story.open(StreamId(1));
    let writer = story.begin();
    story.hand_in(writer, &[(left, 10), (right, 20)], &[]).unwrap();
    story.close(writer.txn);
    assert_eq!(story.status(writer), TxnStatus::Preparing);
    story.decide(writer.txn);

    assert_eq!(merges(&story.obey(left.container)), [(1, left.id, left.id, 0)]);
    assert_eq!(story.status(writer), TxnStatus::Committing);
    assert_eq!(story.state.transactions.admit_abort(writer.txn).unwrap_err(), Error::Closed(writer.txn));

    story.obey(right.container);
    assert_eq!(story.status(writer), TxnStatus::Committed(CommitNumber(1)));
    assert!(story.changes.ends_with(&[Change::Outcome(writer.txn), Change::Merged(Duration::ZERO)]));
}

#[test]
fn transactions_have_the_order_of_their_decisions_in_every_segment() {
    let (mut story, left, right) = two_segments();
    let (early, late) = (story.begin(), story.begin());
    for writer in [late, early] {
        story.hand_in(writer, &[(left, 10), (right, 10)], &[]).unwrap();
        story.close(writer.txn);
        story.decide(writer.txn);
    }
    for segment in [left, right] {
        let commits: Vec<_> = merges(&story.obey(segment.container)).iter().map(|merge| merge.0).collect();
        assert_eq!(commits, [1, 2]);
    }
    assert_eq!(story.status(late), TxnStatus::Committed(CommitNumber(1)));
}

#[test]
fn repeated_commit_gets_the_first_answer_and_merges_nothing() {
    let (mut story, left, _) = two_segments();
    let writer = story.begin();
    assert_eq!(story.commit(writer, &[(left, 10)], &[]), Ok(CommitNumber(1)));
    assert_eq!(story.commit(writer, &[(left, 10)], &[]), Ok(CommitNumber(1)));
    assert_eq!(story.lengths[&left.id], Offset(10));
}

#[test]
fn delayed_commit_or_abort_does_not_land_on_a_later_transaction() {
    let (mut story, left, _) = two_segments();
    let first = story.begin();
    story.enact(story.state.transactions.admit_abort(first.txn)).unwrap();
    let second = story.begin();

    assert!(story.state.transactions.admit_abort(first.txn).unwrap().is_none());
    assert_eq!(story.commit(first, &[(left, 10)], &[]), aborted(first, AbortReason::Requested));
    assert_eq!(story.status(second), TxnStatus::Open);
    assert!(story.lengths.is_empty());
}

#[test]
fn commit_racing_timeout_or_abort_has_one_outcome() {
    let (mut story, left, _) = two_segments();
    let (too_late, in_time, given_up) = (story.begin(), story.begin(), story.begin());
    for writer in [in_time, given_up] {
        story.hand_in(writer, &[(left, 10)], &[]).unwrap();
        story.close(writer.txn);
    }
    story.pass(TIMEOUT);
    story.enact(story.state.transactions.admit_abort(given_up.txn)).unwrap();

    assert_eq!(story.commit(too_late, &[(left, 10)], &[]), aborted(too_late, AbortReason::TimedOut));
    assert_eq!(story.commit(given_up, &[(left, 10)], &[]), aborted(given_up, AbortReason::Requested));
    assert_eq!(story.commit(in_time, &[(left, 10)], &[]), Ok(CommitNumber(1)));
    assert_eq!(story.lengths[&left.id], Offset(10));
}

#[test]
fn renewal_moves_the_timeout() {
    let (mut story, ..) = two_segments();
    let writer = story.begin();
    story.pass(TIMEOUT / 2);
    let request_id = story.request_id();
    story.apply(Record::Renew(Renew { request_id, txn: writer.txn, timeout: TIMEOUT }));
    story.pass(TIMEOUT / 2);
    assert_eq!(story.status(writer), TxnStatus::Open);
    story.pass(TIMEOUT / 2);
    assert_eq!(story.status(writer), TxnStatus::Aborted(AbortReason::TimedOut));
}

#[test]
fn shared_transaction_waits_for_every_receipt_and_merges_by_participant() {
    let (mut story, left, _) = two_segments();
    let first = story.begin();
    let second = story.join(first.txn).unwrap();
    story.hand_in(second, &[(left, 10)], &[]).unwrap();
    story.close(first.txn);
    assert!(!story.changes.contains(&Change::Complete(first.txn)));

    story.hand_in(first, &[(left, 10)], &[]).unwrap();
    assert!(story.changes.contains(&Change::Complete(first.txn)));
    story.decide(first.txn);
    assert_eq!(merges(&story.obey_all()), [(1, left.id, left.id, 0), (1, left.id, left.id, 1)]);
}

#[test]
fn shared_transaction_times_out_if_a_participant_never_hands_in() {
    let (mut story, left, _) = two_segments();
    let first = story.begin();
    story.join(first.txn).unwrap();
    story.hand_in(first, &[(left, 10)], &[]).unwrap();
    story.close(first.txn);
    story.pass(TIMEOUT);
    assert_eq!(story.status(first), TxnStatus::Aborted(AbortReason::TimedOut));
}

#[test]
fn writer_cannot_join_after_the_receipts_are_in() {
    let (mut story, left, _) = two_segments();
    let first = story.begin();
    story.hand_in(first, &[(left, 10)], &[]).unwrap();
    story.close(first.txn);
    assert_eq!(story.join(first.txn), Err(Error::Closed(first.txn)));
}

#[test]
fn members_share_a_round_until_it_closes_and_a_delayed_begin_joins_nothing() {
    let mut story = Story::default();
    let stream = story.create("payments", 2);
    let (ann, bob) = (story.member(stream, "ann"), story.member(stream, "bob"));
    let first = story.begin_as(Some(&ann), Some(7)).unwrap();
    let delayed = Begin {
        attempt: Attempt(story.attempts),
        timeout: TIMEOUT,
        member: Some(ann),
        round: Some(7),
        outlasts_keys: false,
    };
    assert_eq!(story.begin_as(Some(&bob), Some(7)), Ok(Enlisted { participant: Participant(1), ..first }));
    assert_ne!(story.begin_as(Some(&bob), Some(8)).unwrap().txn, first.txn);

    story.enact(story.state.transactions.admit_abort(first.txn)).unwrap();
    assert_ne!(story.begin_as(Some(&bob), Some(7)).unwrap().txn, first.txn);
    assert!(story.state.admit_begin(&delayed, &story.bounds()).unwrap().is_none());
    assert_eq!(story.state.transactions.enlisted(delayed.attempt), Some(first));
}

#[test]
fn garbage_receipts_reach_no_container() {
    let (mut story, left, right) = two_segments();
    let unknown = Segment { id: SegmentId(99), ..left };
    for shadows in [vec![(left, 10), (right, 5), (left, 10)], vec![(left, 10), (unknown, 10)]] {
        let writer = story.begin();
        assert_eq!(story.commit(writer, &shadows, &[]), aborted(writer, AbortReason::FalseReceipt));
    }
    let writer = story.begin();
    let stranger = Enlisted { participant: Participant(1), ..writer };
    assert!(matches!(story.hand_in(stranger, &[(left, 10)], &[]), Err(Error::Invalid(_))));
    assert_eq!(story.commit(writer, &[(left, 0)], &[]), Ok(CommitNumber(1)));
    assert!(story.lengths.is_empty());
}

#[test]
fn voucher_made_with_a_replaced_key_is_false() {
    let (mut story, left, _) = two_segments();
    story.apply(Record::Placement(PlacementChange::VoucherKey(codec::decode(&[1, 2]).unwrap())));
    let forger = story.begin();
    assert_eq!(story.commit(forger, &[(left, 10)], &[]), aborted(forger, AbortReason::FalseReceipt));
}

#[test]
fn first_receipt_is_final() {
    let (mut story, left, _) = two_segments();
    let writer = story.begin();
    story.hand_in(writer, &[(left, 10)], &[]).unwrap();
    assert!(matches!(story.hand_in(writer, &[(left, 20)], &[]), Err(Error::Invalid(_))));
    story.commit(writer, &[(left, 10)], &[]).unwrap();
    assert_eq!(story.lengths[&left.id], Offset(10));
}

#[test]
fn false_receipt_that_arrives_after_the_decision_changes_nothing() {
    let (mut story, left, _) = two_segments();
    let writer = story.begin();
    let lie = |story: &Story| {
        let (receipt, _) = vouched(writer, &[(left, 10)], &[]);
        story.state.admit_receipt(writer.txn, receipt, Voucher::default(), &story.bounds())
    };
    assert!(matches!(lie(&story), Ok(Some(Record::Abort(_, AbortReason::FalseReceipt)))));
    story.hand_in(writer, &[(left, 10)], &[]).unwrap();
    story.close(writer.txn);
    story.decide(writer.txn);
    assert!(matches!(lie(&story), Ok(None)));
}

#[test]
fn transaction_in_too_many_pieces_is_aborted() {
    let (mut story, left, right) = two_segments();
    story.limits.pieces = 1;
    let writer = story.begin();
    assert_eq!(
        story.commit(writer, &[(left, 1), (right, 1)], &[]),
        aborted(writer, AbortReason::TooManyPieces)
    );
}

#[test]
fn commit_into_a_deleted_stream_lands_in_no_other() {
    let (mut story, left, _) = two_segments();
    let audit = story.create("audit", 1);
    let (writer, doomed) = (story.begin(), story.segments(audit)[0]);
    story.enact(story.state.streams.admit_delete(audit)).unwrap();
    assert_eq!(
        story.commit(writer, &[(left, 1), (doomed, 1)], &[]),
        aborted(writer, AbortReason::StreamDeleted)
    );
    assert!(story.lengths.is_empty());
}

#[test]
fn outcome_is_forgotten_after_its_time_and_never_reversed() {
    let (mut story, left, _) = two_segments();
    let (old, open) = (story.begin(), story.begin());
    story.commit(old, &[(left, 10)], &[]).unwrap();
    story.pass(Duration::from_secs(1));
    story.apply(story.state.admit_sweep(story.state.clock.uptime).unwrap());

    assert_eq!((story.status(old), story.status(open)), (TxnStatus::Forgotten, TxnStatus::Open));
    assert!(matches!(story.commit(old, &[(left, 10)], &[]), Err(Error::Forgotten(_))));
    assert!(matches!(story.state.transactions.admit_abort(old.txn), Err(Error::Forgotten(_))));
    assert!(matches!(story.state.transactions.status(TxnId(99)), Err(Error::NotFound(_))));
}

#[test]
fn a_thousand_participants_commit_three_hundred_shadows_each_in_one_order_a_container() {
    let mut story = Story { skips_takeovers: true, ..Story::default() };
    let stream = story.create("payments", 300);
    let shadows: Vec<_> = story.segments(stream).into_iter().map(|segment| (segment, 40_000)).collect();
    let first = story.begin();
    let others: Vec<_> = (1..1000).map(|_| story.join(first.txn).unwrap()).collect();
    others.into_iter().for_each(|writer| story.hand_in(writer, &shadows, &[]).unwrap());
    story.hand_in(first, &shadows, &[]).unwrap();
    story.close(first.txn);
    story.decide(first.txn);

    assert_eq!(story.obey_all().len(), 2);
    assert_eq!(story.lengths.values().map(|length| length.0).sum::<u64>(), 12_000_000_000);
}
