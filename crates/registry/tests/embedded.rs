//! The embedded registry as a simulated node. Its conformance is tested with real processes, in the cli crate.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{BootId, Error, ErrorKind, NodeName, Result};
use anabranch_registry::embedded::{self, Client, MemoryStore, Rows, Store};
use anabranch_registry::records::HostRecord;
use anabranch_registry::{Backend, Listing, Location, Record, Registry, Revision, Swap, Versioned};
use anabranch_world::{Node, World};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, oneshot};

const AGES: Duration = Duration::from_secs(100);

async fn start(node: &Node, store: impl Store) -> oneshot::Receiver<Error> {
    let listener = node.env().listen(&node.address(1)).await.unwrap();
    let (stopped, why) = oneshot::channel();
    node.start(async |env| drop(stopped.send(embedded::serve(&env, store, listener).await.unwrap_err())));
    why
}

fn client(world: &World) -> Client {
    Client::new(&world.env(), world.node("registry").address(1))
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Count(u32);

impl Record for Count {
    const FOLDER: &str = "counts/";
    type Key = u32;
}

#[test]
fn each_write_takes_effect_once_through_crashes_power_cuts_and_lost_replies() {
    let mut lost_replies = 0;
    for seed in 0..50 {
        lost_replies += World::run(seed, async |world| {
            let (node, store) = (world.node("registry"), MemoryStore::default());
            let registry = Location::Embedded(node.address(1)).connect(&world.env());
            let count_up = async |key| {
                let mut revisions = Vec::new();
                for count in 0..50 {
                    match registry.swap(&key, revisions.last().copied(), &Count(count)).await.unwrap() {
                        Swap::Written(revision) => revisions.push(revision),
                        Swap::Conflict(found) => panic!("{found:?} is not what was acknowledged"),
                    }
                }
                revisions
            };
            let faults = async {
                for fault in [Node::crash, Node::lose_power].iter().cycle() {
                    start(&node, store.open(&node.env())).await;
                    world.sleep(Duration::from_micros(world.rng().u64(..100_000))).await;
                    fault(&node);
                }
            };
            let revisions = tokio::select! {
                biased;
                () = faults => unreachable!(),
                revisions = join_all([0, 1, 2].map(count_up)) => revisions.concat(),
            };
            assert_eq!(BTreeSet::from_iter(revisions), (1..=150).map(Revision).collect());
            world.count("registry_write_found_in_place")
        });
    }
    assert!(lost_replies > 0);
}

/// A disk whose one save ends when and how the test says.
struct Gated(Mutex<oneshot::Receiver<Result<()>>>);

#[async_trait]
impl Store for Gated {
    async fn load(&self) -> Result<Rows> {
        Ok(Rows::new())
    }

    async fn save(&self, _: Rows) -> Result<()> {
        (&mut *self.0.lock().await).await.unwrap()
    }
}

#[test]
fn no_one_sees_a_write_before_it_is_durable_and_reads_go_on_meanwhile() {
    World::run(0, async |world| {
        let ((saved, gate), client) = (oneshot::channel(), client(&world));
        start(&world.node("registry"), Gated(gate.into())).await;
        let [first, second] = ["first", "second"].map(|value| client.swap("key", None, Some(value.into())));
        for outcome in join_all([first, second]).await {
            assert_eq!(outcome.unwrap_err().kind(), ErrorKind::Unknown);
        }
        assert_eq!(client.get("key").await, Ok(None));
        assert_eq!(world.env().timeout(AGES, client.watch("key", Revision(0))).await, None);

        saved.send(Ok(())).unwrap();
        assert_eq!(
            client.get("key").await,
            Ok(Some(Versioned { value: "first".into(), revision: Revision(1) }))
        );
    });
}

#[test]
fn a_failed_save_stops_the_registry() {
    World::run(0, async |world| {
        let ((saved, gate), failure) = (oneshot::channel(), Error::Damaged("the disk".into()));
        saved.send(Err(failure.clone())).unwrap();
        let stopped = start(&world.node("registry"), Gated(gate.into())).await;
        assert_eq!(client(&world).swap("key", None, None).await.unwrap_err().kind(), ErrorKind::Unknown);
        assert_eq!(stopped.await, Ok(failure));
    });
}

#[test]
fn writes_to_other_keys_wake_no_watch() {
    let polls_for_writes = |watches| {
        World::run(0, async |world| {
            let (node, writer, watcher) = (world.node("registry"), client(&world), client(&world));
            start(&node, MemoryStore::default().open(&node.env())).await;
            let watch = async move {
                let prefixes: Vec<_> = (0..watches).map(|number| format!("watched/{number}")).collect();
                join_all(prefixes.iter().map(|prefix| watcher.watch(prefix, Revision(0)))).await
            };
            let _watching = world.env().spawn(watch);
            world.sleep(AGES).await;
            let before = world.polls();
            for key in 0..100 {
                writer.swap(&format!("other/{key}"), None, None).await.unwrap();
            }
            world.polls() - before
        })
    };
    assert!(polls_for_writes(300) < polls_for_writes(0) + 100);
}

/// Keeps a copy of each write, as a frozen member of etcd may.
struct Echoing(Client, parking_lot::Mutex<Vec<Write>>);

type Write = (String, Option<Revision>, Option<Bytes>);

#[async_trait]
impl Backend for Echoing {
    async fn get(&self, key: &str) -> Result<Option<Versioned<Bytes>>> {
        self.0.get(key).await
    }

    async fn list(&self, prefix: &str) -> Result<Listing<Bytes>> {
        self.0.list(prefix).await
    }

    async fn swap(&self, key: &str, expected: Option<Revision>, value: Option<Bytes>) -> Result<Swap<Bytes>> {
        self.1.lock().push((key.into(), expected, value.clone()));
        self.0.swap(key, expected, value).await
    }

    async fn watch(&self, prefix: &str, since: Revision) -> Result<()> {
        self.0.watch(prefix, since).await
    }
}

fn remove_a_node_before_a_late_copy(has_restarted: bool) {
    World::run(0, async |world| {
        let node = world.node("registry");
        let _stopped = start(&node, MemoryStore::default().open(&node.env())).await;
        let backend = Arc::new(Echoing(client(&world), Default::default()));
        let registry = Registry::new(&world.env(), backend.clone());
        let name: NodeName = "host".parse().unwrap();
        let record = |boot| HostRecord {
            name: name.clone(),
            machine: "machine".parse().unwrap(),
            address: node.address(2),
            boot: BootId(boot),
            containers: 1,
            draining: false,
            zone: None,
        };
        if has_restarted {
            registry.register(&name, record(1)).await.unwrap();
            backend.1.lock().clear();
        }
        registry.register(&name, record(2)).await.unwrap();
        let copies = backend.1.lock().clone();

        let revision = registry.get::<HostRecord>(&name).await.unwrap().unwrap().revision;
        assert!(registry.delete::<HostRecord>(&name, revision).await.unwrap());
        for (key, expected, value) in copies {
            backend.0.swap(&key, expected, value).await.unwrap();
        }
        assert!(registry.get::<HostRecord>(&name).await.unwrap().is_none(), "the node is back");
        assert!(registry.list::<HostRecord>().await.unwrap().entries.is_empty());
        assert!(registry.delete::<HostRecord>(&name, revision).await.unwrap(), "a repeat finds it gone");

        registry.register(&name, record(3)).await.unwrap();
        assert!(!registry.delete::<HostRecord>(&name, revision).await.unwrap());
        assert_eq!(registry.get::<HostRecord>(&name).await.unwrap().unwrap().value.boot, BootId(3));
    });
}

#[test]
fn a_late_copy_of_a_restarted_nodes_registration_does_not_undo_its_removal() {
    remove_a_node_before_a_late_copy(true);
}

#[test]
fn a_late_copy_of_a_nodes_first_registration_does_not_undo_its_removal() {
    remove_a_node_before_a_late_copy(false);
}
