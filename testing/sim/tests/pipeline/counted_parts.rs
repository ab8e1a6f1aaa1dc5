//! Commits that count their parts, and do not name them.

use anabranch_client::Error;
use anabranch_model::AbortReason;
use anabranch_wire::calls::control::{Commit, TxnStatus};
use anabranch_world::World;

use crate::raw::call;
use crate::rig::{AGES, Rig};

#[test]
fn a_commit_by_count_does_not_take_a_repeated_part_for_the_missing_one() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Default::default(), 1).await;
        let mut transfer = rig.client.begin(AGES).await.unwrap();
        transfer.hand_in().await.unwrap();
        let commit = async {
            for _ in 0..2 {
                let mut debit = rig.client.join_transaction(transfer.id()).await?;
                debit.write(&rig.stream, "card", "debit").await?;
                debit.hand_in().await?;
            }
            rig.client.commit_expecting(transfer.id(), Some(3)).await
        };
        let error = commit.await.expect_err("two debits were committed without the credit");
        assert!(matches!(error, Error::Aborted { .. } | Error::Invalid(_)), "{error}");
    });
}

#[test]
fn a_count_that_comes_before_the_receipts_needs_a_name_or_a_stream_for_each_part() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Default::default(), 1).await;
        let other = rig.client.create_stream("other", 1, Default::default()).await.unwrap();
        for (stream, is_named, commits) in
            [(&rig.stream, false, false), (&rig.stream, true, true), (&other, false, true)]
        {
            let mut parts = vec![rig.client.begin(AGES).await.unwrap()];
            let txn = parts[0].id();
            for (stream, name) in [(&rig.stream, "debit"), (stream, "credit")] {
                let mut part = rig.client.join_transaction(txn).await.unwrap();
                if is_named {
                    part.name_part(name).await.unwrap();
                }
                part.write(stream, name, name).await.unwrap();
                parts.push(part);
            }
            parts[0].write(&rig.stream, "bank", "fee").await.unwrap();
            rig.require_waiting("the commit", rig.client.commit_expecting(txn, Some(3))).await;
            for part in &mut parts {
                part.hand_in().await.unwrap();
            }
            let aborted = Error::Aborted { txn, reason: AbortReason::WrongParticipants };
            assert_eq!(rig.client.commit(txn).await.err(), (!commits).then_some(aborted));
        }
    });
}

/// A client of release 0.2.0 sends such a commit.
#[test]
fn the_controller_refuses_a_first_commit_by_id_that_expects_nothing() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Default::default(), 1).await;
        let mut debit = rig.begin_filled(AGES, 1).await;
        debit.hand_in().await.unwrap();
        let bare = Commit { txn: debit.id(), receipt: None, voucher: Default::default(), participants: None };
        assert_eq!(call(&rig, &bare).await, Err(Commit::expects_nothing(bare.txn)));
        assert_eq!(rig.client.outcome(bare.txn).await, Ok(TxnStatus::Open));
        let commit = rig.client.commit_expecting(bare.txn, Some(1)).await.unwrap();
        assert_eq!(call(&rig, &bare).await, Ok(commit));
    });
}
