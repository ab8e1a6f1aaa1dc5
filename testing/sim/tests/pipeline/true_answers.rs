//! What clients and operators are told must be so: errors, latencies, and a transaction's state and timeout.

use anabranch_client::{AbortReason, Error, ErrorKind, Settings, TxnStatus};
use anabranch_model::Latencies;
use anabranch_sim::pipeline::{Draft, Tuning};
use anabranch_storage::file_store::Conditions;
use anabranch_world::World;

use crate::rig::{AGES, Rig, SECOND};

#[test]
fn a_writer_that_gives_up_on_a_full_log_does_not_say_try_again_of_events_that_are_stored_later() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        (tuning.shape.budget_bytes, tuning.shape.file_bytes) = (4 << 20, 64 << 10);
        let rig = Rig::start(&world, tuning, 4).await;
        rig.deployment.set_storage(Conditions { outage: true, ..Conditions::default() }).await;
        let settings =
            Settings { write_deadline: Some(5 * SECOND), write_buffer_bytes: 1 << 20, ..Settings::default() };
        let stream = rig.deployment.client_with(settings).await.stream("payments").await.unwrap();
        let (mut writer, author, mut acks) = (stream.writer(), rig.history.new_author(), Vec::new());
        let stopped = loop {
            let Draft { id, key, payload } = rig.history.draft(author, &stream, acks.len() as u32 % 64, 4000);
            match writer.write(key, payload).await {
                Ok(ack) => acks.push((id, ack)),
                Err(error) => break error,
            }
        };
        let (mut errors, mut acknowledged) = (vec![stopped, writer.flush().await.unwrap_err()], 0);
        for (id, ack) in acks {
            let answer = ack.await;
            rig.history.settle(id, &answer);
            acknowledged += usize::from(answer.is_ok());
            errors.extend(answer.err().filter(|error| error.kind() == ErrorKind::Unknown));
        }

        rig.deployment.set_storage(Conditions::default()).await;
        rig.deployment.finish("a later write", rig.write(64, 10)).await;
        assert!(rig.audit().await > acknowledged + 64, "no event was waiting at the host");
        for error in errors {
            assert!(
                error.kind() == ErrorKind::Unknown && !error.to_string().contains("try again"),
                "{error}"
            );
        }
    });
}

/// As the status page gets them, once every host has reported.
async fn acknowledgements(rig: &Rig) -> Vec<Latencies> {
    rig.world.sleep(5 * SECOND).await;
    rig.client.status().await.unwrap().hosts.into_iter().map(|host| host.acknowledgements).collect()
}

fn count(latencies: &[Latencies]) -> u64 {
    latencies.iter().flat_map(|host| host.counts).sum()
}

#[test]
fn each_write_is_counted_as_one_acknowledgement_whether_it_is_relayed_or_a_datagram() {
    const WRITES: u32 = 40;
    for datagrams in [false, true] {
        World::run(0, async |world| {
            let rig = Rig::start(&world, Tuning { hosts: 3, ..Tuning::default() }, 6).await;
            let client = rig.deployment.client_with(Settings { datagrams, ..Settings::default() }).await;
            let mut writer = client.stream("payments").await.unwrap().writer();
            for key in 0..WRITES {
                rig.send(&mut writer, key..key + 1, 10).await.await.unwrap();
                world.sleep(SECOND).await;
            }
            assert_eq!(count(&acknowledgements(&rig).await), u64::from(WRITES));
        });
    }
}

#[test]
fn a_transactions_deferred_writes_are_not_counted_as_acknowledgements() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        (tuning.host.object_bytes, tuning.host.tier_after) = (1 << 20, AGES);
        let rig = Rig::start(&world, tuning, 4).await;
        let mut transaction = rig.client.begin(AGES).await.unwrap();
        transaction.expect_flush_in(10 * SECOND);
        for key in 0..300_u32 {
            transaction.write(&rig.stream, key.to_le_bytes(), [0; 1000]).await.unwrap();
        }
        world.sleep(10 * SECOND).await;
        rig.write(1, 10).await.unwrap();
        let latencies = acknowledgements(&rig).await;
        assert!(world.count("log_bypassed") > 0);
        assert!(count(&latencies) == 1 && latencies[0].sum_us < 50_000, "{latencies:?}");
    });
}

#[test]
fn a_write_that_is_turned_away_is_not_counted_as_an_acknowledgement() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning { hosts: 1, ..Tuning::default() }, 1).await;
        rig.stream.delete().await.unwrap();
        world.sleep(SECOND).await;
        rig.write(1, 10).await.unwrap_err();
        assert_eq!(count(&acknowledgements(&rig).await), 0);
    });
}

#[test]
fn a_transaction_that_can_still_abort_is_never_said_to_be_committing() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 1).await;
        let mut transaction = rig.begin_filled(5 * SECOND, 1).await;
        let txn = transaction.id();
        let _silent = rig.client.join_transaction(txn).await.unwrap();
        assert!(world.env().timeout(SECOND, transaction.commit()).await.is_none());
        assert_eq!(rig.client.outcome(txn).await, Ok(TxnStatus::Preparing));
        assert_eq!(rig.client.transactions().await.unwrap()[0].status, TxnStatus::Preparing);
        assert_eq!(transaction.commit().await, Err(Error::Aborted { txn, reason: AbortReason::TimedOut }));
    });
}

#[test]
fn a_timeout_does_not_run_while_no_controller_leads() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 1).await;
        let (mut prompt, mut tardy) =
            (rig.begin_filled(3 * SECOND, 1).await, rig.begin_filled(3 * SECOND, 1).await);
        rig.deployment.controllers.iter().for_each(|controller| controller.crash());
        world.sleep(60 * SECOND).await;
        rig.deployment.controllers.iter().for_each(|controller| controller.start());
        rig.deployment.finish("the commit", rig.commit(&mut prompt)).await;
        world.sleep(5 * SECOND).await;
        let aborted = Error::Aborted { txn: tardy.id(), reason: AbortReason::TimedOut };
        assert_eq!(rig.commit(&mut tardy).await, Err(aborted));
        assert_eq!(rig.audit().await, 1);
    });
}
