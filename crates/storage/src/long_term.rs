//! What a host may ask of long-term storage.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::Range;

use anabranch_model::{Address, Checksum, Error, Result};
use anabranch_platform::Env;
use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;

use crate::VolumeId;

/// Leaves room within a file system's limit of 255.
const MAX_NAME_BYTES: usize = 200;
/// As many as a container may put at once, so that deleting keeps up with it.
const DELETIONS_AT_ONCE: usize = 32;
/// Most objects take one read of this size, and a file store can send it in one reply.
const WHOLE_PART_BYTES: u64 = 16 << 20;

/// Objects' names, each with its size in bytes.
pub type Listing = BTreeMap<String, u64>;

/// What [`LongTerm::list_beside`] gives for a file whose size cannot be read. No object is so large.
pub const UNKNOWN_SIZE: u64 = u32::MAX as u64;

/// Immutable objects, named like `container-3/stream-7/0000000002-0000000031`.
///
/// A name is made of letters, digits and `-_.`, in parts joined by `/`, and is never the folder of another.
/// A call may take any time. One that fails or is dropped may still take effect, even much later.
#[async_trait]
pub trait LongTerm: Send + Sync + 'static {
    /// Stores `parts`, laid end to end. The object appears whole or not at all, and is durable when this
    /// returns. It may be put again, with the same bytes.
    async fn put(&self, name: &str, parts: Vec<Bytes>) -> Result<()>;

    /// As [`LongTerm::put`], given each part's checksum. That may save working them out again from cold memory.
    async fn put_with_checksums(&self, name: &str, parts: Vec<Bytes>, _checksums: &[Checksum]) -> Result<()> {
        self.put(name, parts).await
    }

    /// As [`LongTerm::put_with_checksums`], but only into storage that has the object `witness`, which must be in the
    /// same place. Otherwise it is `Error::NotFound`, and stores nothing.
    ///
    /// A mount can go and come back at any moment, so storage that is in a folder looks for the witness and stores the
    /// object through one open handle on that folder.
    async fn put_beside(
        &self,
        witness: &str,
        name: &str,
        parts: Vec<Bytes>,
        checksums: &[Checksum],
    ) -> Result<()> {
        self.require(witness).await?;
        self.put_with_checksums(name, parts, checksums).await
    }

    /// A range past the object's end is cut short. A missing object is `Error::NotFound`, and one that the
    /// storage has archived is `Error::Unreadable`.
    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes>;

    /// Succeeds if the object exists, even if it cannot be read. A missing object is `Error::NotFound`.
    async fn require(&self, name: &str) -> Result<()> {
        match self.volume_of(name).await? {
            Some(_) => Ok(()),
            None => self.get(name, 0..1).await.map(drop),
        }
    }

    /// Every object whose name starts with `prefix`, or else an error. It includes what a killed process left
    /// half-written, if that takes room.
    async fn list(&self, prefix: &str) -> Result<Listing>;

    /// One request's worth of [`LongTerm::list`], and the token for the next page unless this is the last.
    async fn list_page(&self, prefix: &str, _token: Option<&str>) -> Result<(Listing, Option<String>)> {
        Ok((self.list(prefix).await?, None))
    }

    /// As [`LongTerm::list`], but it asks only one of the places among which objects are divided.
    async fn list_place(&self, _place: usize, prefix: &str) -> Result<Listing> {
        self.list(prefix).await
    }

    /// As [`LongTerm::list_place`] for the place of `witness`, but only from storage that has that object. Otherwise it
    /// is `Error::NotFound`. As in [`LongTerm::put_beside`], no mount can come between the look and the listing.
    ///
    /// This is what shows whether objects are whole, so what is half-written is named but adds nothing to a size.
    async fn list_beside(&self, witness: &str, prefix: &str) -> Result<Listing> {
        self.require(witness).await?;
        self.list_place(self.place_of(witness), prefix).await
    }

    /// The volume that has an object, or `Error::NotFound`. Storage that cannot be replaced under its users gives `None`.
    async fn volume_of(&self, _name: &str) -> Result<Option<VolumeId>> {
        Ok(None)
    }

    /// From now on, a witness in this place counts only if it is on `volume`.
    fn keep_to(&self, _place: usize, _volume: VolumeId) {}

    /// Succeeds also if there is no such object, and then removes anything that was left half-written under the name.
    async fn delete(&self, name: &str) -> Result<()>;

    /// As [`LongTerm::delete`] for each name, in as few round trips as the storage allows. Gives the outcomes in order.
    async fn delete_all(&self, names: &[String]) -> Vec<Result<()>> {
        delete_each(self, names).await
    }

    /// Names that begin with `stem`, one for each of the places among which objects are divided. With other
    /// places, or the same in another order, some would be different or be looked for elsewhere.
    fn name_in_each_place(&self, stem: &str) -> Vec<String> {
        vec![stem.into()]
    }

    /// Which of those places an object is in, counted from 0.
    fn place_of(&self, _name: &str) -> usize {
        0
    }

    /// The place that a node at `address` reaches without the network, if there are several and exactly one is such.
    async fn local_place(&self, _env: &Env, _address: &Address) -> Option<u16> {
        None
    }
}

/// Reads an object of any size.
pub async fn get_whole(storage: &dyn LongTerm, name: &str) -> Result<Bytes> {
    let mut parts = Vec::new();
    loop {
        let start = parts.len() as u64 * WHOLE_PART_BYTES;
        match storage.get(name, start..start + WHOLE_PART_BYTES).await? {
            part if part.len() as u64 == WHOLE_PART_BYTES => parts.push(part),
            only if parts.is_empty() => return Ok(only),
            last => return Ok([parts, vec![last]].concat().concat().into()),
        }
    }
}

pub(crate) async fn delete_each(storage: &(impl LongTerm + ?Sized), names: &[String]) -> Vec<Result<()>> {
    let deletions = Vec::from_iter(names.iter().map(|name| storage.delete(name)));
    futures::stream::iter(deletions).buffered(DELETIONS_AT_ONCE).collect().await
}

/// A name that passes cannot lead out of a folder.
pub(crate) fn check_name(name: &str) -> Result<()> {
    let valid_part = |part: &str| {
        part.starts_with(|c: char| c.is_ascii_alphanumeric())
            && part.chars().all(|c| c.is_ascii_alphanumeric() || "._-".contains(c))
    };
    let valid = name.len() <= MAX_NAME_BYTES && name.split('/').all(valid_part);
    valid.then_some(()).ok_or_else(|| Error::Invalid(format!("{name:?} is not a valid object name")))
}

pub(crate) fn missing(name: &str) -> Error {
    Error::NotFound(format!("the long-term object {name}"))
}

pub(crate) fn unavailable(error: impl Display) -> Error {
    Error::Unavailable(format!("long-term storage failed ({error})"))
}

pub(crate) fn interrupted(error: impl Display) -> Error {
    Error::Interrupted(format!("long-term storage failed ({error})"))
}

/// Only whole folders can be listed.
pub(crate) fn folder_of(prefix: &str) -> Option<&str> {
    prefix.rsplit_once('/').map(|(folder, _)| folder)
}

pub(crate) fn sizes(files: impl IntoIterator<Item = (String, u64)>, prefix: &str) -> Listing {
    let mut listing = Listing::new();
    for (name, bytes) in files.into_iter().filter(|(name, _)| name.starts_with(prefix)) {
        *listing.entry(name).or_default() += bytes;
    }
    listing
}
