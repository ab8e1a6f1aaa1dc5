//! A host that shares its machine with one of the file store's instances.

use anabranch_storage::LongTerm;
use anabranch_storage::file_store::{self, FileStore, MemoryBackend};
use anabranch_world::World;

use crate::SECOND;
use crate::edges::small_cluster::SmallCluster;
use crate::events::{read, require_exactly, write};
use crate::rig::PORT;

#[test]
fn objects_stay_on_their_hosts_machine_and_a_later_owner_elsewhere_reads_them_there() {
    World::run(0, async |world| {
        let (cluster, backend) = (SmallCluster::start(&world), MemoryBackend::default());
        let (first, second) = (world.node("host-0"), world.node("host-1"));
        let files = vec![world.node("small-files-0").address(PORT), first.address(PORT + 1)];
        let start_local_instance = || {
            let (backend, address) = (backend.clone(), files[1].clone());
            first.start(|env| async move {
                _ = file_store::serve(&env, backend, Default::default(), env.listen(&address).await.unwrap())
                    .await;
            });
        };
        let objects_in = async |place| {
            let listing = FileStore::new(&world.env(), &files).list_place(place, "").await.unwrap();
            listing.keys().filter(|name| name.contains("/stream-")).count()
        };
        start_local_instance();
        cluster.start_host_with_storage(&first, files.clone());
        let stream =
            cluster.client(&first).await.create_stream("events", 1, Default::default()).await.unwrap();
        for round in 0..12 {
            write(&stream, round * 10..round * 10 + 10).await;
            world.sleep(SECOND * 12).await;
        }
        assert_eq!((objects_in(0).await, objects_in(1).await), (0, 12));

        first.crash();
        start_local_instance();
        cluster.start_host_with_storage(&second, files.clone());
        let stream = cluster.client(&second).await.stream("events").await.unwrap();
        for round in 12..24 {
            write(&stream, round * 10..round * 10 + 10).await;
            world.sleep(SECOND * 12).await;
        }
        assert!(objects_in(0).await > 0 && objects_in(1).await > 12, "later objects are spread");
        require_exactly(&read(&stream).await, 0..240);
    });
}
