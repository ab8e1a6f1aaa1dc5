//! What a cluster asks of long-term storage, where every request may be charged for.

use anabranch_model::NodeName;
use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store;
use anabranch_wire::calls::health::{TimedProbe, Verdict};
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::World;

use crate::raw::peer_at;
use crate::rig::{Rig, SECOND, tiering_soon};

const HOSTS: usize = 8;

/// Every container has an object, and the hosts' challenges are over.
async fn idle_cluster(world: &World, file_stores: usize) -> Rig {
    let rig = Rig::start(world, Tuning { hosts: HOSTS, file_stores, ..tiering_soon() }, HOSTS as u32).await;
    world.set_conditions(Default::default());
    rig.write(100, 10).await.unwrap();
    world.sleep(30 * SECOND).await;
    rig
}

/// Restarts the file stores, and gives a way to ask how many requests they have had since.
pub async fn count_requests(rig: &Rig) -> impl Fn() -> u64 {
    let mut servers = Vec::new();
    for number in 0..rig.deployment.tuning.file_stores {
        let store = rig.world.node(&format!("files-{number}"));
        store.crash();
        let (env, backend) = (store.env(), rig.deployment.backend.clone());
        let (listener, served) = (env.listen(&store.address(7400)).await.unwrap(), env.clone());
        let serve = async move { file_store::serve(&served, backend, Default::default(), listener).await };
        servers.push((env.spawn(serve), env));
    }
    move || servers.iter().map(|(_, env)| env.metrics().examine().readings[0].value).sum()
}

/// A probe is at most two requests. Fifteen times a minute, the first host probes and the first three read the challenge.
#[test]
fn an_idle_host_makes_two_requests_a_minute_and_the_cluster_seventy_five_more() {
    World::run(0, async |world| {
        let rig = idle_cluster(&world, 1).await;
        let count = count_requests(&rig).await;
        // By then the containers have long pauses between their looks for their latest objects.
        world.sleep(150 * SECOND).await;

        let before = count();
        world.sleep(60 * SECOND).await;
        let requests = count() - before;
        assert!((1..=75 + 2 * HOSTS as u64).contains(&requests), "{requests} requests");
    });
}

#[test]
fn the_only_busy_host_is_found_cut_off_from_storage_as_soon_as_if_all_were_busy() {
    World::run(0, async |world| {
        let rig = idle_cluster(&world, 1).await;
        let segment = rig.segments().await.into_iter().next_back().unwrap();
        let key = (0_u32..)
            .find(|it| segment.range.contains(anabranch_model::KeyHash::of(&it.to_le_bytes())))
            .unwrap();
        let owner = rig.owner_of(segment.container).await;
        world.cut(&owner.node, &world.node("files-0"));
        rig.send(&mut rig.stream.writer(), key..key + 1, 10).await.await.unwrap();
        for seconds in [12, 60] {
            world.sleep(seconds * SECOND).await;
            let hosts = rig.client.status().await.unwrap().hosts;
            let verdicts = Vec::from_iter(hosts.into_iter().filter_map(|it| Some((it.name, it.verdict?))));
            assert_eq!(verdicts, [(owner.name(), Verdict::CutOffFromStorage)]);
        }
        assert_eq!(rig.backlog_bytes().await, 0);
    });
}

#[test]
fn an_object_costs_fewer_requests_than_there_are_file_stores() {
    const FILE_STORES: usize = 40;
    World::run(0, async |world| {
        let rig = idle_cluster(&world, FILE_STORES).await;
        let (count, before) = (count_requests(&rig).await, world.count("object_tiered"));
        for _ in 0..100 {
            rig.write(100, 10).await.unwrap();
            world.sleep(SECOND / 5).await;
        }
        let (requests, objects) = (count(), world.count("object_tiered") - before);
        println!("{requests} requests for {objects} objects and {} badges", world.count("badge_renewed"));
        assert!(requests < objects * FILE_STORES as u64, "{requests} requests for {objects} objects");
    });
}

#[test]
fn no_host_is_blamed_for_being_the_first_to_probe_a_file_store_that_is_down() {
    World::run(0, async |world| {
        let rig = idle_cluster(&world, 40).await;
        world.node("files-17").crash();
        for _ in 0..60 {
            rig.write(100, 10).await.unwrap();
            world.sleep(SECOND).await;
            let hosts = rig.client.status().await.unwrap().hosts;
            assert_eq!(hosts.iter().find_map(|it| it.verdict), None);
        }
    });
}

/// Has the fourth host probe file store 7, and gives the verdicts that stand 16 s later.
async fn verdicts_after_a_doubt(rig: &Rig) -> Vec<(NodeName, Verdict)> {
    let probe = TimedProbe { observer: 0, lateness: Default::default(), doubted_storage: Some(7) };
    peer_at(rig, &rig.deployment.hosts()[3]).call(&probe).await.unwrap();
    rig.world.sleep(16 * SECOND).await;
    let hosts = rig.client.status().await.unwrap().hosts;
    hosts.into_iter().filter_map(|it| Some((it.name, it.verdict?))).collect()
}

/// Among 80 hosts a doubt takes a minute to go round. Here broken links hold it up.
#[test]
fn a_host_is_not_blamed_for_a_lost_file_store_that_the_others_have_yet_to_try() {
    World::run(0, async |world| {
        let rig = idle_cluster(&world, 40).await;
        let hosts = rig.deployment.hosts();
        hosts[4..7].iter().for_each(|watched| world.cut(&hosts[3].node, &watched.node));
        world.node("files-7").pause();
        assert_eq!((verdicts_after_a_doubt(&rig).await, world.count("host_found_sick")), (vec![], 0));
    });
}

#[test]
fn a_host_that_alone_has_lost_one_or_all_of_many_file_stores_is_found_cut_off() {
    for lost in [7..8, 0..10] {
        World::run(0, async |world| {
            let rig = idle_cluster(&world, 10).await;
            let host = rig.deployment.hosts()[3].clone();
            lost.for_each(|number| world.cut(&host.node, &world.node(&format!("files-{number}"))));
            assert_eq!(verdicts_after_a_doubt(&rig).await, [(host.name(), Verdict::CutOffFromStorage)]);
        });
    }
}

/// Each probes every two seconds. Left alone, the whole cluster would make about fifty requests in this time.
#[test]
fn idle_hosts_probe_the_storage_while_an_observer_doubts_it() {
    World::run(0, async |world| {
        let rig = idle_cluster(&world, 1).await;
        let count = count_requests(&rig).await;
        let settings = PeerSettings { cluster: None, rpc_timeout: 5 * SECOND };
        let hosts = rig.deployment.hosts();
        let peers =
            Vec::from_iter(hosts.iter().map(|it| Peer::new(&world.env(), it.node.address(7400), settings)));
        let probe = TimedProbe {
            observer: Default::default(),
            lateness: Default::default(),
            doubted_storage: Some(0),
        };
        for _ in 0..30 {
            for peer in &peers {
                peer.call(&probe).await.unwrap();
            }
            world.sleep(SECOND).await;
        }
        println!("{} requests", count());
        assert!(count() >= 14 * HOSTS as u64);
    });
}
