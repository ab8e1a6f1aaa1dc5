//! A read-only cluster tells an offline backup which containers lack commits that were acknowledged.

use anabranch_model::{ContainerId, LogId};
use anabranch_registry::records::{LogRecord, Salvage};
use anabranch_sim::Process;
use anabranch_sim::pipeline::Tuning;
use anabranch_wire::calls::control::Lack;
use anabranch_world::World;

use crate::log_hazards::truncated_since_backup::{salvage, save_offline};
use crate::rig::{AGES, Rig, SECOND};

const KEYS: u32 = 10;

async fn restart_owners(rig: &Rig, meanwhile: impl Future) {
    let owners = [rig.deployment.hosts(), rig.deployment.controllers.clone()].concat();
    owners.iter().for_each(|process| process.crash());
    meanwhile.await;
    owners.iter().for_each(Process::start);
    rig.world.sleep(20 * SECOND).await;
}

async fn salvaged_and_lacking(rig: &Rig) -> (u32, Vec<(ContainerId, Lack)>) {
    (salvage(&rig.stream).await.unwrap(), rig.stream.describe().await.unwrap().lacking)
}

#[test]
fn a_commit_that_its_container_was_never_sent_is_salvaged_or_said_to_be_lacking() {
    for may_deliver_orders in [false, true] {
        World::run(0, async |world| {
            let rig = Rig::start(&world, Tuning::default(), 1).await;
            let other = rig.client.create_stream("other", 3, Default::default()).await.unwrap();
            let container = rig.segments().await[0].container;
            let mut transaction = rig.begin_filled(AGES, KEYS).await;
            transaction.flush().await.unwrap();
            rig.owner_of(container).await.crash();
            rig.deployment.finish("a commit", rig.commit(&mut transaction)).await;

            let declaration = Salvage { evidence: "a test".into(), may_deliver_orders };
            restart_owners(&rig, declaration.declare(&rig.deployment.registry())).await;
            let expected =
                if may_deliver_orders { (KEYS, vec![]) } else { (0, vec![(container, Lack::Merge)]) };
            assert_eq!(salvaged_and_lacking(&rig).await, expected);
            assert_eq!(other.describe().await.unwrap().lacking, []);
        });
    }
}

/// With `--believe-after`, only the orders show that the log has gone back.
#[test]
fn a_container_that_has_lost_a_merge_is_said_to_be_lacking() {
    World::run(0, async |world| {
        let mut tuning = Tuning::default();
        tuning.host.log.believe_after = Some(AGES);
        let rig = Rig::start(&world, tuning, 1).await;
        let (container, registry) = (rig.segments().await[0].container, rig.deployment.registry());
        let log = LogId::Container(container);
        let record = async || registry.get_patiently::<LogRecord>(&log).await.unwrap().unwrap();
        let old = record().await.value;
        restart_owners(&rig, async {}).await;
        rig.commit(&mut rig.begin_filled(AGES, KEYS).await).await.unwrap();
        world.sleep(5 * SECOND).await;
        let set_back = async {
            rig.deployment.cluster.make_keepers_forget().await;
            let newest = record().await;
            let set_back = LogRecord { owner: newest.value.owner, ..old };
            registry.swap(&log, Some(newest.revision), &set_back).await.unwrap();
        };
        restart_owners(&rig, set_back).await;
        assert_eq!(salvaged_and_lacking(&rig).await, (0, vec![(container, Lack::Orders)]));
        let (_, gaps) = save_offline(&rig, |_| {}).await;
        assert!(gaps.contains(&format!("container {container} has gone back in time")), "{gaps}");
    });
}
