//! How many bytes each stream has among a container's long-term objects, whether or not anything refers to them.
//!
//! None of it is in the log. An owner learns it from listings of the storage, and between those from its own uploads
//! and deletions. What a replaced owner still does there shows at the next listing.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_container_state::object::ObjectName;
use anabranch_container_state::{Maker, MakerNumber, ObjectNumber, visible_stream};
use anabranch_model::StreamId;

use crate::tuning::OLDEST_KEPT;

#[derive(Default)]
pub(crate) struct Inventory {
    has_listed: bool,
    streams: BTreeMap<StreamId, Stock>,
    /// The streams that have had uploads since the collector last asked.
    uploaded: BTreeSet<StreamId>,
    /// Of the objects that nothing refers to, and that are kept only because they are older than the last break.
    pub held_bytes: u64,
}

#[derive(Default)]
struct Stock {
    bytes: u64,
    sizes: BTreeMap<(ObjectNumber, Maker), u64>,
    /// Whether `bytes` includes objects that are not in `sizes`.
    has_more: bool,
}

impl Stock {
    fn set(&mut self, object: (ObjectNumber, Maker), bytes: u64) {
        self.bytes = self.bytes + bytes - self.sizes.insert(object, bytes).unwrap_or(0);
    }
}

impl Inventory {
    /// `None` until the first listing.
    pub fn totals(&self) -> Option<BTreeMap<StreamId, u64>> {
        let mut totals = BTreeMap::new();
        for (&stream, stock) in &self.streams {
            *totals.entry(visible_stream(stream)).or_default() += stock.bytes;
        }
        self.has_listed.then_some(totals)
    }

    pub fn take_uploaded(&mut self) -> BTreeSet<StreamId> {
        std::mem::take(&mut self.uploaded)
    }

    /// For a stream that is gone.
    pub fn forget(&mut self, stream: StreamId) {
        self.streams.remove(&stream);
    }

    pub fn note_upload(&mut self, name: ObjectName, bytes: u64) {
        self.uploaded.insert(name.stream);
        self.streams.entry(name.stream).or_default().set((name.number, name.maker), bytes);
    }

    /// Tells whether the totals are still right. If not, they need a listing.
    #[must_use]
    pub fn note_deletion(&mut self, name: ObjectName) -> bool {
        let Some(stock) = self.streams.get_mut(&name.stream) else { return true };
        let bytes = stock.sizes.remove(&(name.number, name.maker));
        stock.bytes -= bytes.unwrap_or(0);
        bytes.is_some() || !stock.has_more
    }

    /// Tells whether the held bytes are still right. If not, they need a listing.
    #[must_use]
    pub fn record_held(&mut self, name: ObjectName) -> bool {
        let Some(stock) = self.streams.get_mut(&name.stream) else { return true };
        let bytes = stock.sizes.remove(&(name.number, name.maker));
        self.held_bytes += bytes.unwrap_or(0);
        bytes.is_some() || !stock.has_more
    }

    /// `listed` is in the order of the names. `first_unsettled` gives the first of a stream's objects that this owner may
    /// have been uploading during the listing, or `None` if the stream is gone. Its makers begin with `own`.
    pub fn note_listing(
        &mut self,
        listed: &[(ObjectName, u64)],
        own: MakerNumber,
        first_unsettled: impl Fn(StreamId) -> Option<ObjectNumber>,
        is_held: impl Fn(&ObjectName) -> bool,
    ) {
        self.held_bytes = listed.iter().filter(|(name, _)| is_held(name)).map(|(_, bytes)| bytes).sum();
        let before = std::mem::take(&mut self.streams);
        for objects in listed.chunk_by(|a, b| a.0.stream == b.0.stream) {
            let Some(unsettled) = first_unsettled(objects[0].0.stream) else { continue };
            let stock = self.streams.entry(objects[0].0.stream).or_default();
            for &(name, bytes) in objects {
                if is_held(&name) {
                    stock.bytes += bytes;
                } else if stock.sizes.len() < OLDEST_KEPT || name.number >= unsettled {
                    stock.set((name.number, name.maker), bytes);
                } else {
                    (stock.bytes, stock.has_more) = (stock.bytes + bytes, true);
                }
            }
        }
        for (stream, stock) in before {
            let Some(unsettled) = first_unsettled(stream) else { continue };
            for (&object, &bytes) in &stock.sizes {
                if object.0 >= unsettled && object.1.number >= own {
                    self.streams.entry(stream).or_default().set(object, bytes);
                }
            }
        }
        self.has_listed = true;
    }
}

#[cfg(test)]
mod tests {
    use anabranch_model::ContainerId;

    use super::*;

    const STREAM: StreamId = StreamId(1);
    const OWNER: MakerNumber = MakerNumber(2);

    fn name(number: u64) -> ObjectName {
        ObjectName {
            container: ContainerId(0),
            stream: STREAM,
            number: ObjectNumber(number),
            maker: Maker { number: OWNER, nonce: Some(7), place: None },
        }
    }

    fn total(inventory: &Inventory) -> Option<u64> {
        inventory.totals()?.get(&STREAM).copied()
    }

    #[test]
    fn an_upload_during_a_listing_counts_once_whether_or_not_it_is_listed() {
        let mut inventory = Inventory::default();
        [(0, 1), (1, 10), (2, 100)]
            .into_iter()
            .for_each(|(it, bytes)| inventory.note_upload(name(it), bytes));
        assert_eq!(total(&inventory), None);
        inventory.note_listing(
            &[(name(1), 10), (name(3), 1000)],
            OWNER,
            |_| Some(ObjectNumber(1)),
            |_| false,
        );
        inventory.note_upload(name(3), 1000);
        assert_eq!(total(&inventory), Some(1110), "object 0 was stored before the listing, and is not there");
        inventory.note_listing(&[(name(1), 10)], OWNER, |_| None, |_| false);
        assert_eq!(inventory.totals(), Some(BTreeMap::new()));
    }

    #[test]
    fn a_long_history_is_summed_and_deleting_from_the_sum_calls_for_a_listing() {
        let (mut inventory, count) = (Inventory::default(), 3 * OLDEST_KEPT as u64);
        let listed = Vec::from_iter((0..count).map(|number| (name(number), 10)));
        inventory.note_listing(&listed, OWNER, |_| Some(ObjectNumber(count - 1)), |_| false);
        inventory.note_upload(name(count - 1), 10);
        assert_eq!(inventory.streams[&STREAM].sizes.len(), OLDEST_KEPT + 1);
        assert!(inventory.note_deletion(name(0)));
        assert_eq!(total(&inventory), Some(10 * (count - 1)));
        assert!(!inventory.note_deletion(name(OLDEST_KEPT as u64)));
    }
}
