//! An append that a container holds stays there, for as long as its host runs and says so.

use std::time::Duration;

use anabranch_client::{Stream, Transaction};
use anabranch_sim::pipeline::Tuning;
use anabranch_world::{Conditions, Node, World};
use futures::future::join_all;

use crate::rig::{AGES, Rig, SECOND};

async fn flush(transaction: &mut Transaction, stream: &Stream, bytes: usize) {
    transaction.write(stream, "key", vec![0; bytes]).await.unwrap();
    transaction.flush().await.unwrap();
}

/// Forty transactions take turns at the narrow window of one container among four, for two seconds before `scenario`.
fn with_one_busy_host(scenario: impl AsyncFn(&Rig, &Node)) {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 4, ..Tuning::default() };
        tuning.host.bulk_window_bytes = 4000;
        let mut rig = Rig::start(&world, tuning, 1).await;
        world.set_conditions(Conditions { latency: SECOND / 200, ..Conditions::default() });
        // The client must know how quick the other hosts are, on this network.
        rig.client = rig.deployment.client().await;
        rig.stream = rig.client.stream("payments").await.unwrap();
        let wide = rig.client.create_stream("wide", 8, Default::default()).await.unwrap();
        let mut timed = rig.client.begin(AGES).await.unwrap();
        for key in 0..200_u8 {
            timed.write(&wide, [key], "").await.unwrap();
            if key % 100 == 99 {
                timed.flush().await.unwrap();
            }
        }
        let host = rig.owner_of(rig.segments().await[0].container).await;
        let press = async |_| {
            let mut transaction = rig.client.begin(AGES).await.unwrap();
            loop {
                flush(&mut transaction, &rig.stream, 10_000).await;
            }
        };
        let scenario = async {
            world.sleep(2 * SECOND).await;
            assert!(world.count("backpressure_signalled") > 100);
            assert_eq!(world.count("shadow_detoured"), 0);
            scenario(&rig, &host.node).await;
        };
        tokio::select! {
            biased;
            () = scenario => {}
            _ = join_all((0..40).map(press)) => unreachable!("the load never ends"),
        }
    });
}

#[test]
fn an_append_that_waits_a_second_for_its_turn_makes_no_detour() {
    with_one_busy_host(async |rig, _| {
        let (mut transaction, began) = (rig.client.begin(AGES).await.unwrap(), rig.world.elapsed());
        flush(&mut transaction, &rig.stream, 200_000).await;
        assert!(rig.world.elapsed() > began + SECOND);
        assert_eq!(rig.world.count("shadow_detoured"), 0);
    });
}

#[test]
fn a_host_that_freezes_while_it_holds_appends_is_gone_round_before_it_is_replaced() {
    with_one_busy_host(async |rig, host| {
        rig.world.node("registry").pause();
        host.pause();
        rig.world.sleep(Duration::from_millis(450)).await;
        assert!(rig.world.count("shadow_detoured") > 0);
    });
}

#[test]
fn a_host_that_loses_most_of_its_processor_time_is_gone_round() {
    with_one_busy_host(async |rig, host| {
        for _ in 0..10 {
            host.pause();
            rig.world.sleep(Duration::from_millis(70)).await;
            host.resume();
            rig.world.sleep(Duration::from_millis(30)).await;
        }
        assert!(rig.world.count("shadow_detoured") > 0);
    });
}
