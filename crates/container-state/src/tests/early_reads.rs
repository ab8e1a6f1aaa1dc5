//! Which merges readers see before they are durable.

use super::layout::{merge, to_shadow};
use super::*;
use crate::Tails;

#[test]
fn no_merge_is_shown_early_until_the_last_pull_is_durable_and_no_tail_goes_back() {
    let (mut bench, id, event) = (Bench::default(), SegmentId(1), event(b"a"));
    let segment = Segment { id, container: ContainerId(0), range: KeyRange::ALL };
    bench.order(Order::Create { name: None, stream: STREAM, segment, is_open: false });
    let mut tails = Tails::new(&bench.state);
    let shown = |tails: &mut Tails| tails.read_from(id, Offset(0)).0.length.0 / event.len() as u64;
    let mut merge_at = |tails: &mut Tails, lsn| {
        bench.append(1, to_shadow(lsn, 0), &event).unwrap();
        bench.order(merge(lsn, 1, event.len()));
        tails.expect_merge(Lsn(lsn), id, &bench.state);
        shown(tails)
    };
    assert_eq!(merge_at(&mut tails, 1), 1);
    tails.expect_pull(Lsn(2));
    tails.advance(Lsn(2));
    assert_eq!(merge_at(&mut tails, 3), 1);
    tails.advance(Lsn(3));
    assert_eq!(merge_at(&mut tails, 4), 3);
    tails.advance(Lsn(4));
    assert_eq!(shown(&mut tails), 3);
}
