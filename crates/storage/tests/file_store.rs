//! The file store under bad conditions, and through failures.

use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{Checksum, Error, ErrorKind, Result};
use anabranch_platform::Task;
use anabranch_storage::LongTerm;
use anabranch_storage::file_store::{
    self, Conditions, DiskBackend, Draft, FileStore, MemoryBackend, ObjectBackend,
};
use anabranch_wire::calls::file_store::{PIECE_BYTES, Piece, Put};
use anabranch_wire::rpc::{MAX_HEAD_BYTES, Peer, PeerSettings};
use anabranch_world::{Node, World};
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{FutureExt, TryStreamExt};

const MB: usize = 1_000_000;
const SECOND: Duration = Duration::from_secs(1);

struct Rig {
    world: World,
    instances: Vec<(Node, MemoryBackend)>,
    store: Arc<FileStore>,
}

impl Rig {
    fn run(instances: usize, scenario: impl AsyncFnOnce(Rig)) {
        World::run(1, |world| async move {
            let instance = |index| (world.node(&format!("store-{index}")), MemoryBackend::default());
            let instances: Vec<_> = (0..instances).map(instance).collect();
            let addresses: Vec<_> = instances.iter().map(|(node, _)| node.address(1)).collect();
            let store = Arc::new(FileStore::new(&world.node("host").env(), &addresses));
            let rig = Rig { world, instances, store };
            for index in 0..addresses.len() {
                rig.start(index).await;
            }
            scenario(rig).await;
        });
    }

    async fn start(&self, index: usize) {
        let (node, backend) = self.instances[index].clone();
        let listener = node.env().listen(&node.address(1)).await.unwrap();
        node.start(|env| async move {
            match file_store::serve(&env, backend, Conditions::default(), listener).await {}
        });
    }

    fn put(&self, name: impl ToString, bytes: usize) -> Task<Result<()>> {
        let (store, name) = (self.store.clone(), name.to_string());
        self.world
            .node("host")
            .env()
            .spawn(async move { store.put(&name, vec![vec![7; bytes].into()]).await })
    }

    async fn cap(&self, bytes_per_s: usize) {
        self.set(Conditions { write_bytes_per_s: Some(bytes_per_s as u64), ..Conditions::default() }).await;
    }

    async fn set(&self, conditions: Conditions) {
        self.store.set_conditions(conditions).await.unwrap();
    }

    async fn time<T>(&self, work: impl Future<Output = Result<T>>) -> Duration {
        let start = self.world.elapsed();
        work.await.unwrap();
        self.world.elapsed() - start
    }

    fn intruder(&self) -> Peer {
        let settings = PeerSettings { cluster: None, rpc_timeout: SECOND };
        Peer::new(&self.world.env(), self.instances[0].0.address(1), settings)
    }
}

#[test]
fn more_names_than_fit_in_a_frame_are_listed() {
    Rig::run(1, async |rig| {
        const NAME_BYTES: usize = 200;
        let names: Vec<_> = (0..=MAX_HEAD_BYTES / NAME_BYTES).map(|n| format!("{n:0NAME_BYTES$}")).collect();
        for name in &names {
            rig.instances[0].1.begin(name, 0).await.unwrap().publish().await.unwrap();
        }
        assert!(rig.store.list("").await.unwrap().into_keys().eq(names));
    });
}

#[test]
fn the_cap_is_for_the_store_as_a_whole_and_spares_reads() {
    Rig::run(2, async |rig| {
        rig.cap(MB).await;
        let took = rig.time(try_join_all((0..200).map(|name| rig.put(name, MB / 10)))).await;
        assert!((20 * SECOND..24 * SECOND).contains(&took), "{took:?}");
        assert!(rig.instances.iter().all(|(_, backend)| backend.objects().len() > 80));
        let names = rig.store.list("").await.unwrap();
        assert!(
            rig.time(try_join_all(names.keys().map(|name| rig.store.get(name, 0..u64::MAX)))).await < SECOND
        );
    });
}

#[test]
fn held_puts_block_nothing_else_and_go_on_as_soon_as_the_cap_is_lifted() {
    for cap in [0, 1] {
        Rig::run(1, async |rig| {
            rig.put("old", 10).await.unwrap();
            rig.cap(cap).await;
            let mut held = try_join_all((0..50).map(|name| rig.put(name, MB / 10)));
            rig.world.sleep(3600 * SECOND).await;
            assert!((&mut held).now_or_never().is_none());
            assert_eq!(Vec::from_iter(rig.store.list("").await.unwrap().into_keys()), ["old"]);
            assert_eq!(rig.store.get("old", 0..99).await.unwrap().len(), 10);
            rig.store.delete("old").await.unwrap();

            rig.set(Conditions::default()).await;
            assert!(rig.time(held).await < SECOND / 5);
        });
    }
}

#[test]
fn an_outage_fails_every_call_and_the_puts_that_were_waiting() {
    Rig::run(1, async |rig| {
        rig.cap(MB).await;
        let halfway = rig.put("a", 10 * MB);
        rig.world.sleep(5 * SECOND).await;
        rig.set(Conditions { outage: true, ..Conditions::default() }).await;
        assert_eq!(halfway.await.unwrap_err().kind(), ErrorKind::NotApplied);
        assert_eq!(rig.store.get("a", 0..1).await.unwrap_err().kind(), ErrorKind::NotApplied);
        assert_eq!(rig.store.list("").await.unwrap_err().kind(), ErrorKind::NotApplied);
        assert_eq!(rig.store.delete("a").await.unwrap_err().kind(), ErrorKind::NotApplied);

        rig.set(Conditions::default()).await;
        assert!(rig.store.list("").await.unwrap().is_empty());
    });
}

#[test]
fn a_slow_put_lands_after_its_caller_has_died() {
    Rig::run(1, async |rig| {
        rig.set(Conditions { latency: 60 * SECOND, ..Conditions::default() }).await;
        assert!(rig.time(rig.store.list("")).await >= 60 * SECOND);
        let _put = rig.put("late", 10);
        rig.world.sleep(SECOND).await;
        rig.world.node("host").crash();
        rig.world.sleep(50 * SECOND).await;
        assert!(rig.instances[0].1.objects().is_empty());
        rig.world.sleep(10 * SECOND).await;
        assert!(rig.instances[0].1.objects().contains_key("late"));
    });
}

#[test]
fn a_restart_keeps_whole_objects_and_nothing_of_half_a_one() {
    Rig::run(1, async |rig| {
        rig.put("whole", 10).await.unwrap();
        rig.cap(MB).await;
        let half = rig.put("half", 10 * MB);
        rig.world.sleep(5 * SECOND).await;
        rig.instances[0].0.crash();
        assert!(!half.await.unwrap_err().is_refusal());
        rig.start(0).await;
        assert_eq!(Vec::from_iter(rig.store.list("").await.unwrap().into_keys()), ["whole"]);
    });
}

#[test]
fn a_list_fails_while_any_instance_is_away() {
    Rig::run(3, async |rig| {
        rig.instances[1].0.lose_power();
        assert!(!rig.store.list("").await.unwrap_err().is_refusal());
    });
}

#[test]
fn callers_that_never_send_do_not_stop_the_others() {
    Rig::run(1, async |rig| {
        let intruder = rig.intruder();
        let _silent: Vec<_> = (0..40)
            .map(|_| intruder.subscribe(&Put { name: "x".into(), bytes: 9, beside: None }, 999))
            .collect();
        rig.world.sleep(SECOND).await;
        assert!(rig.time(rig.put("a", 10)).await < 60 * SECOND);
    });
}

#[test]
fn bytes_that_were_damaged_on_the_way_are_not_stored() {
    Rig::run(1, async |rig| {
        let peer = rig.intruder();
        let mut put = peer.subscribe(&Put { name: "a".into(), bytes: 4, beside: None }, 999);
        let upload = put.try_next().await.unwrap().unwrap().0.upload;
        drop(peer.call_with(
            &Piece { upload, offset: 0, checksum: Checksum::of(b"good") },
            &[Bytes::from("gold")],
        ));
        assert!(matches!(put.try_next().await, Err(Error::Unavailable(_))));
        assert!(rig.instances[0].1.objects().is_empty());
    });
}

#[test]
fn a_part_that_no_longer_matches_its_checksum_is_not_stored() {
    Rig::run(1, async |rig| {
        // Only the first is a piece by itself.
        let mut parts: Vec<Bytes> = [PIECE_BYTES, 10, PIECE_BYTES].map(|bytes| vec![7; bytes].into()).into();
        let checksums: Vec<_> = parts.iter().map(|part| Checksum::of(part)).collect();
        rig.store.put_with_checksums("intact", parts.clone(), &checksums).await.unwrap();
        parts[0] = vec![8; PIECE_BYTES].into();
        let damaged = rig.store.put_with_checksums("damaged", parts, &checksums).await;
        assert!(matches!(damaged, Err(Error::Unavailable(_))));
        assert_eq!(Vec::from_iter(rig.store.list("").await.unwrap().into_keys()), ["intact"]);
    });
}

#[tokio::test]
async fn drafts_are_never_listed_and_leave_no_files() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join(".draft-0"), "left by a crash").unwrap();
    let backend = DiskBackend::open(folder.path()).unwrap();
    let mut draft = backend.begin("a/b", 9).await.unwrap();
    draft.push(b"half");
    assert!(backend.list("", None).await.unwrap().unwrap().is_empty());
    drop(draft);
    assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 0);
    assert!(DiskBackend::open(folder.path()).is_err(), "the folder is in use");
}

#[test]
fn no_other_list_of_instances_finds_an_object_in_each_place() {
    Rig::run(3, async |rig| {
        try_join_all(rig.store.name_in_each_place("badge").into_iter().map(|name| rig.put(name, 1)))
            .await
            .unwrap();
        let lists: [&[usize]; 6] = [&[0, 1, 2], &[0, 2, 1], &[1, 0, 2], &[0, 1], &[0, 1, 2, 2], &[0, 1, 1]];
        for list in lists {
            let addresses = Vec::from_iter(list.iter().map(|&index| rig.instances[index].0.address(1)));
            let store = FileStore::new(&rig.world.env(), &addresses);
            let names = store.name_in_each_place("badge");
            let found = try_join_all(names.iter().map(|name| store.get(name, 0..1))).await;
            assert_eq!(matches!(found, Err(Error::NotFound(_))), list != [0, 1, 2], "{list:?}");
        }
    });
}
