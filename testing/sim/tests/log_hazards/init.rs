//! Only `anabranch init` creates a cluster, and only the controller's log lets a container's log be created.

use anabranch_ledger::{Init, Initialised};
use anabranch_model::{ContainerId, LogId, Result};
use anabranch_registry::records::LogRecord;
use anabranch_registry::{Location, Record};
use anabranch_sim::Cluster;
use anabranch_sim::pipeline::{Deployment, Tuning};
use anabranch_storage::file_store::Conditions;
use anabranch_wire::calls::orders::Phase;
use anabranch_world::World;
use parking_lot::Mutex;

use crate::log_hazards::continuity::registry_on;
use crate::log_hazards::scene::{Scene, append, contents, restart};
use crate::log_hazards::truncated_since_backup::save_offline;
use crate::log_hazards::unwitnessed::restore;
use crate::rig::{Rig, SECOND};

/// As an operator would, with a fresh id. If that takes half a minute, the error says what it waits for.
async fn run_init(world: &World, shares_storage: bool) -> Result<Result<Initialised>, String> {
    let (env, registry, awaited) = (world.env(), registry_on(world, "registry"), Mutex::new(String::new()));
    let init = Init { shares_storage, ..Init::new(&env) };
    let outcome = env.timeout(30 * SECOND, init.run(&env, &registry, |what| *awaited.lock() = what)).await;
    outcome.ok_or_else(|| awaited.lock().clone())
}

/// `victim` loses power after so many of its steps, and with it `others`. The operator then runs `init` again.
/// Gives whether every server had joined by then.
fn crash_during_init(victim: &str, steps: u64, others: &[&str]) -> bool {
    World::run(steps, async |world| {
        let scene = Scene::start_without_init(&world, 3).await;
        let init = Init { id: scene.cluster.id, copies: 3, shares_storage: true };
        let paused = world.node(victim).pause_after(steps);
        scene.cluster.add("operator", move |env, registry| async move {
            init.run(&env, &registry, drop).await.unwrap();
            std::future::pending().await
        });
        let is_over = world.env().timeout(10 * SECOND, paused).await.is_none()
            || (victim != "registry" && scene.joined().await.len() == 3)
            || world.elapsed() > 6 * SECOND;
        let is_struck = |name| name == victim || others.contains(&name);
        scene.cluster.processes().iter().filter(|it| is_struck(it.node.name())).for_each(restart);
        scene.await_joined(3).await;
        assert_eq!(run_init(&world, true).await, Ok(Ok(Initialised::Already(init.id))));
        append(&scene.own(&scene.client("owner").await, 1).await, "entry").await;
        assert_eq!(contents(&scene.own(&scene.client("successor").await, 2).await).await, ["entry"]);
        assert_eq!(world.count("logs_out_of_step") + world.count("log_server_lineage_broken"), 0);
        is_over
    })
}

#[test]
fn a_power_cut_at_any_step_of_init_leaves_one_cluster_that_works() {
    let everyone = ["operator", "registry", "log-0", "log-1", "log-2"];
    for (victim, others) in everyone[..3].iter().flat_map(|it| [(it, &[][..]), (it, &everyone)]) {
        let steps = (1..).find(|&steps| crash_during_init(victim, steps, others)).unwrap();
        assert!(steps > 5, "{victim} took only {steps} steps");
    }
}

#[test]
fn two_operators_who_run_init_at_once_create_one_cluster() {
    for seed in 0..20 {
        World::run(seed, async |world| {
            let _scene = Scene::start_without_init(&world, 3).await;
            let later = async {
                world.sleep(seed as u32 * SECOND / 1000).await;
                run_init(&world, true).await
            };
            let outcomes =
                <[_; 2]>::from(futures::join!(run_init(&world, true), later)).map(|it| it.unwrap().unwrap());
            let existing = Initialised::Already(registry_on(&world, "registry").cluster().await.unwrap());
            assert_eq!(outcomes.iter().filter(|it| **it == existing).count(), 1, "{outcomes:?}");
        });
    }
}

#[test]
fn init_waits_for_log_servers_on_a_quorum_of_machines() {
    World::run(0, async |world| {
        let scene = Scene::start_without_init(&world, 2).await;
        scene.server(1).crash();
        scene.add_server("log-2", "log-0");
        assert_eq!(run_init(&world, true).await, Err("log servers on 2 machines; 1 have answered".into()));
        assert_eq!(registry_on(&world, "registry").find_cluster().await, Ok(None));
    });
}

#[test]
fn init_refuses_while_a_log_server_belongs_to_a_cluster_and_that_goes_on_once_its_registry_is_back() {
    World::run(0, async |world| {
        let scene = Scene::start_without_init(&world, 3).await;
        let empty = scene.cluster.registry_store.copy();
        scene.init().await;
        append(&scene.own(&scene.client("owner").await, 1).await, "entry").await;
        scene.cluster.processes().iter().for_each(|it| it.crash());
        let newest = scene.cluster.registry_store.copy();
        restore(&scene, &empty, &[]);
        scene.server(0).start();
        ["log-3", "log-4", "log-5"].iter().for_each(|name| drop(scene.add_server(name, name)));
        world.sleep(SECOND).await;
        let refusal = run_init(&world, true).await.unwrap().unwrap_err().to_string();
        assert!(
            refusal.contains(&format!("log server log-0 belongs to cluster {}", scene.cluster.id)),
            "{refusal}"
        );

        restore(&scene, &newest, &[scene.server(0)]);
        scene.cluster.log_servers.iter().for_each(|it| it.start());
        assert_eq!(contents(&scene.own(&scene.client("successor").await, 2).await).await, ["entry"]);
    });
}

/// Otherwise a log could go on with new servers, and no keeper that a backup names would know of it.
#[test]
fn new_servers_wait_for_the_keepers_that_init_chose_though_those_have_never_registered() {
    World::run(0, async |world| {
        let scene = Scene::start_without_init(&world, 3).await;
        scene.cluster.init().await;
        scene.cluster.log_servers.iter().for_each(|it| it.crash());
        ["log-3", "log-4"].iter().for_each(|name| drop(scene.add_server(name, name)));
        let owner = scene.client("owner").await;
        scene.require_wait_for_keepers(&owner, 1, &Vec::from_iter(&scene.cluster.log_servers)).await;
        scene.cluster.log_servers[..2].iter().for_each(|it| it.start());
        scene.await_joined(4).await;
        scene.cluster.declare_lost(scene.server(2)).await.unwrap();
        append(&scene.own(&owner, 2).await, "entry").await;
    });
}

#[test]
fn nodes_store_nothing_before_init_which_needs_storage_that_holds_no_cluster_unless_it_is_to_be_shared() {
    World::run(0, async |world| {
        let tuning = Tuning::default();
        let deployment = Deployment::on(Cluster::start_without_init(&world, tuning.shape.clone()), tuning);
        world.sleep(60 * SECOND).await;
        assert_eq!(world.count("waited_for_init"), 9);
        assert!(deployment.backend.objects().is_empty());
        assert!(deployment.cluster.log_servers.iter().all(|it| it.node.disk().used_bytes() == 0));

        deployment.set_storage(Conditions { outage: true, ..Conditions::default() }).await;
        let awaited = run_init(&world, false).await.unwrap_err();
        assert!(awaited.starts_with("a host to list long-term storage; host-2 cannot"), "{awaited}");

        deployment.set_storage(Conditions::default()).await;
        deployment.backend.swap_for([("cluster-7/badges/0".into(), "badge".into())].into());
        let refusal = run_init(&world, false).await.unwrap().unwrap_err().to_string();
        assert!(refusal.contains("holds cluster-7") && refusal.contains("--share-storage"), "{refusal}");

        assert!(matches!(run_init(&world, true).await, Ok(Ok(Initialised::Created(_)))));
        let rig = Rig::on(&world, deployment, 3).await;
        rig.deployment.finish("a write", rig.write(20, 10)).await;
    });
}

/// The registry loses the record of a container's log, while every server that could show that is away.
#[test]
fn a_container_that_has_begun_does_not_begin_again() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        tuning.shape.log_servers = 6;
        let rig = Rig::start(&world, tuning, 1).await;
        rig.deployment.finish("a write", rig.write(20, 10)).await;
        world.sleep(3 * SECOND).await;
        let length = async || rig.containers().await[0].segments.first().map(|it| it.length);
        let (written, host) = (length().await.filter(|it| it.0 > 0).unwrap(), &rig.deployment.hosts()[0]);
        host.crash();
        let (registry, log) = (registry_on(&world, "registry"), LogId::Container(ContainerId(0)));
        let record = registry.get_patiently::<LogRecord>(&log).await.unwrap().unwrap();
        let servers = rig.deployment.cluster.log_servers.iter();
        let members =
            Vec::from_iter(servers.filter(|it| record.value.servers().any(|name| *name == it.name())));
        rig.deployment.cluster.make_keepers_forget().await;
        members.iter().for_each(|it| it.crash());
        let backend = Location::Embedded(world.node("registry").address(7400)).backend(&world.env());
        backend.swap(&format!("{}{log}", LogRecord::FOLDER), Some(record.revision), None).await.unwrap();

        host.start();
        world.sleep(60 * SECOND).await;
        assert_eq!(world.count("logs_out_of_step"), 1);
        assert_eq!(registry.get_patiently::<LogRecord>(&log).await.unwrap().unwrap().value.ledgers, []);
        members.iter().for_each(|it| it.start());
        world.sleep(60 * SECOND).await;
        assert_eq!(length().await, None);
        assert_eq!(save_offline(&rig, |_| {}).await, ((1, written.0), String::new()));
    });
}

#[test]
fn a_container_enters_the_routes_only_once_it_has_begun() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning::default(), 3).await;
        let is_routed = async || {
            let routes = rig.deployment.client().await.routes().await.unwrap();
            routes.hosts.iter().any(|(_, containers)| containers.contains(&ContainerId(3)))
        };
        rig.deployment.cluster.log_servers.iter().for_each(|it| world.cut(&it.node, &world.node("host-3")));
        rig.deployment.add_host();
        let phase =
            async || rig.containers().await.into_iter().find(|it| it.container.0 == 3).map(|it| it.phase);
        while phase().await.is_none() {
            world.sleep(SECOND / 100).await;
        }
        assert!(!is_routed().await && phase().await != Some(Phase::Serving));
        world.heal();
        world.sleep(10 * SECOND).await;
        assert!(is_routed().await);
    });
}
