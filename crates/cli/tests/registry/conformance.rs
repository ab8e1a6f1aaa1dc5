//! What every backend must do. Each test runs once against each.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anabranch_model::{BootId, Error, ErrorKind, NodeName, Result};
use anabranch_processes::Process;
use anabranch_registry::records::HostRecord;
use anabranch_registry::{Backend, Listing, MAX_VALUE_BYTES, Record, Registry, Revision, Swap, Versioned};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;

use crate::registry::deployment::{Deployment, set, settle};
use crate::registry::race::{Race, Roll};

macro_rules! on_both {
    ($($test:ident),* $(,)?) => {
        on_both!(@on embedded: $($test)*);
        on_both!(@on etcd: $($test)*);
    };
    (@on $backend:ident: $($test:ident)*) => {
        mod $backend {
            $(#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn $test() {
                crate::registry::deployment::Deployment::$backend().within_reason(super::$test).await;
            })*
        }
    };
}

on_both!(
    a_write_needs_the_revision_that_it_replaces,
    a_listing_holds_the_live_keys_under_its_prefix,
    a_listing_of_changes_holds_only_the_keys_written_since,
    the_largest_value_fits_and_a_larger_is_refused,
    a_watch_wakes_for_its_own_keys_and_no_others,
    racing_writers_lose_nothing_through_crashes_of_everything,
    a_frozen_registry_fails_calls_and_a_woken_one_serves_them,
    a_swap_whose_reply_is_lost_is_written_once,
    everyone_gets_the_same_cluster_id,
    a_removed_node_stays_away_until_it_joins_again,
);

fn stored(value: &'static str, revision: Revision) -> Versioned<Bytes> {
    Versioned { value: value.into(), revision }
}

async fn a_write_needs_the_revision_that_it_replaces(deployment: &mut Deployment) {
    let (env, backend) = (&deployment.env, &*deployment.connect());
    let try_at = |expected| settle(env, move || backend.swap("key", expected, Some("stale".into())));
    assert_eq!(try_at(Some(Revision(0))).await, Swap::Conflict(None));

    let first = set(env, backend, "key", Some("first")).await;
    let second = set(env, backend, "key", Some("")).await;
    assert!(second > first);
    assert_eq!(try_at(None).await, Swap::Conflict(Some(stored("", second))));
    assert_eq!(try_at(Some(first)).await, Swap::Conflict(Some(stored("", second))));

    let deleted = set(env, backend, "key", None).await;
    assert_eq!(try_at(Some(second)).await, Swap::Conflict(None));
    assert_eq!(try_at(Some(deleted)).await, Swap::Conflict(None));
    assert!(set(env, backend, "key", Some("again")).await > deleted);
}

async fn a_listing_holds_the_live_keys_under_its_prefix(deployment: &mut Deployment) {
    let (env, backend) = (&deployment.env, &*deployment.connect());
    let late = set(env, backend, "a/é", Some("late")).await;
    let early = set(env, backend, "a/1", Some("early")).await;
    for outside in ["a", "a.", "a0", "a/gone"] {
        set(env, backend, outside, Some("outside")).await;
    }
    let revision = set(env, backend, "a/gone", None).await;
    let entries = vec![("a/1".into(), stored("early", early)), ("a/é".into(), stored("late", late))];
    assert_eq!(settle(env, || backend.list("a/")).await, Listing { entries, revision });
    assert_eq!(settle(env, || backend.list("")).await.entries.len(), 5);
}

async fn a_listing_of_changes_holds_only_the_keys_written_since(deployment: &mut Deployment) {
    let (env, backend) = (&deployment.env, &*deployment.connect());
    set(env, backend, "a/changed", Some("old")).await;
    let since = set(env, backend, "a/kept", Some("old")).await;
    let changed = set(env, backend, "a/changed", Some("new")).await;
    let revision = set(env, backend, "b/other", Some("new")).await;
    let entries = vec![("a/changed".into(), stored("new", changed))];
    assert_eq!(settle(env, || backend.list_changes("a/", since)).await, Listing { entries, revision });
}

async fn the_largest_value_fits_and_a_larger_is_refused(deployment: &mut Deployment) {
    let (env, backend) = (&deployment.env, &*deployment.connect());
    let largest = "x".repeat(MAX_VALUE_BYTES);
    for key in ["1", "2", "3", "4", "5"] {
        set(env, backend, key, Some(&largest)).await;
    }
    let entries = settle(env, || backend.list("")).await.entries;
    assert_eq!(entries.iter().filter(|(_, found)| found.value == largest).count(), 5);
    let refused = backend.swap("6", None, Some((largest + "x").into())).await;
    assert!(matches!(refused, Err(Error::TooLarge { .. })), "{refused:?}");
}

async fn a_watch_wakes_for_its_own_keys_and_no_others(deployment: &mut Deployment) {
    let (env, watcher, writer) = (&deployment.env, &*deployment.connect(), &*deployment.connect());
    let mut since = set(env, writer, "watched/old", Some("old")).await;
    for change in [Some("created"), Some("replaced"), None] {
        let mut watch = pin!(settle(env, move || watcher.watch("watched/", since)));
        let noise = async {
            for round in 0..20 {
                set(env, writer, "watched", (round % 2 == 0).then_some("noise")).await;
            }
        };
        tokio::select! {
            biased;
            () = &mut watch => panic!("woken before {change:?}"),
            () = noise => {}
        }
        let changed = set(env, writer, "watched/key", change).await;
        watch.await;
        // A watch that starts after the change must see it too.
        settle(env, || watcher.watch("watched/", since)).await;
        since = changed;
    }
}

async fn racing_writers_lose_nothing_through_crashes_of_everything(deployment: &mut Deployment) {
    let mut race = Race::start(deployment);
    for _ in 0..3 {
        race.advance().await;
        deployment.for_each_process(Process::kill);
        deployment.for_each_process(Process::restart);
    }
    race.advance().await;
    race.finish_and_check().await;
}

async fn a_frozen_registry_fails_calls_and_a_woken_one_serves_them(deployment: &mut Deployment) {
    let (env, backend) = (&deployment.env.clone(), &*deployment.connect());
    let revision = set(env, backend, "key", Some("kept")).await;
    let watch = backend.watch("key", revision);
    deployment.for_each_process(Process::freeze);
    let (read, watched, written) =
        tokio::join!(backend.get("key"), watch, backend.swap("other", None, Some("x".into())));
    assert!(!read.unwrap_err().is_refusal());
    assert!(!watched.unwrap_err().is_refusal());
    assert_eq!(written.unwrap_err().kind(), ErrorKind::Unknown);
    deployment.for_each_process(Process::resume);
    assert_eq!(settle(env, || backend.get("key")).await, Some(stored("kept", revision)));
}

/// Carries out every swap, but loses the reply to the first.
struct Lossy {
    backend: Arc<dyn Backend>,
    swaps: AtomicUsize,
}

#[async_trait]
impl Backend for Lossy {
    async fn get(&self, key: &str) -> Result<Option<Versioned<Bytes>>> {
        self.backend.get(key).await
    }

    async fn list(&self, prefix: &str) -> Result<Listing<Bytes>> {
        self.backend.list(prefix).await
    }

    async fn swap(&self, key: &str, expected: Option<Revision>, value: Option<Bytes>) -> Result<Swap<Bytes>> {
        let outcome = self.backend.swap(key, expected, value).await?;
        match self.swaps.fetch_add(1, Relaxed) {
            0 => Err(Error::Interrupted("the reply was lost".into())),
            _ => Ok(outcome),
        }
    }

    async fn watch(&self, prefix: &str, since: Revision) -> Result<()> {
        self.backend.watch(prefix, since).await
    }
}

async fn a_swap_whose_reply_is_lost_is_written_once(deployment: &mut Deployment) {
    let lossy = Arc::new(Lossy { backend: deployment.connect(), swaps: 0.into() });
    let registry = Registry::new(&deployment.env, lossy.clone());
    let before = set(&deployment.env, &*lossy.backend, "other", Some("")).await;
    let ours = Versioned { value: Roll(vec![(1, 1)]), revision: Revision(before.0 + 1) };
    assert_eq!(registry.swap("key", None, &ours.value).await, Ok(Swap::Written(ours.revision)));
    assert_eq!(lossy.swaps.swap(0, Relaxed), 2);
    assert_eq!(registry.swap("key", None, &Roll(vec![(2, 2)])).await, Ok(Swap::Conflict(Some(ours))));
}

async fn everyone_gets_the_same_cluster_id(deployment: &mut Deployment) {
    let registries: Vec<_> = (0..8).map(|_| Registry::new(&deployment.env, deployment.connect())).collect();
    let creations =
        registries.iter().zip(1..).map(|(it, id)| it.create_cluster(anabranch_model::ClusterId(id), None));
    let mut ids = join_all(creations).await;
    ids.extend(join_all(registries.iter().map(Registry::cluster)).await);
    assert!(ids[0].is_ok() && ids.iter().all(|id| *id == ids[0]), "{ids:?}");
}

async fn a_removed_node_stays_away_until_it_joins_again(deployment: &mut Deployment) {
    let (env, backend) = (&deployment.env.clone(), deployment.connect());
    let (registry, name) = (Registry::new(env, backend.clone()), "host".parse::<NodeName>().unwrap());
    let key = format!("{}{name}", HostRecord::FOLDER);
    let record = |boot, draining| HostRecord {
        name: name.clone(),
        machine: "machine".parse().unwrap(),
        address: "127.0.0.1:1".parse().unwrap(),
        boot: BootId(boot),
        containers: 1,
        draining,
        zone: None,
    };
    let hosts = async || registry.list_patiently::<HostRecord>().await.unwrap().entries;
    registry.register(&name, record(1, false)).await.unwrap();
    let first = settle(env, || backend.get(&key)).await.unwrap();
    registry.swap(&name, Some(first.revision), &record(1, true)).await.unwrap();
    let drained = hosts().await[0].1.revision;

    let watch = settle(env, || registry.watch::<HostRecord>(drained));
    assert_eq!(tokio::join!(watch, registry.delete::<HostRecord>(&name, drained)).1, Ok(true));
    deployment.for_each_process(Process::kill);
    deployment.for_each_process(Process::restart);
    for expected in [None, Some(first.revision), Some(drained)] {
        settle(env, || backend.swap(&key, expected, Some(first.value.clone()))).await;
        assert!(matches!(registry.swap(&name, expected, &record(1, true)).await, Ok(Swap::Conflict(None))));
    }
    assert!(hosts().await.is_empty());
    assert!(registry.get_patiently::<HostRecord>(&name).await.unwrap().is_none());

    registry.register(&name, record(2, false)).await.unwrap();
    assert_eq!(registry.delete::<HostRecord>(&name, drained).await, Ok(false));
    let joined = hosts().await.remove(0).1.value;
    assert_eq!((joined.boot, joined.draining), (BootId(2), false));
}
