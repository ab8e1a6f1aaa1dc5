//! Key ranges behave as sets of hashes, up to the very ends of the key space.

use anabranch_model::{ContainerId, Epoch, KeyHash, KeyRange, Segment, SegmentId, StreamId, StreamMap};
use proptest::prelude::*;

const END: u64 = 1 << 32;

/// Crowded at the ends, so that ranges often touch and points often lie on their edges.
fn point() -> impl Strategy<Value = u64> {
    prop_oneof![0..4u64, END - 4..END, 0..END]
}

fn range() -> impl Strategy<Value = KeyRange> {
    (point(), point()).prop_map(|(a, b)| KeyRange::new(a.min(b), a.max(b) + 1).unwrap())
}

fn hash() -> impl Strategy<Value = KeyHash> {
    point().prop_map(|point| KeyHash(point as u32))
}

proptest! {
    #[test]
    fn an_intersection_holds_what_both_hold(a in range(), b in range(), hash in hash()) {
        let both = a.intersection(b);
        prop_assert_eq!(both.is_some_and(|both| both.contains(hash)), a.contains(hash) && b.contains(hash));
        prop_assert_eq!(a.overlaps(b), a.start() < b.end() && b.start() < a.end());
        prop_assert_eq!(a.covers(b), both == Some(b));
    }

    #[test]
    fn even_parts_join_into_the_whole(whole in range(), count in 1..300u32) {
        let parts: Vec<_> = whole.divide(count).collect();
        prop_assert_eq!(parts.len() as u64, whole.width().min(count.into()));
        prop_assert!(parts.iter().all(|part| part.width().abs_diff(parts[0].width()) <= 1));
        prop_assert_eq!(parts[1..].iter().try_fold(parts[0], |joined, part| joined.join(*part)), Some(whole));
        prop_assert_eq!(whole.join(parts[0]), None);
    }

    #[test]
    fn a_map_finds_the_segments_that_a_scan_would(count in 1..50u32, hash in hash(), range in range()) {
        let segment = |(range, id)| Segment { id: SegmentId(id), container: ContainerId(0), range };
        let segments: Vec<_> = KeyRange::ALL.divide(count).zip(0..).map(segment).collect();
        let map = StreamMap { stream: StreamId(0), epoch: Epoch(0), segments: segments.clone() };
        prop_assert!(map.segment_for(hash).range.contains(hash));
        for range in [range, map.segment_for(hash).range] {
            let scanned: Vec<_> = segments.iter().filter(|segment| segment.range.overlaps(range)).copied().collect();
            prop_assert_eq!(map.overlapping(range), scanned);
        }
    }
}
