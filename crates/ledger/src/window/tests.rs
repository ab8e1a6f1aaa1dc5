use anabranch_model::{BootId, Lineage};
use anabranch_wire::calls::log_server::Identity;

use super::*;

const ROOMY: LogSpace = LogSpace {
    free_bytes: 1 << 30,
    total_bytes: 1 << 30,
    budget_bytes: 1 << 31,
    largest_event_bytes: 1 << 28,
    control_bytes: 1 << 30,
    administration_bytes: 1 << 30,
    snapshot_bytes: 0,
};
const FULL: LogSpace = LogSpace { free_bytes: 0, ..ROOMY };
const OLD: LedgerNumber = LedgerNumber(1);
const NEW: LedgerNumber = LedgerNumber(2);

/// Each letter is a server.
fn ledger(number: LedgerNumber, first: Lsn, servers: &str) -> Ledger {
    let identity = Identity { boot: BootId(1), lineage: Lineage(1) };
    let members = servers.chars().map(|server| Member { server: name(server), identity }).collect();
    Ledger { number, first, copies: 3, members, stand_ins: Vec::new() }
}

fn name(server: char) -> NodeName {
    server.to_string().parse().unwrap()
}

fn window_of(entries: usize, max_lag_bytes: u64) -> Window {
    let mut window = Window::new(&ledger(OLD, Lsn(0), "abc"), vec![ROOMY; 3], max_lag_bytes);
    window.admit(&['a', 'b', 'c'].map(name));
    (0..entries).for_each(|_| _ = window.append(Bytes::new(), Bytes::new(), SpaceClass::Data));
    window
}

/// Gives what is acknowledged once these servers have stored up to `lsn`.
fn store(window: &mut Window, ledger: LedgerNumber, servers: &str, lsn: u64) -> u64 {
    servers.chars().for_each(|server| window.note_durable(ledger, &name(server), Lsn(lsn), ROOMY));
    window.acknowledged().0
}

#[test]
fn an_entry_is_acknowledged_at_a_quorum_and_kept_until_all_have_it() {
    let window = &mut window_of(3, u64::MAX);
    assert_eq!(store(window, OLD, "a", 2), 0);
    assert_eq!(store(window, OLD, "b", 1), 2);
    assert!(window.entry(Lsn(0)).is_some());
    assert_eq!(store(window, OLD, "c", 2), 3);
    assert!(window.entry(Lsn(1)).is_none() && window.entry(Lsn(2)).is_some());
}

#[test]
fn during_a_roll_an_entry_needs_a_quorum_of_both_ledgers() {
    let window = &mut window_of(3, u64::MAX);
    window.begin_roll(&ledger(NEW, Lsn(0), "cde"), vec![ROOMY; 3]);
    window.admit(&['d', 'e'].map(name));
    assert_eq!(store(window, OLD, "ab", 0), 0);
    assert_eq!(store(window, NEW, "de", 2), 1);
    window.finish_roll();
    assert_eq!(window.acknowledged(), Lsn(3));
}

#[test]
fn a_server_that_a_roll_brings_in_counts_only_once_it_is_admitted() {
    let window = &mut window_of(3, u64::MAX);
    window.begin_roll(&ledger(NEW, Lsn(0), "cde"), vec![ROOMY; 3]);
    store(window, OLD, "abc", 2);
    assert_eq!(store(window, NEW, "cde", 0), 0);
    window.admit(&[name('d')]);
    assert_eq!(store(window, NEW, "de", 2), 1);
    assert_eq!(window.follower(NEW, &name('e')).unwrap().health, Health::Broken);
}

#[test]
fn a_slow_third_copy_is_left_behind_before_it_exhausts_memory() {
    let window = &mut window_of(100, 10 * ENTRY_OVERHEAD_BYTES);
    store(window, OLD, "ab", 9);
    assert_eq!(window.follower(OLD, &name('c')).unwrap().health, Health::Well);
    store(window, OLD, "ab", 10);
    assert_eq!(window.follower(OLD, &name('c')).unwrap().health, Health::LeftBehind);
    assert_eq!(window.kept_bytes(), window.unacknowledged_bytes());
}

#[test]
fn late_answers_of_a_member_that_was_left_behind_cost_no_quorum() {
    let window = &mut window_of(100, 10 * ENTRY_OVERHEAD_BYTES);
    store(window, OLD, "ab", 20);
    store(window, OLD, "ac", 50);
    assert!(window.has_quorum());
    assert_eq!(store(window, OLD, "b", 50), 51);
}

#[test]
fn an_unacknowledged_entry_is_as_urgent_as_any_behind_it() {
    let window = &mut window_of(2, u64::MAX);
    window.append(Bytes::new(), Bytes::new(), SpaceClass::Reclaim);
    window.append(Bytes::new(), Bytes::new(), SpaceClass::Data);
    store(window, OLD, "ab", 0);
    let space_classes = [0, 1, 2, 3].map(|lsn| window.entry(Lsn(lsn)).unwrap().1);
    assert_eq!(space_classes, [SpaceClass::Data, SpaceClass::Reclaim, SpaceClass::Reclaim, SpaceClass::Data]);
}

#[test]
fn a_member_that_lags_may_use_the_reserve_once_relief_needs_it_for_a_quorum() {
    let window = &mut window_of(1, u64::MAX);
    store(window, OLD, "ab", 0);
    window.follower(OLD, &name('b')).unwrap().set_health(Health::OutOfTouch);
    assert_eq!(window.entry(Lsn(0)).unwrap().1, SpaceClass::Data);
    window.append(Bytes::new(), Bytes::new(), SpaceClass::Reclaim);
    assert_eq!(window.entry(Lsn(0)).unwrap().1, SpaceClass::Reclaim);
}

#[test]
fn a_new_owner_of_a_full_log_has_no_room_for_data_that_would_sink_into_the_reserve() {
    let allowance =
        |rooms: [LogSpace; 3]| Window::new(&ledger(OLD, Lsn(0), "abc"), rooms.into(), 0).allowance(0);
    assert!(allowance([ROOMY, ROOMY, ROOMY]).is_some());
    assert_eq!(allowance([FULL, ROOMY, ROOMY]), None);
}

#[test]
fn all_the_data_that_is_allowed_could_be_stored_twice() {
    let room = LogSpace { free_bytes: 100_000, total_bytes: 150_000, ..ROOMY };
    for unsent_bytes in (0..room.free_bytes).step_by(1000) {
        let mut window = Window::new(&ledger(OLD, Lsn(0), "abc"), vec![room; 3], 0);
        window.append(Bytes::new(), vec![0; 5000].into(), SpaceClass::Data);
        let allowed = window.allowance(unsent_bytes);
        assert!(allowed.is_none_or(|bytes| 2 * (5000 + unsent_bytes + bytes) <= room.free_bytes));
        assert!(allowed.is_some() || unsent_bytes > 10_000);
    }
}
