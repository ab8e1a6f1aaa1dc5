//! Finalising an upgrade, while nodes of the old release start and run.

use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{BootId, Build, ClusterId, Level, ReleaseNumber};
use anabranch_registry::embedded::{self, Client, MemoryStore};
use anabranch_registry::records::{ControllerRecord, HostRecord};
use anabranch_registry::{Backend, Finalised, Registry};
use anabranch_wire::calls::releases::ServerRole;
use anabranch_world::World;

const OLD: u8 = 5;
const NEW: u8 = 6;

fn backend(world: &World, name: &str) -> Client {
    Client::new(&world.node(name).env(), world.node("registry").address(1))
}

fn command(world: &World, name: &str, level: u8) -> Registry {
    let release = ReleaseNumber { major: 0, minor: level, patch: 0, is_final: true };
    let build = Build { release, level: Level(level), oldest_level: Level(level - 1) };
    Registry::new(&world.node(name).env().as_build(build), Arc::new(backend(world, name)))
}

fn node(world: &World, name: &str, level: u8) -> Registry {
    command(world, name, level).for_node(ServerRole::Controller, &name.parse().unwrap())
}

/// Gives the operator's command of the new release.
async fn old_cluster(world: &World) -> Registry {
    let server = world.node("registry");
    let (listener, store) =
        (server.env().listen(&server.address(1)).await, MemoryStore::default().open(&server.env()));
    server.start(async |env| drop(embedded::serve(&env, store, listener.unwrap()).await));
    command(world, "init", OLD).create_cluster(ClusterId(1), None).await.unwrap();
    command(world, "operator", NEW)
}

#[test]
fn an_old_node_that_starts_while_an_upgrade_is_being_finalised_is_refused_or_stops_that() {
    let finalised = (0..400).filter(|&seed| {
        World::run(seed, async |world| {
            let operator = old_cluster(&world).await;
            let began = world.env().now();
            operator.builds().await.unwrap();
            let start = async {
                world.sleep((world.env().now() - began) * seed as u32 / 150).await;
                node(&world, "late", OLD).find_cluster().await
            };
            let (finalised, started) = futures::join!(operator.finalise(), start);
            assert!(finalised.is_ok() != started.is_ok(), "seed {seed}: {finalised:?}, {started:?}");
            assert_eq!(operator.builds().await.unwrap().0, Level(if finalised.is_ok() { NEW } else { OLD }));
            finalised.is_ok()
        })
    });
    assert!((20..380).contains(&finalised.count()), "each should sometimes come first");
}

#[test]
fn an_upgrade_is_finalised_only_once_every_node_is_upgraded_removed_or_forgotten() {
    World::run(0, async |world| {
        let operator = old_cluster(&world).await;
        let nodes = [
            node(&world, "upgraded", OLD),
            command(&world, "removed", OLD).for_node(ServerRole::Host, &"removed".parse().unwrap()),
            node(&world, "forgotten", OLD),
        ];
        futures::future::try_join_all(nodes.iter().map(Registry::find_cluster)).await.unwrap();
        let before = backend(&world, "test").list("").await;
        let refusal = operator.finalise().await.unwrap_err().to_string();
        let all = "0.6.0: controller forgotten (0.5.0), controller upgraded (0.5.0), host removed (0.5.0).";
        assert!(refusal.contains(all), "{refusal}");
        assert_eq!(backend(&world, "test").list("").await, before);

        node(&world, "upgraded", NEW).find_cluster().await.unwrap();
        let (name, address) = ("removed".parse().unwrap(), "removed:1".parse().unwrap());
        let (machine, boot) = ("m".parse().unwrap(), BootId(1));
        let host = HostRecord { name, machine, zone: None, address, boot, containers: 1, draining: true };
        operator.put(&host.name, &host).await.unwrap();
        let revision = operator.get::<HostRecord>(&host.name).await.unwrap().unwrap().revision;
        operator.delete::<HostRecord>(&host.name, revision).await.unwrap();
        // The leader deletes the record of a controller that is only away, and that is no removal.
        let (name, address) = ("forgotten".parse().unwrap(), "forgotten:1".parse().unwrap());
        let record = ControllerRecord { name, machine: "m".parse().unwrap(), zone: None, address };
        operator.put(&record.name, &record).await.unwrap();
        let revision = operator.get::<ControllerRecord>(&record.name).await.unwrap().unwrap().revision;
        operator.delete::<ControllerRecord>(&record.name, revision).await.unwrap();
        assert!(
            operator.finalise().await.unwrap_err().to_string().contains(": controller forgotten (0.5.0).")
        );

        operator.forget_builds(operator.builds().await.unwrap().1.into_iter().take(1)).await.unwrap();
        assert_eq!(
            [operator.finalise().await, operator.finalise().await],
            [Ok(Finalised::Now), Ok(Finalised::Already)]
        );
        let stop = world.env().timeout(Duration::from_secs(60), nodes[2].follow_level()).await;
        assert!(stop.expect("it ran on").to_string().contains("release 0.5.0 is too old"));
    });
}

#[test]
fn a_node_that_is_too_old_or_too_new_is_told_what_to_do_and_writes_nothing() {
    World::run(0, async |world| {
        old_cluster(&world).await;
        let before = backend(&world, "test").list("").await;
        for (level, advice) in [
            (OLD - 1, "run the release that `anabranch status` shows"),
            (NEW + 1, "Stop all its nodes, and run `anabranch upgrade`"),
        ] {
            let node = node(&world, "stray", level);
            for refusal in [node.find_cluster().await.unwrap_err(), node.finalise().await.unwrap_err()] {
                assert!(refusal.is_refusal() && refusal.to_string().contains(advice), "{refusal}");
            }
        }
        assert_eq!(backend(&world, "test").list("").await, before);
    });
}

#[test]
fn no_node_is_forgotten_while_another_holds_the_upgrade_up() {
    World::run(0, async |world| {
        let operator = old_cluster(&world).await;
        for name in ["a", "b"] {
            node(&world, name, OLD).find_cluster().await.unwrap();
        }
        let gone = ["a", "b"].map(|name| name.parse().unwrap());
        assert!(operator.forget_for_finalising(&gone[..1]).await.is_err());
        assert_eq!(operator.builds().await.unwrap().1.len(), 2);
        operator.forget_for_finalising(&gone).await.unwrap();
        assert_eq!(operator.finalise().await, Ok(Finalised::Now));
    });
}
