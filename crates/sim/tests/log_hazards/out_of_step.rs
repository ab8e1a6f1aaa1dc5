//! One log goes back to before its last takeover, in a way that the log servers' marks do not show. The controller and
//! a container then disagree about which orders there have been.

use std::sync::Arc;

use anabranch_model::{LogId, Result};
use anabranch_registry::Location;
use anabranch_registry::records::LogRecord;
use anabranch_sim::Process;
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;

use crate::rig::{AGES, Rig, SECOND};

async fn commit(rig: &Rig) -> Result<()> {
    let mut transaction = rig.client.begin(AGES).await?;
    transaction.write(&rig.stream, "key", "event").await?;
    transaction.commit().await.map(drop)
}

async fn restart(rig: &Rig, processes: &[Arc<Process>]) {
    processes.iter().for_each(|process| process.crash());
    processes.iter().for_each(Process::start);
    rig.world.sleep(20 * SECOND).await;
}

fn set_back(seed: u64, is_controllers: bool) {
    World::run(seed, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 1).await;
        let registry = Location::Embedded(world.node("registry").address(7400)).connect(&world.env());
        let (log, owners) = match is_controllers {
            true => (LogId::Controller, rig.deployment.controllers.clone()),
            false => (LogId::Container(rig.segments().await[0].container), rig.deployment.hosts()),
        };
        let record = async || registry.get_patiently::<LogRecord>(&log).await.unwrap().unwrap();
        commit(&rig).await.unwrap();
        world.sleep(5 * SECOND).await;
        let old = record().await.value;
        restart(&rig, &owners).await;
        for _ in 0..3 {
            commit(&rig).await.unwrap();
        }
        world.sleep(5 * SECOND).await;

        owners.iter().for_each(|process| process.crash());
        let newest = record().await;
        let set_back = LogRecord { owner: newest.value.owner, ..old };
        registry.swap(&log, Some(newest.revision), &set_back).await.unwrap();
        restart(&rig, &owners).await;

        let nodes = [rig.deployment.hosts(), rig.deployment.controllers.clone()].concat();
        for _ in 0..2 {
            let created = rig.client.create_stream("fresh", 1, Default::default());
            let created = world.env().timeout(60 * SECOND, created).await.map(|it| it.map(drop));
            let refusal = created.expect("a creation hangs").expect_err("a stream's ids were used again");
            assert!(refusal.to_string().contains("read-only"), "{refusal}");
            assert!(commit(&rig).await.is_err(), "a commit was answered that can never be merged");
            assert!(rig.write(1, 10).await.is_err(), "an event was acknowledged");
            let whole = world.env().timeout(10 * SECOND, rig.client.wait_until_whole(1, |_| {})).await;
            assert!(whole.is_none(), "{whole:?}");
            restart(&rig, &nodes).await;
        }
    });
}

#[test]
fn a_cluster_takes_nothing_more_once_a_container_has_orders_that_the_controllers_log_lacks() {
    (0..5).for_each(|seed| set_back(seed, true));
}

#[test]
fn a_cluster_takes_nothing_more_once_a_container_has_lost_orders_that_it_had_accepted() {
    (0..5).for_each(|seed| set_back(seed, false));
}
