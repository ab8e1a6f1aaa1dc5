//! Where an instance keeps its objects. The server has checked every name that gets here.

use std::io;
use std::ops::Range;

use anabranch_wire::calls::file_store::{SharedDraft, Witness};
use async_trait::async_trait;
use bytes::Bytes;

use crate::{Listing, VolumeId};

#[async_trait]
pub trait ObjectBackend: Send + Sync + 'static {
    type Draft: Draft;

    async fn begin(&self, name: &str, bytes: u64) -> io::Result<Self::Draft> {
        Ok(self.begin_beside(name, bytes, None).await?.expect("it needs no witness"))
    }

    /// Gives `None` unless the object `beside` is on the very disk where this one will be published.
    async fn begin_beside(
        &self,
        name: &str,
        bytes: u64,
        beside: Option<&Witness>,
    ) -> io::Result<Option<Self::Draft>>;

    /// The range spans a block at most, and is cut short where the object ends.
    async fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes>;

    /// Gives `None` unless the object `beside` is on the very disk that is listed.
    async fn list(&self, prefix: &str, beside: Option<&Witness>) -> io::Result<Option<Listing>>;

    /// `None` if there is no such object.
    async fn volume_of(&self, name: &str) -> io::Result<Option<VolumeId>>;

    async fn remove(&self, name: &str) -> io::Result<()>;
}

/// An object that is arriving. Nothing remains of one that is dropped.
#[async_trait]
pub trait Draft: Send + 'static {
    fn push(&mut self, piece: &[u8]);

    /// Where a caller on this machine can write the bytes itself.
    fn shared(&self) -> Option<SharedDraft> {
        None
    }

    /// In place of the pushes of whole blocks, or of all the rest. It is called only if the draft is shared.
    fn note_written_in_place(&mut self, _bytes: u64) {}

    /// Called after each whole block, and after the object's last byte.
    async fn end_block(&mut self) -> io::Result<()>;

    /// Makes the object durable, and then visible.
    async fn publish(self) -> io::Result<()>;
}
