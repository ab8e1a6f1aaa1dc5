//! An owner that has been fenced writes nothing more, and its successor sees all that it did write.

use anabranch_model::{LedgerNumber, Lsn, OwnerEpoch};
use anabranch_wire::calls::log_server::{Fence, Stored, Superseded};
use futures::FutureExt;

use crate::rig::{PEN, Pen, QUIET, runs, with_server};

const SUCCESSOR: Pen = Pen { owner: OwnerEpoch(2), ..PEN };

#[test]
fn a_fence_holds_for_ledgers_that_the_server_has_not_seen() {
    with_server(1, async |rig| {
        let tail = rig.fence(SUCCESSOR).await;
        assert_eq!((tail.held, tail.end, tail.identity, tail.damaged), (vec![], Lsn(0), rig.identity, false));
        assert_eq!(rig.append(PEN, 0).await, Stored::Fenced);
        assert_eq!(rig.append(Pen { ledger: LedgerNumber(9), ..PEN }, 0).await, Stored::Fenced);
        assert_eq!(rig.write_back(PEN, &PEN.entries(0..1)).await, Stored::Fenced);
        assert_eq!(rig.survey(PEN, 0).await.fence, SUCCESSOR.owner);
        rig.store(QUIET, 0..1).await;
    });
}

#[test]
fn a_fence_outlives_the_deletion_of_its_ledger() {
    with_server(2, async |rig| {
        rig.store(PEN, 0..20).await;
        rig.fence(SUCCESSOR).await;
        let holdings = rig.truncate(Pen { ledger: LedgerNumber(2), ..SUCCESSOR }, 20).await;
        assert_eq!(holdings.held, []);
        rig.idle().await;
        assert_eq!(rig.append(PEN, 20).await, Stored::Fenced);
        assert_eq!(rig.append(PEN, 0).await, Stored::Fenced);
    });
}

#[test]
fn a_deleted_ledger_takes_no_append_even_where_no_fence_arrived() {
    with_server(3, async |rig| {
        rig.store(PEN, 0..2).await;
        rig.truncate(Pen { ledger: LedgerNumber(2), ..SUCCESSOR }, 5).await;
        assert_eq!(rig.append(PEN, 2).await, Stored::Gap);
    });
}

#[test]
fn a_fence_takes_effect_at_once_but_is_answered_behind_the_writes_that_were_accepted() {
    with_server(4, async |rig| {
        rig.store(PEN, 0..1).await;
        rig.disk.stall(true);
        let accepted = [rig.append(PEN, 1), rig.append(PEN, 2)];
        let mut fence = rig.fence(SUCCESSOR);
        assert_eq!(rig.append(PEN, 3).await, Stored::Fenced);
        assert_eq!(rig.fence(QUIET).await.end, Lsn(0), "another log does not wait");
        rig.idle().await;
        assert_eq!((&mut fence).now_or_never(), None);

        rig.disk.stall(false);
        let tail = fence.await;
        assert_eq!((runs(&tail.held), tail.end, tail.acknowledged), (vec![(0, 3)], Lsn(3), Lsn(2)));
        for stored in accepted {
            assert!(matches!(stored.await, Stored::Durable(_)));
        }
    });
}

#[test]
fn a_later_owners_write_fences_as_well() {
    with_server(5, async |rig| {
        rig.store(Pen { ledger: LedgerNumber(2), ..SUCCESSOR }, 0..1).await;
        assert_eq!(rig.append(PEN, 0).await, Stored::Fenced);
        rig.write_back(Pen { owner: OwnerEpoch(3), ..PEN }, &[]).await;
        let fence = Fence { log: PEN.log, owner: SUCCESSOR.owner, ledger: PEN.ledger };
        assert_eq!(rig.peer.call(&fence).await, Ok(Err(Superseded)));
    });
}

#[test]
fn truncation_never_lowers_a_ledgers_end_even_across_a_restart() {
    with_server(6, async |rig| {
        rig.store(PEN, 0..5).await;
        rig.store(Pen { body_bytes: 1500, ..QUIET }, 0..20).await;
        rig.truncate(PEN, 5).await;
        rig.truncate(QUIET, 20).await;
        rig.store(Pen { body_bytes: 1500, ..QUIET }, 20..60).await;
        assert_eq!(rig.disk.find(&PEN.entry(4).head), None);
        assert!(rig.power_cycle().await);
        let tail = rig.fence(SUCCESSOR).await;
        assert_eq!((tail.held, tail.end), (vec![], Lsn(5)));
    });
}
