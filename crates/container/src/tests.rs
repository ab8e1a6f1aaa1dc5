//! The parts of a container that decide something by themselves.

use std::time::{Duration, Instant};

use anabranch_ledger::LogSpace;
use anabranch_model::{KeyHash, Offset, SegmentId};

use super::append::admission::Class;
use super::append::throttle::Throttle;
use super::load::Load;

/// Offers 500 MB/s for a minute to a 1 GB log. Gives the last second's rate, and the least room ever left.
fn throttled(drain_bytes_per_ms: u64) -> (u64, u64) {
    #[expect(clippy::disallowed_methods, reason = "only differences from it are used")]
    let start = Instant::now();
    let mut room = LogSpace { free_bytes: 1_000_000_000, total_bytes: 1_000_000_000, ..LogSpace::default() };
    let (mut throttle, mut last_second_bytes, mut least_bytes) = (Throttle::new(start), 0, u64::MAX);
    for ms in 0..60_000 {
        throttle.update(start + Duration::from_millis(ms), room, 0.0, [Some(10_000), None]);
        for _ in 0..50 {
            if throttle.allows(Class::Bulk, 10_000) {
                throttle.spend(Class::Bulk, 10_000);
                room.free_bytes -= 10_000;
                last_second_bytes += if ms >= 59_000 { 10_000 } else { 0 };
            }
        }
        least_bytes = least_bytes.min(room.free_bytes);
        room.free_bytes = (room.free_bytes + drain_bytes_per_ms).min(room.total_bytes);
    }
    (last_second_bytes, least_bytes)
}

#[test]
fn writers_slow_to_the_rate_at_which_tiering_drains() {
    assert_eq!(throttled(600_000).0, 500_000_000);
    assert!(throttled(20_000).0.abs_diff(20_000_000) < 200_000);
}

#[test]
fn the_log_keeps_some_room_when_tiering_stops() {
    let (bytes_per_s, least_room_bytes) = throttled(0);
    assert!(bytes_per_s < 500_000 && least_room_bytes > 10_000_000, "{bytes_per_s} {least_room_bytes}");
}

#[test]
fn room_that_snapshots_hold_slows_no_writer_and_writes_still_stop_with_as_much_to_spare() {
    #[expect(clippy::disallowed_methods, reason = "no time passes")]
    let now = Instant::now();
    let rate = |free_bytes, snapshot_bytes| {
        let room = LogSpace { free_bytes, total_bytes: 64_000, snapshot_bytes, ..LogSpace::default() };
        let mut throttle = Throttle::new(now);
        throttle.update(now, room, 0.0, [None, None]);
        throttle.bytes_per_s()
    };
    assert!(rate(24_000, 0).is_some());
    assert_eq!(rate(24_000, 20_000), None);
    for snapshot_bytes in [0, 20_000, 64_000, u64::MAX] {
        assert!(rate(7_000, snapshot_bytes).is_some_and(|rate| rate > 0.0));
        assert_eq!(rate(999, snapshot_bytes), Some(0.0));
    }
}

#[test]
fn a_key_with_most_of_the_events_is_noticed_and_even_traffic_is_not() {
    let share = |hot_in_ten: u32| {
        let mut load = Load::default();
        (0..1000)
            .for_each(|event| load.note_event(KeyHash(if event % 10 < hot_in_ten { 0 } else { event + 1 })));
        load.report(SegmentId(1), Offset(0)).hottest_key_share
    };
    assert!((share(7) - 0.7).abs() < 0.02);
    assert!(share(0) < 0.01);
}
