//! The backend of a simulated file store. It outlives the node, as a disk would.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anabranch_wire::calls::file_store::Witness;
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{BoxFuture, OptionFuture};
use parking_lot::{Mutex, MutexGuard};

use super::{Draft, ObjectBackend};
use crate::{Listing, UNKNOWN_SIZE, VolumeId};

type Harm = Box<dyn FnMut(Bytes) -> BoxFuture<'static, Bytes> + Send>;

#[derive(Clone, Default)]
struct Volume {
    number: u64,
    objects: Arc<Mutex<BTreeMap<String, Bytes>>>,
}

impl Volume {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<String, Bytes>> {
        self.objects.lock()
    }

    fn id_if_it_has(&self, name: &str) -> Option<VolumeId> {
        self.lock().contains_key(name).then_some(VolumeId(self.number))
    }
}

/// Clones share their contents.
#[derive(Clone, Default)]
pub struct MemoryBackend {
    own: Volume,
    /// What is served instead, while its own volume is away.
    stand_in: Arc<Mutex<Option<Volume>>>,
    swaps: Arc<AtomicU64>,
    harm_to_reads: Arc<Mutex<Option<Harm>>>,
    bad_inodes: Arc<Mutex<BTreeSet<String>>>,
}

impl MemoryBackend {
    pub fn objects(&self) -> BTreeMap<String, Bytes> {
        self.own.lock().clone()
    }

    /// Serves another volume with these objects. With none, that is the empty folder which a lost mount leaves.
    pub fn swap_for(&self, objects: BTreeMap<String, Bytes>) {
        let number = self.swaps.fetch_add(1, Relaxed) + 1;
        *self.stand_in.lock() = Some(Volume { number, objects: Arc::new(objects.into()) });
    }

    pub fn is_swapped(&self) -> bool {
        self.stand_in.lock().is_some()
    }

    /// Serves its own volume again. Gives what the other had.
    pub fn swap_back(&self) -> BTreeMap<String, Bytes> {
        self.stand_in.lock().take().map(|volume| volume.lock().clone()).unwrap_or_default()
    }

    /// Lets `harm` delay and change what each read gives from now on. The objects stay as they are.
    pub fn spoil_reads(&self, harm: impl FnMut(Bytes) -> BoxFuture<'static, Bytes> + Send + 'static) {
        *self.harm_to_reads.lock() = Some(Box::new(harm));
    }

    pub fn mend_reads(&self) {
        *self.harm_to_reads.lock() = None;
    }

    /// From now on its folder shows the object's name, and nothing else about it can be read.
    pub fn spoil_metadata(&self, name: &str) {
        self.bad_inodes.lock().insert(name.into());
    }

    fn require_metadata(&self, name: &str) -> io::Result<()> {
        if self.bad_inodes.lock().contains(name) { Err(io::Error::other("a bad inode")) } else { Ok(()) }
    }

    fn served(&self) -> Volume {
        self.stand_in.lock().as_ref().unwrap_or(&self.own).clone()
    }

    /// Lets `harm` flip bits in an object, or cut it short.
    pub fn damage(&self, name: &str, harm: impl FnOnce(&mut Vec<u8>)) {
        let mut objects = self.own.lock();
        let object = objects.get_mut(name).expect("only an object that exists can be damaged");
        let mut bytes = object.to_vec();
        harm(&mut bytes);
        *object = bytes.into();
    }

    pub fn lose(&self, name: &str) {
        self.own.lock().remove(name);
    }
}

#[async_trait]
impl ObjectBackend for MemoryBackend {
    type Draft = MemoryDraft;

    async fn begin_beside(
        &self,
        name: &str,
        _: u64,
        beside: Option<&Witness>,
    ) -> io::Result<Option<MemoryDraft>> {
        let volume = self.served();
        let has_witness = beside.is_none_or(|it| it.is(volume.id_if_it_has(&it.name)));
        Ok(has_witness.then(|| MemoryDraft { volume, name: name.into(), bytes: Vec::new() }))
    }

    async fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let object = self.served().lock().get(name).cloned().ok_or(io::ErrorKind::NotFound)?;
        self.require_metadata(name)?;
        let end = range.end.min(object.len() as u64);
        let read = object.slice(range.start.min(end) as usize..end as usize);
        let harmed = self.harm_to_reads.lock().as_mut().map(|harm| harm(read.clone()));
        Ok(OptionFuture::from(harmed).await.unwrap_or(read))
    }

    async fn list(&self, prefix: &str, beside: Option<&Witness>) -> io::Result<Option<Listing>> {
        let volume = self.served();
        let has_witness = beside.is_none_or(|it| it.is(volume.id_if_it_has(&it.name)));
        let objects = volume.lock();
        let wanted = objects.iter().filter(|(name, _)| name.starts_with(prefix));
        let listing = wanted.map(|(name, object)| {
            (name.clone(), self.require_metadata(name).map_or(UNKNOWN_SIZE, |()| object.len() as u64))
        });
        Ok(has_witness.then(|| listing.collect()))
    }

    async fn volume_of(&self, name: &str) -> io::Result<Option<VolumeId>> {
        self.served().id_if_it_has(name).map(|id| self.require_metadata(name).map(|()| id)).transpose()
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.served().lock().remove(name);
        Ok(())
    }
}

pub struct MemoryDraft {
    volume: Volume,
    name: String,
    bytes: Vec<u8>,
}

#[async_trait]
impl Draft for MemoryDraft {
    fn push(&mut self, piece: &[u8]) {
        self.bytes.extend_from_slice(piece);
    }

    async fn end_block(&mut self) -> io::Result<()> {
        Ok(())
    }

    async fn publish(self) -> io::Result<()> {
        self.volume.lock().insert(self.name, self.bytes.into());
        Ok(())
    }
}
