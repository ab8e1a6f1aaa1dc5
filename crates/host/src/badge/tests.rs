//! Hosts' badges, on a simulated registry and file stores.

use std::time::Duration;

use anabranch_registry::Location;
use anabranch_registry::embedded::{self, MemoryStore};
use anabranch_storage::file_store::{self, Conditions, FileStore, MemoryShelf};
use anabranch_world::World;
use futures::FutureExt;

use super::*;

const AGES: Duration = Duration::from_secs(60);
const CLUSTER: ClusterId = ClusterId(7);

struct Rig {
    world: World,
    registry: Registry,
}

impl Rig {
    fn run(scenario: impl AsyncFnOnce(Self)) {
        World::run(0, async |world| {
            let node = world.node("registry");
            let listener = node.env().listen(&node.address(1)).await.unwrap();
            node.start(async |env| {
                drop(embedded::serve(&env, MemoryStore::default().open(&env), listener).await)
            });
            let registry = Location::Embedded(node.address(1)).connect(&world.env());
            scenario(Self { world, registry }).await;
        });
    }

    async fn start_store(&self, name: &str) -> MemoryShelf {
        let (node, shelf) = (self.world.node(name), MemoryShelf::default());
        let (listener, served) = (node.env().listen(&node.address(1)).await.unwrap(), shelf.clone());
        node.start(async |env| {
            match file_store::serve(&env, served, Conditions::default(), listener).await {}
        });
        shelf
    }

    fn storage(&self, stores: [&str; 2]) -> Arc<FileStore> {
        Arc::new(FileStore::new(&self.world.env(), &stores.map(|name| self.world.node(name).address(1))))
    }

    /// Gives `None` if the search does not end.
    async fn look(&self, host: &Badged) -> Option<Result<()>> {
        let env = self.world.env();
        env.timeout(AGES, host.find_badge(&env, &self.registry)).await
    }

    /// A cluster whose storage is "a" and "b", and the name of an object in each.
    async fn found_cluster(&self) -> Vec<String> {
        futures::join!(self.start_store("a"), self.start_store("b"));
        let first = Badged::new(self.storage(["a", "b"]), CLUSTER);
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
        let (shelf, host) = (rig.start_store("a").await, Badged::new(rig.storage(["a", "b"]), CLUSTER));
        let start_late = rig.world.sleep(AGES / 2).then(|()| rig.start_store("b"));
        let (found, late_shelf) = futures::join!(rig.look(&host), start_late);
        assert_eq!(found, Some(Ok(())));
        assert_eq!([shelf.objects().len(), late_shelf.objects().len()], [1, 1]);
    });
}

#[test]
fn hosts_that_start_together_leave_one_badge() {
    Rig::run(async |rig| {
        let shelves = futures::join!(rig.start_store("a"), rig.start_store("b"));
        let hosts = [(); 3].map(|()| Badged::new(rig.storage(["a", "b"]), CLUSTER));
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
        let host = Badged::new(rig.storage(["a", "b"]), CLUSTER);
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
        let (name, shelf) = (&rig.found_cluster().await[1], rig.start_store("other").await);
        let other = rig.storage(["down", "other"]);
        let host = Badged::new(other.clone(), CLUSTER);
        other.put(&host.full_name(name), vec!["theirs".into()]).await.unwrap();

        assert!(matches!(host.get(name, 0..9).await, Err(Error::Unavailable(_))));
        assert!(matches!(rig.look(&host).await, Some(Err(Error::Invalid(_)))));
        let changes = futures::future::join(host.put(name, vec!["ours".into()]), host.delete(name));
        assert_eq!(rig.world.env().timeout(AGES, changes).await, None);
        assert_eq!(shelf.objects()[&host.full_name(name)], "theirs");
    });
}
