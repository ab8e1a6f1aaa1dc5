//! What every kind of long-term storage must do.

use std::sync::mpsc::TryRecvError;

use anabranch_model::{Address, Error};
use anabranch_platform::{Env, Task};
use anabranch_storage::file_store::{self, Conditions, DiskBackend, MemoryBackend, ObjectBackend};
use anabranch_storage::{Location, LongTerm};
use anabranch_world::World;
use bytes::Bytes;
use futures::future::try_join_all;
use rustix::fs::{CWD, RenameFlags, renameat_with};

const MIB: usize = 1 << 20;

#[tokio::test]
async fn a_directory_conforms() {
    let folder = tempfile::tempdir().unwrap();
    conforms(&Env::real(), folder.path().join("new/folder").to_str().unwrap()).await;
}

/// The other folder is too deep to be walked, which stops root too.
#[tokio::test]
async fn a_listing_enters_no_folder_that_lacks_its_prefix() {
    let (folder, deep) = (tempfile::tempdir().unwrap(), format!("{}/", "x".repeat(200)).repeat(12));
    let path = |name: &str| folder.path().join(name);
    ["other", "rest"].iter().for_each(|name| std::fs::create_dir_all(path(name).join(&deep)).unwrap());
    std::fs::rename(path("rest"), path("other").join(&deep).join("rest")).unwrap();
    let store = Location::Directory(folder.path().into()).connect(&Env::real()).unwrap();
    store.put("cluster-1/a", vec![random(1)]).await.unwrap();
    assert!(store.list("").await.is_err());
    assert_eq!(store.list("cluster-").await.unwrap().len(), 1);
}

#[tokio::test]
async fn what_a_killed_host_left_half_written_in_a_directory_is_listed_and_deleted_but_never_read() {
    let folder = tempfile::tempdir().unwrap();
    let store = Location::Directory(folder.path().into()).connect(&Env::real()).unwrap();
    store.put("a/10", vec![random(1)]).await.unwrap();
    let files = || std::fs::read_dir(folder.path().join("a")).unwrap().count();
    for left in ["a/1#1", "a/1#3", "a/10#1"] {
        std::fs::write(folder.path().join(left), "half").unwrap();
    }
    assert_eq!(store.list("a/").await.unwrap(), [("a/1".into(), 8), ("a/10".into(), 5)].into());
    assert!(matches!(store.get("a/1", 0..1).await, Err(Error::NotFound(_))));
    store.delete("a/1").await.unwrap();
    assert_eq!((store.list("a/").await.unwrap(), files()), ([("a/10".into(), 5)].into(), 2));
    while let Some((name, _)) = store.list("a/").await.unwrap().pop_last() {
        store.delete(&name).await.unwrap();
    }
    assert_eq!(files(), 0);
}

/// A host goes by these sizes to tell whether its objects are whole.
#[tokio::test]
async fn a_half_written_file_adds_nothing_to_a_size_that_is_listed_beside_a_witness() {
    let folder = tempfile::tempdir().unwrap();
    let store = Location::Directory(folder.path().into()).connect(&Env::real()).unwrap();
    store.put("c/witness", vec![random(1)]).await.unwrap();
    store.put("c/a/1", vec![random(256)]).await.unwrap();
    for left in ["c/a/1#1", "c/a/2#1"] {
        std::fs::write(folder.path().join(left), random(256)).unwrap();
    }
    let listing = store.list_beside("c/witness", "c/a/").await.unwrap();
    assert_eq!(listing, [("c/a/1".into(), 256), ("c/a/2".into(), 0)].into());
}

#[tokio::test]
async fn a_file_store_on_disks_conforms() {
    let (env, folder) = (Env::real(), tempfile::tempdir().unwrap());
    let backend = |name| DiskBackend::open(&folder.path().join(name)).unwrap();
    let (a, _a) = start(&env, backend("a"), "127.0.0.1:0").await;
    let (b, _b) = start(&env, backend("b"), "127.0.0.1:0").await;
    conforms(&env, &format!("file-store://{a},{b}")).await;
}

#[tokio::test]
async fn a_witness_in_a_copy_of_the_folder_does_not_count_once_a_volume_is_kept_to() {
    for is_file_store in [false, true] {
        let (env, folder) = (Env::real(), tempfile::tempdir().unwrap());
        let [path, old] = ["store", "old"].map(|name| folder.path().join(name));
        let (address, _server) = start(&env, DiskBackend::open(&path).unwrap(), "127.0.0.1:0").await;
        let location =
            if is_file_store { format!("file-store://{address}") } else { path.display().to_string() };
        let store = location.parse::<Location>().unwrap().connect(&env).unwrap();
        let witness = "c/witnesses/1";
        let put = || store.put_beside(witness, "c/object", vec![random(9)], &[]);
        assert!(matches!(store.volume_of(witness).await, Err(Error::NotFound(_))));
        store.put(witness, vec![random(1)]).await.unwrap();
        let first = store.volume_of(witness).await.unwrap().unwrap();
        store.keep_to(0, first);
        put().await.unwrap();

        std::fs::rename(&path, &old).unwrap();
        std::fs::create_dir(&path).unwrap();
        store.put(witness, vec![random(1)]).await.unwrap();
        assert!(matches!(put().await, Err(Error::NotFound(_))));
        assert!(matches!(store.list_beside(witness, "c/").await, Err(Error::NotFound(_))));
        assert_eq!(store.list("c/").await.unwrap().len(), 1);
        store.keep_to(0, store.volume_of(witness).await.unwrap().unwrap());
        put().await.unwrap();

        renameat_with(CWD, &path, CWD, &old, RenameFlags::EXCHANGE).unwrap();
        assert_eq!(store.volume_of(witness).await, Ok(Some(first)));
    }
}

#[test]
fn a_simulated_file_store_conforms() {
    World::run(1, |world| async move {
        let (a, _a) = start(&world.node("a").env(), MemoryBackend::default(), "a:1").await;
        let (b, _b) = start(&world.node("b").env(), MemoryBackend::default(), "b:1").await;
        conforms(&world.env(), &format!("file-store://{a},{b}")).await;
    });
}

/// Needs an empty place on an S3 server: `LOCATION=s3://bucket/prefix cargo test --features test-s3`.
#[cfg(feature = "test-s3")]
#[tokio::test]
async fn s3_conforms() {
    conforms(&Env::real(), &std::env::var("LOCATION").expect("LOCATION is set")).await;
}

#[test]
fn a_location_that_is_none_of_the_three_is_refused() {
    for text in ["", "s3://", "s3:///prefix", "file-store://", "file-store://a:1,b", "ftp://a"] {
        assert!(matches!(text.parse::<Location>(), Err(Error::Invalid(_))), "{text}");
    }
}

async fn start(env: &Env, backend: impl ObjectBackend, address: &str) -> (Address, Task) {
    let listener = env.listen(&address.parse().unwrap()).await.unwrap();
    let (address, server) = (listener.address(), env.clone());
    (
        address,
        env.spawn(async move {
            match file_store::serve(&server, backend, Conditions::default(), listener).await {}
        }),
    )
}

async fn conforms(env: &Env, location: &str) {
    let store = location.parse::<Location>().unwrap().connect(env).unwrap();
    objects_come_back_whole(&*store).await;
    ranges_are_cut_short_at_the_end(&*store).await;
    the_same_object_can_be_put_many_times_at_once(&*store).await;
    a_list_has_every_name_with_the_prefix_and_its_size(&*store).await;
    a_deleted_object_is_missing_and_can_be_deleted_again(&*store).await;
    names_cannot_lead_elsewhere(&*store).await;
    an_object_is_put_beside_a_witness_only_if_that_is_there(&*store).await;
}

async fn an_object_is_put_beside_a_witness_only_if_that_is_there(store: &dyn LongTerm) {
    let (name, object) = ("beside/deep/down/object", random(MIB + 1));
    let witness = &store.name_in_each_place("beside/witnesses/1")[store.place_of(name)];
    let put = || store.put_beside(witness, name, parts(&object, 1000), &[]);
    assert!(matches!(put().await, Err(Error::NotFound(_))));
    assert!(store.list("beside/").await.unwrap().is_empty());
    assert!(matches!(store.list_beside(witness, "beside/").await, Err(Error::NotFound(_))));
    store.put(witness, vec![random(1)]).await.unwrap();
    try_join_all([put(), put(), put()]).await.unwrap();
    assert!(store.get(name, 0..u64::MAX).await.unwrap() == object);
    let listed = store.list_place(store.place_of(name), "beside/").await.unwrap();
    assert_eq!(listed, [(name.into(), object.len() as u64), (witness.clone(), 1)].into());
    assert_eq!(store.list_beside(witness, "beside/").await.unwrap(), listed);
    assert_eq!(store.list_beside(witness, name).await.unwrap(), [(name.into(), object.len() as u64)].into());
}

/// The folder and an empty one change places again and again, as they would if a mount kept going and coming back.
#[tokio::test]
async fn every_put_beside_a_witness_is_in_the_witnesss_folder_however_often_that_is_swapped() {
    for is_file_store in [false, true] {
        let (env, root) = (Env::real(), tempfile::tempdir().unwrap());
        let [folder, other] = ["folder", "other"].map(|name| root.path().join(name));
        std::fs::create_dir(&other).unwrap();
        let (address, _server) = start(&env, DiskBackend::open(&folder).unwrap(), "127.0.0.1:0").await;
        let location = if is_file_store {
            Location::FileStore(vec![address])
        } else {
            Location::Directory(folder.clone())
        };
        let store = location.connect(&env).unwrap();
        store.put("witness", vec![random(1)]).await.unwrap();
        let (keeps_swapping, stop) = std::sync::mpsc::channel::<()>();
        let swapper = tokio::task::spawn_blocking(move || {
            let swap = || renameat_with(CWD, &folder, CWD, &other, RenameFlags::EXCHANGE).unwrap();
            while stop.try_recv() == Err(TryRecvError::Empty) {
                (0..2).for_each(|_| swap());
            }
        });
        let (mut stored, mut refused) = (Vec::new(), 0);
        while stored.len() < 50 || refused < 50 {
            let name = format!("object-{}", stored.len());
            match store.put_beside("witness", &name, vec![random(9)], &[]).await {
                Ok(()) => stored.push(name),
                Err(_) => refused += 1,
            }
        }
        let (mut listed, mut refused) = (0, 0);
        while listed < 50 || refused < 50 {
            match store.list_beside("witness", "object-").await {
                Ok(listing) if stored.iter().all(|name| listing.contains_key(name)) => listed += 1,
                Ok(listing) => panic!("a listing beside the witness lacks objects: {listing:?}"),
                Err(_) => refused += 1,
            }
        }
        drop(keeps_swapping);
        swapper.await.unwrap();
        let listed = store.list("object-").await.unwrap();
        assert!(stored.iter().all(|name| listed.contains_key(name)), "{stored:?} are not all in {listed:?}");
    }
}

fn random(bytes: usize) -> Bytes {
    let mut object = vec![0; bytes];
    fastrand::Rng::with_seed(bytes as u64).fill(&mut object);
    object.into()
}

fn parts(object: &Bytes, part_bytes: usize) -> Vec<Bytes> {
    object.chunks(part_bytes).flat_map(|part| [Bytes::new(), object.slice_ref(part)]).collect()
}

async fn objects_come_back_whole(store: &dyn LongTerm) {
    for (bytes, part_bytes) in [(0, 1), (1, 1), (4097, 100), (4 * MIB, MIB / 4), (9 * MIB + 5, 3 * MIB + 1)] {
        let (name, object) = (format!("whole/{bytes}"), random(bytes));
        store.put(&name, parts(&object, part_bytes)).await.unwrap();
        assert!(store.get(&name, 0..u64::MAX).await.unwrap() == object, "{name}");
    }
}

async fn ranges_are_cut_short_at_the_end(store: &dyn LongTerm) {
    let end = 5 * MIB + 77;
    let object = random(end);
    store.put("ranges", vec![object.clone()]).await.unwrap();
    let edges = [0, 4095, 4096, 2 * MIB + 4095, end - 1, end, end + 1, 2 * end];
    for (from, to) in
        edges.into_iter().flat_map(|from| edges.map(|to| (from, to))).filter(|(from, to)| from <= to)
    {
        let read = store.get("ranges", from as u64..to as u64).await.unwrap();
        assert!(read == object[from.min(end)..to.min(end)], "{from}..{to}");
    }
}

async fn the_same_object_can_be_put_many_times_at_once(store: &dyn LongTerm) {
    let object = random(3 * MIB);
    let put_and_get = async || {
        store.put("again/and/again", parts(&object, MIB / 4)).await?;
        store.get("again/and/again", 0..u64::MAX).await
    };
    assert!(try_join_all((0..6).map(|_| put_and_get())).await.unwrap().iter().all(|read| read == &object));
    assert_eq!(store.list("again").await.unwrap(), [("again/and/again".into(), object.len() as u64)].into());
}

async fn a_list_has_every_name_with_the_prefix_and_its_size(store: &dyn LongTerm) {
    let names = ["c-1/s-1/01", "c-1/s-1/02", "c-1/s-10/01", "c-1/s-2/01", "c-10/s-1/01", "c-2/s-1/01"];
    for name in names.iter().rev() {
        store.put(name, vec![random(name.len())]).await.unwrap();
    }
    for prefix in ["c", "c-1", "c-1/", "c-1/s-1", "c-1/s-1/", "c-1/s-1/02", "c-3/", "c-3/s-1/0"] {
        let wanted = names.into_iter().filter(|name| name.starts_with(prefix));
        let expected = wanted.map(|name| (name.into(), name.len() as u64)).collect();
        assert_eq!(store.list(prefix).await.unwrap(), expected, "{prefix}");
    }
    assert!(store.list("").await.unwrap().contains_key(names[0]));
}

async fn a_deleted_object_is_missing_and_can_be_deleted_again(store: &dyn LongTerm) {
    store.put("gone/1", vec![random(10)]).await.unwrap();
    for name in ["gone/1", "gone/1", "never/was"] {
        store.delete(name).await.unwrap();
        for range in [0..10, 0..0] {
            assert!(matches!(store.get(name, range).await, Err(Error::NotFound(_))));
        }
    }
    assert!(store.list("gone/").await.unwrap().is_empty());
}

async fn names_cannot_lead_elsewhere(store: &dyn LongTerm) {
    for name in ["", "/etc/passwd", "../up", "a//b", "a/", "a+b", ".draft-0", &"x".repeat(201)] {
        assert!(matches!(store.put(name, vec![]).await, Err(Error::Invalid(_))), "{name}");
        assert!(matches!(store.get(name, 0..1).await, Err(Error::Invalid(_))), "{name}");
        assert!(matches!(store.delete(name).await, Err(Error::Invalid(_))), "{name}");
    }
}
