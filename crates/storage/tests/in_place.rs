//! A caller on a file store's machine writes into the draft itself, and any other sends pieces.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anabranch_platform::{AlignedBuffer, Env, Task};
use anabranch_storage::file_store::{self, Conditions, DiskBackend, Draft, FileStore, ObjectBackend};
use anabranch_storage::{Listing, LongTerm, VolumeId, get_whole};
use anabranch_wire::calls::file_store::{BLOCK_BYTES, PIECE_BYTES, SharedDraft, Witness};
use async_trait::async_trait;
use bytes::Bytes;

/// Changes what a backend or a draft offers, and counts the bytes that come as pieces.
struct Watched<T>(T, fn(&mut SharedDraft), Arc<AtomicUsize>);

#[async_trait]
impl ObjectBackend for Watched<DiskBackend> {
    type Draft = Watched<<DiskBackend as ObjectBackend>::Draft>;

    async fn begin_beside(
        &self,
        name: &str,
        bytes: u64,
        beside: Option<&Witness>,
    ) -> io::Result<Option<Self::Draft>> {
        Ok(self.0.begin_beside(name, bytes, beside).await?.map(|it| Watched(it, self.1, self.2.clone())))
    }

    async fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.0.read(name, range).await
    }

    async fn list(&self, prefix: &str, beside: Option<&Witness>) -> io::Result<Option<Listing>> {
        self.0.list(prefix, beside).await
    }

    async fn volume_of(&self, name: &str) -> io::Result<Option<VolumeId>> {
        self.0.volume_of(name).await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name).await
    }
}

#[async_trait]
impl<D: Draft> Draft for Watched<D> {
    fn push(&mut self, piece: &[u8]) {
        self.2.fetch_add(piece.len(), Relaxed);
        self.0.push(piece);
    }

    fn shared(&self) -> Option<SharedDraft> {
        let mut shared = self.0.shared()?;
        self.1(&mut shared);
        Some(shared)
    }

    fn note_written_in_place(&mut self, bytes: u64) {
        self.0.note_written_in_place(bytes);
    }

    async fn end_block(&mut self) -> io::Result<()> {
        self.0.end_block().await
    }

    async fn publish(self) -> io::Result<()> {
        self.0.publish().await
    }
}

struct Rig {
    store: FileStore,
    sent_bytes: Arc<AtomicUsize>,
    _server: Task<()>,
    _folder: tempfile::TempDir,
}

async fn start(change: fn(&mut SharedDraft)) -> Rig {
    let (env, folder, sent_bytes) =
        (Env::real(), tempfile::tempdir().unwrap(), Arc::<AtomicUsize>::default());
    let backend = Watched(DiskBackend::open(folder.path()).unwrap(), change, sent_bytes.clone());
    let listener = env.listen(&"127.0.0.1:0".parse().unwrap()).await.unwrap();
    let store = FileStore::new(&env, &[listener.address()]);
    let serve =
        async move { match file_store::serve(&env, backend, Conditions::default(), listener).await {} };
    Rig { store, sent_bytes, _server: Env::real().spawn(serve), _folder: folder }
}

/// Parts on page boundaries come first, as in a host's objects.
fn object(aligned_parts: usize, further_bytes: usize) -> Vec<Bytes> {
    let random = |bytes| {
        let mut random = vec![0; bytes];
        fastrand::fill(&mut random);
        random
    };
    let aligned =
        (0..aligned_parts).map(|_| Bytes::from_owner(AlignedBuffer::padded(&random(PIECE_BYTES), 1)));
    aligned.chain([Bytes::from(random(further_bytes + 1)).slice(1..)]).collect()
}

/// Gives the share of the bytes that came as pieces.
async fn put_all_shapes(change: fn(&mut SharedDraft)) -> f64 {
    let (rig, mut all_bytes) = (start(change).await, 0);
    for (aligned_parts, further_bytes) in
        [(0, 0), (0, 1), (1, 0), (8, 0), (9, 4097), (3, 2 * BLOCK_BYTES), (50, 7)]
    {
        let (parts, name) =
            (object(aligned_parts, further_bytes), format!("{aligned_parts}-{further_bytes}"));
        rig.store.put(&name, parts.clone()).await.unwrap();
        let found = get_whole(&rig.store, &name).await.unwrap();
        assert!(found == parts.concat(), "{name}");
        all_bytes += found.len();
    }
    rig.sent_bytes.load(Relaxed) as f64 / all_bytes as f64
}

#[tokio::test]
async fn a_caller_on_the_same_machine_sends_no_piece() {
    assert_eq!(put_all_shapes(|_| {}).await, 0.0);
}

#[tokio::test]
async fn pieces_are_sent_unless_the_very_file_is_found_under_the_very_kernel() {
    assert_eq!(put_all_shapes(|it| it.kernel.push('x')).await, 1.0);
    assert_eq!(put_all_shapes(|it| it.path.push('x')).await, 1.0);
    assert_eq!(put_all_shapes(|it| it.inode += 1).await, 1.0);
}

/// A busy machine can only make it take longer.
#[tokio::test]
async fn the_cap_holds_for_what_is_written_in_place() {
    let (rig, env) = (start(|_| {}).await, Env::real());
    let cap = Conditions { write_bytes_per_s: Some(10 * BLOCK_BYTES as u64), ..Conditions::default() };
    rig.store.set_conditions(cap).await.unwrap();
    let (parts, began) = (object(0, 5 * BLOCK_BYTES), env.now());
    rig.store.put("object", parts).await.unwrap();
    assert!(env.now() - began > Duration::from_millis(400) && rig.sent_bytes.load(Relaxed) == 0);
}
