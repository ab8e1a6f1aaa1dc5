//! Pairs a caller's appends with their events.

use anabranch_model::{Error, MAX_EVENT_BYTES, Result};
use anabranch_wire::calls::events::Append;
use bytes::Bytes;

use super::authorize::Authorized;

/// Appends that their caller may make, and just the bytes that they speak of.
pub(crate) struct Batch {
    appends: Vec<Append>,
    events: Bytes,
}

impl Batch {
    pub fn new(appends: Authorized<Vec<Append>>, events: Bytes) -> Result<Self> {
        require_whole(&appends, &events)?;
        Ok(Self { appends: appends.into_parts().0, events })
    }

    pub(super) fn split(self) -> impl ExactSizeIterator<Item = (Append, Bytes)> {
        let Self { appends, mut events } = self;
        appends.into_iter().map(move |append| (append, events.split_to(append.bytes as usize)))
    }
}

pub(crate) fn require_whole(appends: &[Append], body: &[u8]) -> Result<()> {
    appends
        .iter()
        .try_for_each(|append| Error::require_size("an append", append.bytes as usize, MAX_EVENT_BYTES))?;
    if appends.iter().map(|append| append.bytes as usize).sum::<usize>() != body.len() {
        return Err(Error::Malformed("a write's body is not the sum of its appends".into()));
    }
    Ok(())
}
