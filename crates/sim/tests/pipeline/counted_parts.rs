//! Commits that count their parts, and do not name them.

use anabranch_client::Error;
use anabranch_world::World;

use crate::rig::{AGES, Rig};

#[test]
#[should_panic(expected = "two debits were committed without the credit")] // Known bug 630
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
