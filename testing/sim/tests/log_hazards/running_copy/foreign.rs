//! What an original does about the objects that a copy has put into its storage.

use anabranch_sim::pipeline::COPY_STARTED;

use super::*;

type Objects = BTreeMap<String, Bytes>;

fn has_all(rig: &Rig, objects: &Objects) -> bool {
    let present = rig.deployment.objects();
    objects.iter().all(|(name, bytes)| present.get(name) == Some(bytes))
}

fn originals(rig: &Rig) -> impl Iterator<Item = Arc<anabranch_sim::Process>> {
    rig.deployment.cluster.processes().into_iter().filter(|it| !it.node.name().starts_with("files"))
}

/// The original cannot object. The copy has a home, as one of whole disks would, but no claim. It writes one key so many
/// times, and stops. Gives the objects that it has put.
async fn let_a_copy_put(rig: &Rig, times: usize) -> Objects {
    let (world, before) = (&rig.world, rig.deployment.objects());
    let copy = Copy::start_registry(rig, snapshots(rig));
    for process in originals(rig) {
        ["files-0", "copy-controller-0", "copy-host-0"]
            .iter()
            .for_each(|it| world.cut(&process.node, &world.node(it)));
    }
    copy.start_log_servers_and_controller().await;
    StorageClaim::make(&copy.registry()).await.unwrap();
    let host = copy.start_host(copy.originals_storage());
    world.sleep(20 * SECOND).await;
    let client = Client::connect_with(&world.env(), &[host], Default::default()).await.unwrap();
    let mut writer = client.stream("payments").await.unwrap().writer();
    for _ in 0..times {
        writer.write("key", "the copy's").await.unwrap().await.unwrap();
        world.sleep(5 * SECOND).await;
    }
    world.nodes().iter().filter(|it| it.name().starts_with("copy-")).for_each(|it| it.crash());
    world.heal();
    assert!(has_all(rig, &before), "the copy has changed the original's objects");
    let mut added = rig.deployment.objects();
    added.retain(|name, _| !before.contains_key(name));
    assert_eq!(added.len(), times);
    added
}

async fn accept_foreign(rig: &Rig) {
    StorageClaim::accept_foreign(&rig.world.env(), &rig.deployment.registry()).await.unwrap();
    DeletionClaim::make(&rig.deployment.registry(), false).await.unwrap();
}

/// After twenty objects the copy has deleted the original's badge, and after one only the object shows anything.
#[test]
fn an_original_that_starts_after_a_copy_has_put_objects_stops_until_they_are_accepted_and_then_keeps_them() {
    for times in [1, 20] {
        World::run(0, async |world| {
            let rig = original(&world).await;
            originals(&rig).for_each(|it| it.crash());
            let theirs = let_a_copy_put(&rig, times).await;
            world.env().count(COPY_STARTED);
            originals(&rig).for_each(|it| it.start());
            let starts = || rig.deployment.hosts().iter().map(|it| it.starts()).sum::<u64>();
            world.sleep(30 * SECOND).await;
            let before = starts();
            world.sleep(30 * SECOND).await;
            assert!(starts() > before, "the hosts have stopped refusing the storage");

            accept_foreign(&rig).await;
            write(&rig).await;
            rig.await_tiering().await;
            originals(&rig).for_each(|it| it.crash());
            originals(&rig).for_each(|it| it.start());
            let before = starts();
            world.sleep(30 * SECOND).await;
            assert_eq!(starts(), before, "the acceptance has not outlasted a power cut");
            assert_eq!(rig.audit().await, 2 * KEYS as usize);

            DeletionClaim::make(&rig.deployment.registry(), false).await.unwrap();
            rig.stream.delete().await.unwrap();
            world.sleep(30 * SECOND).await;
            assert!(rig.deployment.objects() == theirs, "{:?}", rig.deployment.objects().keys());
        });
    }
}

/// Only one of the three containers has a foreign object. The second time, the first acceptance must not count.
#[test]
fn a_running_original_that_finds_a_foreign_object_serves_but_changes_nothing_until_it_is_accepted() {
    World::run(0, async |world| {
        let rig = original(&world).await;
        for round in 1..=2 {
            let doomed = rig.client.create_stream("doomed", 3, Default::default()).await.unwrap();
            for key in 0..KEYS {
                doomed.writer().write(key.to_le_bytes(), "data").await.unwrap().await.unwrap();
            }
            world.sleep(20 * SECOND).await;
            let theirs = let_a_copy_put(&rig, 1).await;
            // A takeover begins with a listing.
            for host in rig.deployment.hosts() {
                host.crash();
                host.start();
            }
            world.sleep(20 * SECOND).await;

            let objects = rig.deployment.objects();
            write(&rig).await;
            doomed.delete().await.unwrap();
            world.sleep(30 * SECOND).await;
            assert!(rig.deployment.objects() == objects, "the storage has been changed");
            for report in rig.containers().await {
                assert!(
                    report.tiering_error.as_ref().is_some_and(|it| it.contains("never made")),
                    "{report:?}"
                );
            }

            accept_foreign(&rig).await;
            rig.await_tiering().await;
            world.sleep(20 * SECOND).await;
            let folder = format!("/stream-{}/", doomed.id());
            assert!(
                has_all(&rig, &theirs) && rig.deployment.objects().keys().all(|it| !it.contains(&folder))
            );
            assert_eq!(rig.audit().await, (1 + round) * KEYS as usize);
        }
    });
}

/// The copy's host passed its own challenge while the original was cut off, so only a fresh one can find the original.
#[test]
fn a_claim_for_a_running_copy_releases_nothing_once_the_original_is_back() {
    World::run(0, async |world| {
        let rig = original(&world).await;
        world.sleep(20 * SECOND).await;
        let (copy, objects) = (Copy::start_registry(&rig, snapshots(&rig)), rig.deployment.objects());
        for process in originals(&rig) {
            ["files-0", "copy-controller-0"].iter().for_each(|it| world.cut(&process.node, &world.node(it)));
        }
        copy.start_log_servers_and_controller().await;
        StorageClaim::make(&copy.registry()).await.unwrap();
        let host = copy.start_host(copy.originals_storage());
        world.sleep(30 * SECOND).await;
        originals(&rig).for_each(|it| world.mend(&it.node, &world.node("files-0")));
        world.sleep(10 * SECOND).await;

        copy.claim_storage().await;
        assert!(copy.delete_stream(host).await, "the copy does not work");
        require_unharmed(&rig, objects).await;
    });
}
