//! A transaction never commits without one of its writes, whatever the program does with that write's error.

use anabranch_client::{AbortReason, Client, Error, Stream, Transaction, TxnStatus};
use futures::FutureExt;

use crate::SECOND;
use crate::events::read;
use crate::rig::run_with;

#[derive(Clone, Copy, Debug)]
enum Loss {
    Refused,
    NeverPolled,
    CancelledWhileWaiting,
}

const LOSSES: [Loss; 3] = [Loss::Refused, Loss::NeverPolled, Loss::CancelledWhileWaiting];

async fn lose_a_write(client: &Client, transaction: &mut Transaction, stream: &Stream, loss: Loss) {
    match loss {
        Loss::Refused => assert!(transaction.write(stream, vec![0; 1 << 20], "credit").await.is_err()),
        Loss::NeverPolled => drop(transaction.write(stream, "key", "credit")),
        Loss::CancelledWhileWaiting => {
            client.disconnect_for(SECOND);
            while transaction.write(stream, "key", vec![0; 1 << 20]).now_or_never().is_some() {}
        }
    }
}

fn is_for_the_write(error: Error) -> bool {
    matches!(error, Error::Aborted { reason: AbortReason::WriteFailed, .. })
}

#[test]
fn a_write_that_fails_or_is_cancelled_aborts_its_transaction() {
    run_with(false, 3, 1, async |cluster| {
        let (stream, client) = (cluster.stream("transfers", 1).await, cluster.client("payer").await);
        let own = client.stream("transfers").await.unwrap();
        for (loss, writes_again) in LOSSES.into_iter().flat_map(|loss| [(loss, false), (loss, true)]) {
            let mut transaction = client.begin(600 * SECOND).await.unwrap();
            transaction.write(&own, "key", "debit").await.unwrap();
            lose_a_write(&client, &mut transaction, &own, loss).await;
            if writes_again {
                assert!(transaction.write(&own, "key", "fee").await.is_err_and(is_for_the_write), "{loss:?}");
            }
            assert!(transaction.commit().await.is_err_and(is_for_the_write), "{loss:?}");
            assert!(matches!(client.outcome(transaction.id()).await, Ok(TxnStatus::Aborted(_))));
        }
        assert!(read(&stream).await.is_empty());
    });
}

#[test]
fn a_part_that_has_lost_a_write_aborts_the_other_parts_too() {
    run_with(false, 3, 1, async |cluster| {
        let (stream, client) = (cluster.stream("transfers", 1).await, cluster.client("payer").await);
        let own = client.stream("transfers").await.unwrap();
        for loss in LOSSES {
            let mut first = client.begin(600 * SECOND).await.unwrap();
            let mut second = client.join_transaction(first.id()).await.unwrap();
            first.write(&own, "key", "debit").await.unwrap();
            lose_a_write(&client, &mut second, &own, loss).await;
            assert!(second.hand_in().await.is_err_and(is_for_the_write), "{loss:?}");
            assert!(matches!(first.commit().await, Err(Error::Aborted { .. })));
        }
        assert!(read(&stream).await.is_empty());
    });
}
