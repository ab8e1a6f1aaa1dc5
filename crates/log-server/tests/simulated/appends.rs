//! Which writes a server takes, and when it says so.

use std::time::Duration;

use anabranch_model::{Error, LogId, Lsn};
use anabranch_wire::calls::log_server::{Entry, LimitWrites, MAX_ENTRY_BYTES, Stored};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;

use crate::rig::{PEN, Pen, QUIET, runs, with_server};

#[test]
fn an_append_is_taken_only_after_every_earlier_entry() {
    with_server(1, async |rig| {
        let pen = Pen { first: Lsn(10), ..PEN };
        assert_eq!(rig.append(pen, 11).await, Stored::Gap);
        rig.store(pen, 10..12).await;
        assert_eq!(rig.append(pen, 13).await, Stored::Gap);
        rig.write_back(pen, &pen.entries(13..14)).await;
        assert_eq!(rig.append(pen, 13).await, Stored::Gap, "holding it does not vouch for entry 12");
        rig.store(pen, 12..15).await;
        assert_eq!(rig.read(pen, 10..99).await, pen.entries(10..15));
    });
}

#[test]
fn a_repeat_is_answered_only_when_the_first_is_durable_and_is_not_stored_again() {
    with_server(2, async |rig| {
        rig.store(PEN, 0..1).await;
        rig.disk.stall(true);
        let (first, mut repeat) = (rig.append(PEN, 1), rig.append(PEN, 1));
        rig.idle().await;
        assert_eq!((&mut repeat).now_or_never(), None);
        assert_eq!(rig.read(PEN, 0..2).await, PEN.entries(0..1));
        rig.disk.stall(false);
        assert!(matches!((first.await, repeat.await), (Stored::Durable(_), Stored::Durable(_))));

        let before = rig.disk.copy();
        rig.store(PEN, 0..2).await;
        assert!(rig.disk.copy() == before);
    });
}

#[test]
fn writes_meant_for_an_earlier_boot_are_refused() {
    with_server(3, async |rig| {
        rig.store(PEN, 0..2).await;
        let earlier = rig.identity;
        rig.start().await;
        rig.identity = earlier;
        assert_eq!(rig.append(PEN, 2).await, Stored::Restarted);
        assert_eq!(rig.append(PEN, 1).await, Stored::Restarted);
        assert_eq!(rig.write_back(PEN, &PEN.entries(2..3)).await, Stored::Restarted);
    });
}

#[test]
fn write_backs_may_leave_gaps_which_survive_a_restart() {
    with_server(4, async |rig| {
        rig.write_back(PEN, &[PEN.entry(7), PEN.entry(2), PEN.entry(3), PEN.entry(3)]).await;
        assert!(rig.power_cycle().await);
        let tail = rig.fence(PEN).await;
        assert_eq!((runs(&tail.held), tail.end), (vec![(2, 4), (7, 8)], Lsn(8)));
        assert_eq!(rig.read(PEN, 2..8).await, PEN.entries(2..4));
        rig.write_back(PEN, &PEN.entries(0..9)).await;
        assert_eq!(rig.read(PEN, 0..99).await, PEN.entries(0..9));
    });
}

#[test]
fn appends_go_on_after_all_earlier_entries_were_truncated_and_their_files_used_again() {
    with_server(5, async |rig| {
        let other = Pen { log: LogId::Controller, ..PEN };
        rig.store(PEN, 0..20).await;
        rig.truncate(PEN, 20).await;
        rig.store(other, 0..60).await;
        assert_eq!(rig.disk.find(&PEN.entry(0).head), None);
        rig.store(PEN, 20..21).await;
        assert_eq!(runs(&rig.fence(PEN).await.held), [(20, 21)]);
    });
}

#[test]
fn the_largest_entry_and_an_empty_one_fit_whatever_the_size_of_a_file() {
    with_server(6, async |rig| {
        rig.settings.budget_bytes = 20 << 20;
        rig.start().await;
        let body = Bytes::from_iter((0..MAX_ENTRY_BYTES).map(|at| (at % 251) as u8));
        let entries = [
            Entry::new(Lsn(0), body.slice(..50_000), body.slice(50_000..)),
            Entry::new(Lsn(1), Bytes::new(), Bytes::new()),
        ];
        for entry in &entries {
            assert!(matches!(rig.send(PEN, entry.clone()).await, Ok(Stored::Durable(_))));
        }
        assert!(rig.power_cycle().await);
        assert!(rig.read(PEN, 0..2).await == entries);
    });
}

#[test]
fn an_entry_that_does_not_match_its_checksum_is_refused() {
    with_server(7, async |rig| {
        let swapped = Entry { body: PEN.entry(1).body, ..PEN.entry(0) };
        assert!(matches!(rig.send(PEN, swapped).await, Err(Error::Damaged(_))));
        let padded = Entry { body: [&PEN.entry(0).body[..], b"more"].concat().into(), ..PEN.entry(0) };
        assert!(matches!(rig.send(PEN, padded).await, Err(Error::Malformed(_))));
        assert!(matches!(rig.send(PEN, PEN.entry(u64::MAX)).await, Err(Error::Invalid(_))));
        assert_eq!(rig.fence(PEN).await.end, Lsn(0));
    });
}

#[test]
fn entries_that_arrive_during_a_write_share_the_next_sync() {
    with_server(8, async |rig| {
        let pen = Pen { body_bytes: 10, ..PEN };
        rig.store(pen, 0..1).await;
        rig.disk.slow_writes(Duration::from_secs(1));
        let began = rig.world.elapsed();
        join_all((1..50).map(|lsn| rig.append(pen, lsn))).await;
        assert!(rig.world.elapsed() - began < Duration::from_secs(3));
    });
}

#[test]
fn an_operator_can_cap_writes_stop_them_and_lift_the_cap() {
    with_server(9, async |rig| {
        let limit = |bytes_per_second| rig.peer.call(&LimitWrites { bytes_per_second });
        let pen = Pen { body_bytes: 10_000, ..PEN };
        limit(Some(50_000)).await.unwrap();
        let began = rig.world.elapsed();
        rig.store(pen, 0..20).await;
        let took = (rig.world.elapsed() - began).as_secs_f64();
        assert!((4.0..5.0).contains(&took), "200 KB and its overhead took {took} s");

        limit(Some(0)).await.unwrap();
        let mut held_back = rig.append(pen, 20);
        rig.world.sleep(Duration::from_secs(60)).await;
        assert_eq!((&mut held_back).now_or_never(), None);
        assert_eq!(rig.read(pen, 0..21).await, pen.entries(0..20));
        limit(None).await.unwrap();
        assert!(matches!(held_back.await, Stored::Durable(_)));
    });
}

/// A stale registry lets an epoch, and so a ledger's number, be used twice.
#[test]
fn a_different_entry_under_the_same_number_is_never_called_durable() {
    with_server(3, async |rig| {
        let other = |lsn| [Entry::new(Lsn(lsn), Bytes::new(), "another owner's".into())];
        let is_durable = |stored| matches!(stored, Stored::Durable(_));
        rig.store(PEN, 0..1).await;
        rig.disk.stall(true);
        let first = rig.append(PEN, 1);
        let resume = async {
            rig.idle().await;
            rig.disk.stall(false);
        };
        let arriving = other(1);
        let (while_arriving, ()) = futures::join!(rig.write_back(PEN, &arriving), resume);
        assert!(is_durable(first.await) && !is_durable(while_arriving));
        assert!(!is_durable(rig.write_back(PEN, &other(0)).await));
        rig.power_cycle().await;
        assert!(!is_durable(rig.write_back(PEN, &other(1)).await));
        assert_eq!(rig.read(PEN, 0..9).await, PEN.entries(0..2));
    });
}

#[test]
fn the_controllers_entries_overtake_events_and_each_log_keeps_its_order() {
    with_server(1, async |rig| {
        rig.disk.slow_writes(Duration::from_millis(20));
        let pens = [PEN, QUIET];
        let mut sent = Vec::from_iter((0..150).flat_map(|lsn| pens.map(|pen| rig.append(pen, lsn))));
        assert!(matches!(sent.pop().unwrap().await, Stored::Durable(_)));
        assert!(rig.read(PEN, 149..150).await.is_empty(), "the controller waited for all the events");
        for stored in join_all(sent).await {
            assert!(matches!(stored, Stored::Durable(_)), "{stored:?}");
        }
        for pen in pens {
            assert_eq!(rig.read(pen, 0..150).await, pen.entries(0..150));
        }
    });
}
