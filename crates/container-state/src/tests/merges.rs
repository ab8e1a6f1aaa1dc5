//! Merges that wait for their pieces, and what waits behind them.

use anabranch_model::{CommitNumber, OrderNumber, Participant, ShadowId, ShadowPart, TxnId};
use anabranch_wire::calls::orders::Piece;

use super::layout::{merge, sweep, to_shadow};
use super::marks::numbered;
use super::*;

const HOLDER: ContainerId = ContainerId(7);

fn merge_of_detour(txn: u64, segment: u64, length: usize) -> Order {
    let (segment, length) = (SegmentId(segment), Offset(length as u64));
    let shadow =
        ShadowId { txn: TxnId(txn), origin: segment, participant: Participant(0), part: ShadowPart(1) };
    let pieces = vec![Piece { segment, shadow, holder: HOLDER, length }];
    Order::Merge { commit: CommitNumber(txn), stream: STREAM, pieces }
}

impl Bench {
    /// What the holder's answer would bring for the transaction's piece.
    fn pulled(&self, txn: u64, events: &[u8]) -> Source {
        let (piece, _, range) =
            self.state.pulls_from(HOLDER, STREAM).find(|it| it.2.shadow.txn == TxnId(txn)).unwrap();
        Source::Pulled { piece, from: range.from, to: range.from + events.len() as u64 }
    }

    fn pull(&mut self, txn: u64, events: &[u8]) {
        self.append(1, self.pulled(txn, events), events).unwrap();
    }
}

#[test]
fn later_orders_for_a_segment_wait_behind_its_pull_and_other_segments_do_not() {
    let (mut bench, [first, second]) = (Bench::with_segments(2), [event(b"first"), event(b"second")]);
    bench.order(merge_of_detour(1, 1, first.len()));
    for (txn, segment) in [(2, 1), (3, 2)] {
        bench.append(segment, to_shadow(txn, 0), &second).unwrap();
        bench.order(merge(txn, segment, second.len()));
    }
    bench.order(Order::Measure { segments: vec![SegmentId(1)] });
    assert_eq!([1, 2].map(|it| bench.read(it, 0..1000).unwrap()), [Vec::new(), second.clone()]);
    assert_eq!(bench.state.results().waiting, [3, 4, 6].map(OrderNumber));

    bench.restart_from_snapshot();
    bench.pull(1, &first);
    let (both, results) = ([first, second].concat(), bench.state.results());
    assert_eq!(results.lengths, [(OrderNumber(6), SegmentId(1), Offset(both.len() as u64))]);
    assert_eq!((bench.read(1, 0..1000).unwrap(), results.waiting), (both, Vec::new()));
}

#[test]
fn pieces_are_merged_whole_once_and_in_order_however_they_arrive() {
    let (mut bench, [a, b, c]) = (Bench::with_segments(1), [b"a", b"b", b"c"].map(|it| event(it)));
    bench.order(merge_of_detour(1, 1, a.len() + b.len()));
    bench.order(merge_of_detour(2, 1, c.len()));
    bench.pull(2, &c);
    let repeated = bench.pulled(1, &a);
    (0..2).for_each(|_| _ = bench.append(1, repeated, &a).unwrap());
    assert!(bench.read(1, 0..1000).unwrap().is_empty());
    bench.pull(1, &b);
    assert_eq!(bench.read(1, 0..1000).unwrap(), [a, b, c].concat());
}

#[test]
fn shadow_that_waits_to_be_merged_is_beyond_late_appends_and_sweeps() {
    let (mut bench, [pulled, named]) = (Bench::with_segments(1), [event(b"pulled"), event(b"named")]);
    bench.order(merge_of_detour(1, 1, pulled.len()));
    bench.append(1, to_shadow(2, 0), &named).unwrap();
    bench.order(merge(2, 1, named.len()));
    bench.append(1, to_shadow(2, named.len()), &event(b"late")).unwrap();
    bench.order(sweep(3, []));
    bench.pull(1, &pulled);
    assert_eq!(bench.read(1, 0..1000).unwrap(), [pulled, named].concat());
}

#[test]
fn stream_opens_only_when_the_merges_before_the_opening_are_done() {
    let (mut bench, pulled) = (Bench::default(), event(b"pulled"));
    let segment = Segment { id: SegmentId(1), container: ContainerId(0), range: KeyRange::ALL };
    bench.order(Order::Create { name: None, stream: STREAM, segment, is_open: false });
    bench.order(merge_of_detour(1, 1, pulled.len()));
    bench.order(Order::Open { stream: STREAM });
    assert!(bench.state.is_closed(STREAM));
    bench.pull(1, &pulled);
    assert!(!bench.state.is_closed(STREAM));
}

#[test]
fn deletion_cancels_what_waits_and_frees_what_was_pulled() {
    let (mut bench, half) = (Bench::with_segments(1), event(b"half"));
    bench.order(merge_of_detour(1, 1, 2 * half.len()));
    bench.order(Order::Measure { segments: vec![SegmentId(1)] });
    bench.pull(1, &half);
    bench.order(Order::Delete { stream: STREAM });
    let results = bench.state.results();
    assert!(results.waiting.is_empty() && results.lengths.is_empty() && bench.state.holders().is_empty());
    assert_eq!(bench.state.runs().logged_extents(), 0);
}

#[test]
fn deletion_does_not_look_at_what_other_streams_hold() {
    let (mut bench, doomed) = (Bench::with_segments(1), StreamId(2));
    let segment = Segment { id: SegmentId(2), container: ContainerId(0), range: KeyRange::ALL };
    bench.order(Order::Create { name: None, stream: doomed, segment, is_open: true });
    for segment in [1, 2] {
        bench.append(segment, to_shadow(9, 0), &event(b"hidden")).unwrap();
        bench.append(segment, numbered(1, 0, 1..=1, 1), &event(b"plain")).unwrap();
        bench.order(merge_of_detour(segment, segment, 100));
    }

    // Whatever asked which stream a shadow, a step or a pull belongs to would now panic.
    let State { segments, shadows, runs, .. } = &mut bench.state;
    segments.remove(&SegmentId(1));
    runs.remove(shadows.values().next().unwrap().run);
    bench.order(Order::Delete { stream: doomed });

    let State { shadows, steps, pulls, marks, .. } = &bench.state;
    assert_eq!([shadows.len(), steps.len(), pulls.len(), marks.anonymous.held().total() as usize], [1; 4]);
    assert_eq!(bench.state.results().waiting, [OrderNumber(3)]);
}
