//! What a shard of the coordinators' log describes: tables of rows, each under a key.
//!
//! An event replaces or deletes one row. It has its shard's routing key, so the store keeps a shard's events in order
//! through any scale. The row's table and key are in a header, by which the stream is compacted.

use std::collections::BTreeMap;
use std::ops::Deref;

use anabranch_model::formats::Format;
use anabranch_model::{ClusterId, Error, Event, NewEvent, Result, Timestamp, codec, formats};
use anabranch_records::{LossNotice, Partition, ROW_HEADER};
use bytes::BytesMut;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::shard_for;
use crate::tuning::MEMORY_BYTES_PER_ROW;

/// Has the link of the append that stored the event. One that a transaction has merged has none.
pub(super) const LINK_HEADER: &str = "link";
/// The table of the event by which a listener takes over. It has no rows.
const CLAIM: u8 = 0;
/// The first table that release 0.4.0 lacks. The others are unchanged, and are written in its version.
const FIRST_NEW_TABLE: u8 = 13;

pub trait Row: Serialize + DeserializeOwned {
    type Key: Ord + Serialize + DeserializeOwned;
    const TABLE: u8;
    const FORMAT: Format = match Self::TABLE {
        FIRST_NEW_TABLE.. => formats::COORDINATORS_LOG,
        _ => Format { version: 1, ..formats::COORDINATORS_LOG },
    };
}

/// Each line has a table's stored number, its name, its key and its row.
macro_rules! tables {
    ($($number:literal $name:ident: $key:ty => $row:ty,)*) => {
        #[derive(Default)]
        pub struct Tables {
            $(pub $name: Table<$row>,)*
            last_loss: LossNotice,
        }

        $(impl Row for $row {
            type Key = $key;
            const TABLE: u8 = $number;
        })*

        impl Tables {
            fn apply_to(&mut self, table: u8, key: &[u8], row: Option<&[u8]>) -> Result<()> {
                match table {
                    CLAIM => Ok(()),
                    $($number => self.$name.apply(key, row),)*
                    _ => Err(Error::Malformed(format!("the coordinators have no table {table}"))),
                }
            }

            /// About what they take in memory.
            pub fn bytes(&self) -> usize {
                [$(self.$name.bytes),*].iter().sum()
            }
        }

        #[cfg(test)]
        pub fn layout() -> anabranch_fingerprint::Layout {
            let mut layout = anabranch_fingerprint::Layout::default();
            $(layout.sample(($number, stringify!($name))).shape::<($key, $row)>();)*
            layout
        }
    };
}

tables! {
    1 groups: String => crate::groups::StoredGroup,
    2 members: (String, String) => crate::groups::StoredMember,
    3 offsets: crate::groups::OffsetKey => crate::groups::Committed,
    4 silences: String => crate::groups::Silences,
    10 transactional_ids: String => crate::transactions::StoredId,
    11 last_commits: String => crate::transactions::LastCommit,
    12 sent_offsets: (String, String) => crate::groups::hooks::SentOffsets,
    13 histories: String => crate::transactions::History,
    14 memberships: String => crate::groups::Membership,
}

pub struct Table<R: Row> {
    rows: BTreeMap<R::Key, R>,
    bytes: usize,
}

impl<R: Row> Default for Table<R> {
    fn default() -> Self {
        Self { rows: BTreeMap::new(), bytes: 0 }
    }
}

impl<R: Row> Deref for Table<R> {
    type Target = BTreeMap<R::Key, R>;

    fn deref(&self) -> &Self::Target {
        &self.rows
    }
}

impl<R: Row> Table<R> {
    fn apply(&mut self, encoded_key: &[u8], row: Option<&[u8]>) -> Result<()> {
        let key = codec::decode(encoded_key)?;
        let row = row.map(|row| codec::decode_versioned(R::FORMAT, row)).transpose()?;
        let bytes = |row: &R| MEMORY_BYTES_PER_ROW + encoded_key.len() + codec::encoded_bytes(row);
        self.bytes += row.as_ref().map_or(0, bytes);
        let replaced = match row {
            Some(row) => self.rows.insert(key, row),
            None => self.rows.remove(&key),
        };
        self.bytes -= replaced.as_ref().map_or(0, bytes);
        Ok(())
    }
}

impl Tables {
    /// Changes with each restore and each accepted loss. A row that names another may have had later versions, which are lost.
    pub fn history(&self, cluster: ClusterId) -> ClusterId {
        ClusterId(cluster.0 ^ self.last_loss.0)
    }

    /// It fails for a row that it cannot read, since a coordinator must never answer as if that were not there.
    pub(super) fn apply(&mut self, event: &Event) -> Result<()> {
        self.last_loss = LossNotice::from_event(event).unwrap_or(self.last_loss);
        let Some([table, key @ ..]) = event.header(ROW_HEADER) else { return Ok(()) };
        self.apply_to(*table, key, (!event.is_tombstone()).then(|| event.payload()))
    }
}

/// A new version of a row, or its deletion.
#[derive(Clone)]
pub struct Change {
    key: Vec<u8>,
    row: Option<Vec<u8>>,
}

impl Change {
    pub fn put<R: Row>(key: &R::Key, row: &R) -> Self {
        let row = codec::encode_versioned(R::FORMAT.version, row);
        Self { row: Some(row), ..Self::delete::<R>(key) }
    }

    pub fn delete<R: Row>(key: &R::Key) -> Self {
        Self { key: codec::encode(&(R::TABLE, key)), row: None }
    }

    pub(super) fn claim() -> Self {
        Self { key: vec![CLAIM], row: Some(Vec::new()) }
    }

    /// About what it takes, in memory or in the log.
    pub fn bytes(&self) -> usize {
        MEMORY_BYTES_PER_ROW + self.key.len() + self.row.as_ref().map_or(0, Vec::len)
    }

    /// For a transaction, which merges it into the shard of this group or transactional id.
    pub fn to_event(&self, name: &str, now: Timestamp) -> Result<Event> {
        self.encode(shard_for(name), None, now)
    }

    pub(super) fn encode(&self, shard: Partition, link: Option<u64>, time: Timestamp) -> Result<Event> {
        let link_bytes = link.unwrap_or(0).to_le_bytes();
        let headers = [(ROW_HEADER, &self.key[..]), (LINK_HEADER, &link_bytes)];
        let headers = &headers[..if link.is_some() { 2 } else { 1 }];
        NewEvent { key: shard.routing_key(), payload: self.row.as_deref(), headers, time }
            .encode(&mut BytesMut::new())
    }
}
