use super::*;
use crate::state::Uptime;

#[test]
fn merge_lost_in_a_takeover_is_sent_again_ahead_of_later_orders() {
    let mut story = Story::default();
    let (stream, other) = (story.create("payments", 1), story.create("audit", 1));
    let segment = story.segments(stream)[0];
    story.plan_scale(stream, &ScalePlan::To(2)).unwrap();
    story.obey_all();
    story.decided(&[(segment, 10)]);
    let lost = story.queued(segment.container);
    story.plan_scale(other, &ScalePlan::To(2)).unwrap();
    story.apply(Record::Scale(stream));

    let orders = story.obey(segment.container);
    assert_eq!(orders[..1], lost);
    assert!(matches!(orders[..], [Order::Merge { .. }, Order::Create { .. }, Order::Seal { .. }]));
    assert_eq!(story.state.streams.segment(segment.id).unwrap().final_length(), Some(Offset(10)));
}

#[test]
fn no_cut_splits_a_transaction() {
    let mut story = Story::default();
    let (payments, audit) = (story.create("payments", 2), story.create("audit", 1));
    let all: Vec<_> =
        [payments, audit].iter().flat_map(|&it| story.segments(it)).map(|it| (it, 10)).collect();
    story.decided(&all);
    story.obey(CONTAINERS[0]);
    story.begin_cut(&[payments, audit]);
    story.decided(&all);

    story.obey(CONTAINERS[0]);
    assert!(story.cuts().is_empty());
    story.obey(CONTAINERS[1]);
    assert_eq!(story.cuts(), [[10, 10, 10]]);
}

#[test]
fn cut_whose_reply_is_lost_is_not_measured_again_after_the_next_merge() {
    let mut story = Story::default();
    let stream = story.create("payments", 1);
    let segment = story.segments(stream)[0];
    story.begin_cut(&[stream]);
    story.decided(&[(segment, 10)]);

    // The container obeyed both orders, and only its answer to the repeat arrives.
    let answer = OrdersApplied {
        latest_times: Default::default(),
        lengths: vec![(OrderNumber(2), segment.id, Offset(0))],
        ..complete_through(OrderNumber(3))
    };
    let progress =
        story.state.queues.admit_progress(segment.container, &answer, OrderNumber(3), &story.state.streams);
    story.apply(Record::Progress(progress.unwrap()));
    assert_eq!(story.cuts(), [[0]]);
    assert!(
        story
            .state
            .queues
            .admit_progress(segment.container, &answer, OrderNumber(3), &story.state.streams)
            .is_none()
    );
}

#[test]
fn deposed_leader_does_not_mistake_its_successors_orders_for_its_own() {
    let mut story = Story::default();
    let stream = story.create("payments", 1);
    let segment = story.segments(stream)[0];
    story.decided(&[(segment, 10)]);
    story.decided(&[(segment, 10)]);
    story.begin_cut(&[stream]);

    let (far_ahead, State { queues, streams, .. }) = (complete_through(OrderNumber(50)), &story.state);
    let completed =
        |durable| queues.admit_progress(segment.container, &far_ahead, durable, streams).unwrap().completed;
    assert_eq!(completed(OrderNumber(2)), [OrderNumber(2)]);
    assert_eq!(completed(OrderNumber(4)), [OrderNumber(2), OrderNumber(3)]);
}

#[test]
fn dead_container_holds_up_only_its_own_commits_and_its_queue_is_bounded() {
    let mut story = Story::default();
    story.limits.queue_weight = 4;
    let stream = story.create("payments", 2);
    story.open(stream);
    let [dead, live] = story.segments(stream)[..] else { unreachable!() };
    let stuck = [story.decided(&[(dead, 10)]), story.decided(&[(dead, 10)])];
    let free = story.decided(&[(live, 10)]);
    story.obey(live.container);
    assert_eq!(story.status(free), TxnStatus::Committed(CommitNumber(3)));
    assert_eq!(story.status(stuck[0]), TxnStatus::Committing);

    let held = story.closed(&[(dead, 10)]);
    assert_eq!(story.obstacle(held.txn), Some(Obstacle::Container(dead.container, stream)));
    assert_eq!(story.state.admit_cut(&[stream], &story.bounds()).unwrap_err().kind(), ErrorKind::NotApplied);
    story.obey(dead.container);
    assert_eq!(story.commit(held, &[(dead, 10)], &[]), Ok(CommitNumber(4)));
}

#[test]
fn sweep_follows_the_merges_spares_the_undecided_and_does_not_pile_up() {
    let mut story = Story::default();
    let stream = story.create("payments", 1);
    let segment = story.segments(stream)[0];
    let open = story.begin();
    assert!(story.state.admit_sweep(Uptime::default()).is_none());
    let first = story.decided(&[(segment, 10)]);
    assert!(story.state.admit_sweep(Uptime::default()).is_none(), "its merge may yet pull a shadow");
    story.obey_all();
    let second = story.decided(&[(segment, 10)]);
    story.apply(story.state.admit_sweep(Uptime::default()).unwrap());
    let third = story.begin();
    story.enact(story.state.transactions.admit_abort(third.txn)).unwrap();
    assert!(story.state.admit_sweep(Uptime::default()).is_none());

    let [Order::Merge { .. }, Order::Sweep(sweep)] = &story.obey_all()[..] else { panic!() };
    assert_eq!([open, first, second, third].map(|it| sweep.has_ended(it.txn)), [false, true, false, false]);
    assert!(story.state.admit_sweep(Uptime::default()).is_some());
}

#[test]
fn cuts_do_not_pile_up_behind_a_dead_container() {
    let mut story = Story::default();
    story.limits.cuts_under_way = 1;
    let stream = story.create("payments", 2);
    story.begin_cut(&[stream]);
    story.obey(CONTAINERS[0]);
    assert_eq!(story.state.admit_cut(&[stream], &story.bounds()).unwrap_err().kind(), ErrorKind::NotApplied);
    story.obey(CONTAINERS[1]);
    assert!(story.state.admit_cut(&[stream], &story.bounds()).is_ok());
}

#[test]
fn batch_is_bounded_but_never_empty() {
    let mut story = Story::default();
    let stream = story.create("payments", 1);
    let segment = story.segments(stream)[0];
    (0..3).for_each(|_| _ = story.decided(&[(segment, 10)]));
    let (_, queue) = story.state.queues.iter().next().unwrap();
    assert_eq!([1, 4, 99].map(|weight| queue.batch(queue.last(), weight).len()), [1, 2, 3]);
    assert_eq!(queue.batch(queue.obeyed().next(), 99).len(), 1);
}

#[test]
fn order_that_waits_is_overtaken_and_is_not_sent_again() {
    let mut story = Story::default();
    let (payments, audit) = (story.create("payments", 1), story.create("audit", 1));
    let [slow, quick] = [payments, audit].map(|it| story.decided(&[(story.segments(it)[0], 10)]));

    story.hear(
        CONTAINERS[0],
        &OrdersApplied { waiting: vec![OrderNumber(3)], ..complete_through(OrderNumber(4)) },
    );
    assert_eq!([slow, quick].map(|it| story.state.transactions.is_merging(it.txn)), [true, false]);
    assert_eq!(story.queued(CONTAINERS[0]), []);
    let (_, queue) = story.state.queues.iter().next().unwrap();
    assert_eq!(queue.obeyed(), OrderNumber(2), "the container must be asked again");

    story.hear(CONTAINERS[0], &complete_through(OrderNumber(4)));
    assert!(!story.state.transactions.is_merging(slow.txn));
}

#[test]
fn commit_of_any_size_is_let_in_below_the_bound_on_unmerged_bytes_and_none_above_it() {
    let mut story = Story::default();
    story.limits.unmerged_bytes = 100;
    let stream = story.create("payments", 2);
    let [behind, other] = story.segments(stream)[..] else { unreachable!() };
    story.decided(&[(behind, 99)]);
    story.decided(&[(behind, 5000)]);
    let (held, free) = (story.closed(&[(behind, 1), (other, 1)]), story.closed(&[(other, 1)]));
    assert_eq!(story.obstacle(held.txn), Some(Obstacle::Container(behind.container, stream)));
    assert_eq!(story.obstacle(free.txn), None);
    story.obey(behind.container);
    assert_eq!(story.obstacle(held.txn), None);
}

#[test]
fn queue_that_one_stream_has_filled_takes_an_even_share_of_another_streams_orders() {
    let mut story = Story::default();
    story.limits.queue_weight = 8;
    let (payments, audit) = (story.create("payments", 1), story.create("audit", 1));
    let [hog, other] = [payments, audit].map(|it| [(story.segments(it)[0], 10)]);
    (0..4).for_each(|_| _ = story.decided(&hog));
    let may_cut =
        |story: &Story| [payments, audit].map(|it| story.state.admit_cut(&[it], &story.bounds()).is_ok());
    assert_eq!(may_cut(&story), [false, true]);

    (0..2).for_each(|_| _ = story.decided(&other));
    let held = story.closed(&other);
    assert_eq!(story.obstacle(held.txn), Some(Obstacle::Container(CONTAINERS[0], audit)));
    assert_eq!(may_cut(&story), [false, false]);
}

#[test]
fn receipt_that_names_an_order_which_was_never_sent_is_turned_away_and_changes_nothing() {
    let mut story = Story::default();
    let stream = story.create("payments", 1);
    let (segment, writer) = (story.segments(stream)[0], story.begin());
    let sent = story.state.queues.get(segment.container).unwrap().last_released();
    let admit = |order| {
        let (receipt, voucher) = vouched(writer, &[(segment, 10)], &[]);
        let receipt = Receipt { obeyed: vec![(segment.container, order)], ..receipt };
        story.state.admit_receipt(writer.txn, receipt, voucher, &story.bounds())
    };
    assert!(matches!(admit(sent.next()), Err(Error::Unavailable(_))));
    assert!(matches!(admit(sent), Ok(Some(Record::HandIn(..)))));
}
