//! Hosts' badges, on a simulated registry and file stores.

mod copies;
mod swaps;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anabranch_model::Address;
use anabranch_registry::Location;
use anabranch_registry::embedded::{self, MemoryStore};
use anabranch_registry::records::Salvage;
use anabranch_storage::file_store::{self, Conditions, FileStore, MemoryBackend};
use anabranch_world::{Node, World};
use futures::FutureExt;

use super::*;
use crate::tuning::KEPT_BADGES;

const SECOND: Duration = Duration::from_secs(1);
const AGES: Duration = Duration::from_secs(60);
const CLUSTER: ClusterId = ClusterId(7);

struct Rig {
    world: World,
    registry: Registry,
}

impl Rig {
    fn run(scenario: impl AsyncFnOnce(Self)) {
        Self::run_with(0, scenario);
    }

    fn run_with(seed: u64, scenario: impl AsyncFnOnce(Self)) {
        World::run(seed, async |world| {
            let node = world.node("registry");
            let listener = node.env().listen(&node.address(1)).await.unwrap();
            node.start(async |env| {
                drop(embedded::serve(&env, MemoryStore::default().open(&env), listener).await)
            });
            let registry = Location::Embedded(node.address(1)).connect(&world.env());
            scenario(Self { world, registry }).await;
        });
    }

    async fn start_store(&self, name: &str) -> MemoryBackend {
        let (node, tiering_queue) = (self.world.node(name), MemoryBackend::default());
        let (listener, served) = (node.env().listen(&node.address(1)).await.unwrap(), tiering_queue.clone());
        node.start(async |env| {
            match file_store::serve(&env, served, Conditions::default(), listener).await {}
        });
        tiering_queue
    }

    fn storage(&self, stores: [&str; 2]) -> Arc<FileStore> {
        Arc::new(FileStore::new(&self.world.env(), &stores.map(|name| self.world.node(name).address(1))))
    }

    /// Gives `None` if the search does not end.
    async fn look(&self, host: &Badged) -> Option<Result<()>> {
        self.world.env().timeout(AGES, host.find_badge(&self.registry)).await
    }

    /// A host that has found its badge, and renews it if `renews`.
    async fn host(&self, store: &str, renews: bool) -> Arc<Badged> {
        let (env, registry) = (self.world.env(), self.registry.clone());
        let host = Arc::new(self.unstarted_host(store));
        assert_eq!(self.look(&host).await, Some(Ok(())));
        let renewer = host.clone();
        if renews {
            env.spawn(
                async move { renewer.keep_current(&registry, SECOND, || 1, || async { Ok(()) }).await },
            )
            .detach();
        }
        host
    }

    fn unstarted_host(&self, store: &str) -> Badged {
        let env = self.world.env();
        Badged::new(&env, Arc::new(FileStore::new(&env, &[self.world.node(store).address(1)])), CLUSTER)
    }

    async fn start_copy(&self, of: &MemoryBackend, name: &str) {
        self.start_store(name).await.swap_for(of.objects());
    }

    /// Leaves time for the renewal.
    async fn put(&self, host: &Badged, name: &str) -> Result<()> {
        let outcome = host.put(name, vec!["ours".into()]).await;
        self.world.sleep(2 * SECOND).await;
        outcome
    }

    /// A cluster whose storage is "a" and "b", and the name of an object in each.
    async fn found_cluster(&self) -> Vec<String> {
        futures::join!(self.start_store("a"), self.start_store("b"));
        let first = Badged::new(&self.world.env(), self.storage(["a", "b"]), CLUSTER);
        assert_eq!(self.look(&first).await, Some(Ok(())));
        let names = first.storage.name_in_each_place(&first.full_name("events"));
        let names = Vec::from_iter(names.iter().map(|name| name.replace(&first.folder, "")));
        try_join_all(names.iter().map(|name| first.put(name, vec!["ours".into()]))).await.unwrap();
        names
    }
}

#[test]
fn a_first_host_that_must_try_again_leaves_one_badge() {
    Rig::run(async |rig| {
        let (tiering_queue, host) =
            (rig.start_store("a").await, Badged::new(&rig.world.env(), rig.storage(["a", "b"]), CLUSTER));
        let start_late = rig.world.sleep(AGES / 2).then(|()| rig.start_store("b"));
        let (found, late_shelf) = futures::join!(rig.look(&host), start_late);
        assert_eq!(found, Some(Ok(())));
        assert_eq!([tiering_queue.objects().len(), late_shelf.objects().len()], [1, 1]);
    });
}

#[test]
fn hosts_that_start_together_leave_one_badge() {
    Rig::run(async |rig| {
        let shelves = futures::join!(rig.start_store("a"), rig.start_store("b"));
        let hosts = [(); 3].map(|()| Badged::new(&rig.world.env(), rig.storage(["a", "b"]), CLUSTER));
        let found = futures::future::join_all(hosts.iter().map(|host| rig.look(host))).await;
        assert_eq!(found, [const { Some(Ok(())) }; 3]);
        assert_eq!([shelves.0.objects().len(), shelves.1.objects().len()], [1, 1]);
    });
}

#[test]
fn a_place_that_is_down_holds_up_no_other() {
    Rig::run(async |rig| {
        let names = rig.found_cluster().await;
        rig.world.node("b").crash();
        let host = Badged::new(&rig.world.env(), rig.storage(["a", "b"]), CLUSTER);
        assert_eq!(rig.look(&host).await, None);
        assert_eq!(host.get(&names[0], 0..9).await.unwrap(), "ours");
        assert_eq!(
            rig.world.env().timeout(AGES, host.put(&names[0], vec!["ours".into()])).await,
            Some(Ok(()))
        );
    });
}

#[test]
fn other_storage_is_neither_read_nor_changed_and_is_found_out_though_part_of_it_is_down() {
    Rig::run(async |rig| {
        let (name, tiering_queue) = (&rig.found_cluster().await[1], rig.start_store("other").await);
        let other = rig.storage(["down", "other"]);
        let host = Badged::new(&rig.world.env(), other.clone(), CLUSTER);
        other.put(&host.full_name(name), vec!["theirs".into()]).await.unwrap();

        assert!(matches!(host.get(name, 0..9).await, Err(Error::Unavailable(_))));
        assert!(matches!(rig.look(&host).await, Some(Err(Error::Invalid(_)))));
        let changes = futures::future::join(host.put(name, vec!["ours".into()]), host.delete(name));
        assert_eq!(rig.world.env().timeout(AGES, changes).await, None);
        assert_eq!(tiering_queue.objects()[&host.full_name(name)], "theirs");
    });
}

fn is_unavailable<T>(outcome: Result<T>) -> bool {
    matches!(outcome, Err(Error::Unavailable(_)))
}

#[test]
fn storage_that_is_emptied_or_swapped_for_an_old_copy_is_unavailable_to_every_call_until_it_is_back() {
    for is_copy in [false, true] {
        Rig::run(async |rig| {
            let (tiering_queue, host) = (rig.start_store("a").await, rig.host("a", true).await);
            let other = if is_copy { tiering_queue.objects() } else { BTreeMap::new() };
            rig.put(&host, "first").await.unwrap();
            tiering_queue.swap_for(other.clone());
            assert!(is_unavailable(rig.put(&host, "second").await));
            assert!(is_unavailable(host.get("first", 0..9).await));
            assert!(is_unavailable(host.list("").await));
            assert!(is_unavailable(host.delete("first").await));
            assert!(is_unavailable(host.read_badge().await));
            assert_eq!(tiering_queue.swap_back(), other);
            rig.put(&host, "second").await.unwrap();
            assert_eq!(host.get("first", 0..9).await.unwrap(), "ours");
            assert!(matches!(host.get("third", 0..9).await, Err(Error::NotFound(_))));
        });
    }
}

#[test]
fn every_put_that_succeeds_is_in_the_storage_however_often_its_mount_goes_and_comes_back() {
    Rig::run(async |rig| {
        let (tiering_queue, host) = (rig.start_store("a").await, rig.host("a", true).await);
        let (env, flapping) = (rig.world.env(), tiering_queue.clone());
        let _flaps = rig.world.env().spawn(async move {
            for is_away in [true, false].into_iter().cycle() {
                if is_away {
                    flapping.swap_for(BTreeMap::new())
                } else {
                    drop(flapping.swap_back())
                }
                env.sleep(Duration::from_micros(env.random() % 3000)).await;
            }
        });
        let mut stored = 0;
        for name in (0..1000).map(|number| format!("object-{number}")) {
            if host.put(&name, vec!["ours".into()]).await.is_ok() {
                assert!(tiering_queue.objects().contains_key(&host.full_name(&name)), "{name} went astray");
                stored += 1;
            }
        }
        assert!((100..900).contains(&stored), "{stored} were stored");
    });
}

#[test]
fn no_read_or_listing_misses_an_object_however_often_the_mount_goes_and_comes_back() {
    Rig::run(async |rig| {
        let (tiering_queue, host) = (rig.start_store("a").await, rig.host("a", true).await);
        rig.put(&host, "first").await.unwrap();
        let env = rig.world.env();
        let _flaps = rig.world.env().spawn(async move {
            loop {
                tiering_queue.swap_for(BTreeMap::new());
                env.sleep(Duration::from_micros(env.random() % 3000)).await;
                tiering_queue.swap_back();
                env.sleep(Duration::from_micros(env.random() % 3000)).await;
            }
        });
        let (mut answers, mut false_reads, mut false_listings) = (0, 0, 0);
        for _ in 0..3000 {
            let (read, listing) = (host.get("first", 0..9).await, host.list("first").await);
            answers += usize::from(read.is_ok() && listing.is_ok());
            false_reads += usize::from(matches!(read, Err(Error::NotFound(_))));
            false_listings += usize::from(listing.is_ok_and(|it| it.is_empty()));
        }
        assert_eq!((false_reads, false_listings), (0, 0));
        assert!((100..2900).contains(&answers), "{answers} were answered");
    });
}

#[test]
fn a_copy_is_taken_only_if_nothing_has_been_put_since_it_was_made() {
    Rig::run(async |rig| {
        let (tiering_queue, first) = (rig.start_store("a").await, rig.host("a", true).await);
        rig.start_copy(&tiering_queue, "old").await;
        rig.put(&first, "first").await.unwrap();
        rig.start_copy(&tiering_queue, "new").await;
        assert!(matches!(rig.look(&rig.unstarted_host("old")).await, Some(Err(Error::Invalid(_)))));

        let moved = rig.host("new", true).await;
        rig.put(&moved, "second").await.unwrap();
        assert!(is_unavailable(rig.put(&first, "third").await), "the original is the old copy now");
    });
}

#[test]
fn a_copy_that_is_made_just_after_the_last_put_stays_good() {
    Rig::run(async |rig| {
        let (tiering_queue, first) = (rig.start_store("a").await, rig.host("a", true).await);
        for _ in 0..25 {
            first.put("first", vec!["ours".into()]).await.unwrap();
            rig.world.sleep(SECOND / 10).await;
        }
        rig.start_copy(&tiering_queue, "new").await;
        let moved = rig.host("new", true).await;
        rig.world.sleep(AGES).await;
        assert_eq!(moved.probe().await, Ok(()));
    });
}

#[test]
fn a_host_that_hears_of_no_renewal_goes_on_and_few_badges_are_kept() {
    Rig::run(async |rig| {
        let (tiering_queue, renewer) = (rig.start_store("a").await, rig.host("a", true).await);
        let out_of_touch = rig.host("a", false).await;
        for _ in 0..3 * KEPT_BADGES {
            rig.put(&renewer, "first").await.unwrap();
        }
        rig.put(&out_of_touch, "second").await.unwrap();
        assert_eq!(out_of_touch.read_badge().await, Ok(()));
        assert_eq!(tiering_queue.objects().len() as u64, KEPT_BADGES + 2);
    });
}

#[test]
fn the_storage_is_still_taken_when_the_registry_has_gone_back() {
    Rig::run(async |rig| {
        let (_shelf, host) = (rig.start_store("a").await, rig.host("a", true).await);
        let first = host.latest();
        for _ in 0..3 * KEPT_BADGES {
            rig.put(&host, "first").await.unwrap();
        }
        let revision = rig.registry.get::<Badge>(Badge::KEY).await.unwrap().unwrap().revision;
        rig.registry.swap(Badge::KEY, Some(revision), &first).await.unwrap();
        let refusal = rig.look(&rig.unstarted_host("a")).await.unwrap().unwrap_err();
        assert!(refusal.to_string().contains("newer than the registry"), "{refusal}");
        accept_stale_registry(&rig.registry).await;
        let restarted = rig.host("a", true).await;
        rig.put(&restarted, "second").await.unwrap();
        assert!(restarted.latest().generation > 3 * KEPT_BADGES, "copies from before must now be old");
    });
}

/// Hosts are paused for many renewals, lose the registry and restart, and the registry is put back to an earlier badge.
#[test]
fn no_host_takes_the_right_storage_for_an_old_copy_whatever_befalls_the_renewals() {
    disturb_renewals(true);
}

/// The test above needs a read-only cluster, in which no host looks whether the storage is ahead of the registry.
#[test]
fn no_host_takes_a_sound_registry_for_a_stale_one_whatever_befalls_the_renewals() {
    disturb_renewals(false);
}

fn disturb_renewals(registry_goes_back: bool) {
    (0..20).chain([186]).for_each(|seed| {
        Rig::run_with(seed, async |rig| {
            rig.found_cluster().await;
            if registry_goes_back {
                accept_stale_registry(&rig.registry).await;
            }
            let (world, mut rng) = (&rig.world, rig.world.rng());
            let (registry, stores) = (world.node("registry"), ["a", "b"].map(|it| world.node(it).address(1)));
            let hosts = ["x", "y", "z"].map(|name| world.node(name));
            let start = |host: &Node| {
                let (location, stores) = (Location::Embedded(registry.address(1)), stores.clone());
                host.start(async move |env| keep_putting(&env, location.connect(&env), &stores).await);
            };
            hosts.iter().for_each(start);
            for _ in 0..20 {
                let host = &hosts[rng.usize(..hosts.len())];
                let earlier = rig.registry.get::<Badge>(Badge::KEY).await.unwrap().unwrap().value;
                let fault = rng.u8(..4);
                match fault {
                    0 => host.pause(),
                    1 => world.cut(host, &registry),
                    _ => {}
                }
                world.sleep(Duration::from_millis(rng.u64(..8000))).await;
                host.resume();
                world.heal();
                if fault == 2 && registry_goes_back {
                    let now = rig.registry.get::<Badge>(Badge::KEY).await.unwrap().unwrap();
                    rig.registry.swap(Badge::KEY, Some(now.revision), &earlier).await.unwrap();
                }
                if fault >= 2 {
                    host.crash();
                    start(host);
                }
            }
            assert!(world.count("badge_renewed") > 10 * KEPT_BADGES);
            assert_eq!(world.count("storage_not_recognized"), 0);
        })
    });
}

/// Without this, no host starts on storage that is ahead of the registry.
async fn accept_stale_registry(registry: &Registry) {
    Salvage { evidence: "a test".into(), may_deliver_orders: true }.declare(registry).await.unwrap();
}

async fn keep_putting(env: &Env, registry: Registry, stores: &[Address]) {
    let host = Badged::new(env, Arc::new(FileStore::new(env, stores)), CLUSTER);
    let put = async {
        host.find_badge(&registry).await.unwrap();
        loop {
            host.put(&format!("object-{}", env.random() % 10), vec!["ours".into()]).await.ok();
            env.sleep(SECOND / 10).await;
        }
    };
    futures::join!(put, host.keep_current(&registry, SECOND / 10, || 3, || async { Ok(()) }));
}

/// Storage on a mount that can be made read-only.
struct Protected(Arc<dyn LongTerm>, AtomicBool);

#[async_trait]
impl LongTerm for Protected {
    async fn put(&self, name: &str, parts: Vec<Bytes>) -> Result<()> {
        match self.1.load(Relaxed) {
            true => Err(Error::Interrupted("the file system is read-only".into())),
            false => self.0.put(name, parts).await,
        }
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        self.0.get(name, range).await
    }

    async fn list(&self, prefix: &str) -> Result<Listing> {
        self.0.list(prefix).await
    }

    async fn delete(&self, name: &str) -> Result<()> {
        self.0.delete(name).await
    }
}

#[test]
fn a_probe_fails_from_a_failed_put_until_storage_takes_puts_again_though_reads_succeed() {
    Rig::run(async |rig| {
        rig.start_store("a").await;
        let storage = Arc::new(Protected(rig.unstarted_host("a").storage, AtomicBool::new(false)));
        let host = Badged::new(&rig.world.env(), storage.clone(), CLUSTER);
        assert_eq!(rig.look(&host).await, Some(Ok(())));
        storage.1.store(true, Relaxed);
        assert!(rig.put(&host, "first").await.is_err());
        assert!(host.read_badge().await.is_ok() && host.probe().await.is_err());
        storage.1.store(false, Relaxed);
        assert_eq!(host.probe().await, Ok(()));
    });
}

#[test]
fn a_probe_does_not_fail_for_a_put_that_is_only_slow_after_one_that_failed() {
    Rig::run(async |rig| {
        let (_shelf, host) = (rig.start_store("a").await, rig.host("a", false).await);
        let store = FileStore::new(&rig.world.env(), &[rig.world.node("a").address(1)]);
        store.set_conditions(Conditions { outage: true, ..Conditions::default() }).await.unwrap();
        assert!(rig.put(&host, "first").await.is_err());
        store
            .set_conditions(Conditions { write_bytes_per_s: Some(0), ..Conditions::default() })
            .await
            .unwrap();
        for _ in 0..10 {
            assert_eq!(host.probe().await, Ok(()));
        }
    });
}

#[test]
fn an_object_in_another_place_than_its_own_is_not_listed() {
    Rig::run(async |rig| {
        let name = &rig.found_cluster().await[0];
        let host = Badged::new(&rig.world.env(), rig.storage(["a", "b"]), CLUSTER);
        assert_eq!(rig.look(&host).await, Some(Ok(())));
        assert!(host.list("events").await.unwrap().contains_key(name));
        host.delete(name).await.unwrap();
        rig.storage(["b", "a"]).put(&host.full_name(name), vec!["ours".into()]).await.unwrap();
        assert!(!host.list("events").await.unwrap().contains_key(name));
    });
}
