//! The shelf of a simulated file store. It outlives the node, as a disk would.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

use super::{Draft, Shelf};
use crate::Listing;

/// Clones share their contents.
#[derive(Clone, Default)]
pub struct MemoryShelf(Arc<Mutex<BTreeMap<String, Bytes>>>);

impl MemoryShelf {
    pub fn objects(&self) -> BTreeMap<String, Bytes> {
        self.0.lock().clone()
    }

    /// Lets `harm` flip bits in an object, or cut it short.
    pub fn damage(&self, name: &str, harm: impl FnOnce(&mut Vec<u8>)) {
        let mut objects = self.0.lock();
        let object = objects.get_mut(name).expect("only an object that exists can be damaged");
        let mut bytes = object.to_vec();
        harm(&mut bytes);
        *object = bytes.into();
    }

    pub fn lose(&self, name: &str) {
        self.0.lock().remove(name);
    }
}

#[async_trait]
impl Shelf for MemoryShelf {
    type Draft = MemoryDraft;

    async fn begin(&self, name: &str, _: u64) -> io::Result<MemoryDraft> {
        Ok(MemoryDraft { shelf: self.clone(), name: name.into(), bytes: Vec::new() })
    }

    async fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let object = self.0.lock().get(name).cloned().ok_or(io::ErrorKind::NotFound)?;
        let end = range.end.min(object.len() as u64);
        Ok(object.slice(range.start.min(end) as usize..end as usize))
    }

    async fn list(&self, prefix: &str) -> io::Result<Listing> {
        let objects = self.0.lock();
        let wanted = objects.iter().filter(|(name, _)| name.starts_with(prefix));
        Ok(wanted.map(|(name, object)| (name.clone(), object.len() as u64)).collect())
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.lose(name);
        Ok(())
    }
}

pub struct MemoryDraft {
    shelf: MemoryShelf,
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
        self.shelf.0.lock().insert(self.name, self.bytes.into());
        Ok(())
    }
}
