//! What clients and operators are told must be so: errors, latencies, and a transaction's state and timeout.

use anabranch_client::{ErrorKind, Settings};
use anabranch_sim::pipeline::{Draft, Tuning};
use anabranch_storage::file_store::Conditions;
use anabranch_world::World;

use crate::rig::{Rig, SECOND};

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
