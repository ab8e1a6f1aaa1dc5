//! The few fields of etcd's v3 API that the registry uses, written out so that building needs no `protoc`.
//!
//! On the wire, a `oneof` is the same as optional fields, and a revision is the same signed or unsigned.

use bytes::Bytes;
use prost::Message;

pub const TXN_PATH: &str = "/etcdserverpb.KV/Txn";
pub const WATCH_PATH: &str = "/etcdserverpb.Watch/Watch";
pub const MEMBER_LIST_PATH: &str = "/etcdserverpb.Cluster/MemberList";

/// Does `success` if every comparison holds, and otherwise `failure`. It is linearizable even if it only reads.
#[derive(Clone, Message)]
pub struct Txn {
    #[prost(message, repeated, tag = 1)]
    pub compare: Vec<Compare>,
    #[prost(message, repeated, tag = 2)]
    pub success: Vec<Operation>,
    #[prost(message, repeated, tag = 3)]
    pub failure: Vec<Operation>,
}

impl Txn {
    pub fn reading(ranges: impl IntoIterator<Item = Range>) -> Self {
        Self { success: ranges.into_iter().map(Operation::read).collect(), ..Self::default() }
    }

    pub fn is_write(&self) -> bool {
        self.success.iter().chain(&self.failure).any(|operation| operation.range.is_none())
    }
}

#[derive(Clone, Message)]
pub struct Compare {
    #[prost(int32, tag = 2)]
    target: i32,
    #[prost(bytes, tag = 3)]
    key: Vec<u8>,
    #[prost(uint64, optional, tag = 6)]
    mod_revision: Option<u64>,
}

impl Compare {
    const MOD_REVISION: i32 = 2;

    /// An absent key was last written at 0.
    pub fn last_written_at(key: Vec<u8>, revision: u64) -> Self {
        Self { target: Self::MOD_REVISION, key, mod_revision: Some(revision) }
    }
}

#[derive(Clone, Message)]
pub struct Operation {
    #[prost(message, optional, tag = 1)]
    range: Option<Range>,
    #[prost(message, optional, tag = 2)]
    put: Option<Put>,
    #[prost(message, optional, tag = 3)]
    delete: Option<Range>,
}

impl Operation {
    pub fn read(range: Range) -> Self {
        Self { range: Some(range), ..Self::default() }
    }

    pub fn put(key: Vec<u8>, value: Bytes) -> Self {
        Self { put: Some(Put { key, value }), ..Self::default() }
    }

    pub fn delete(key: Vec<u8>) -> Self {
        Self { delete: Some(Range::one(key)), ..Self::default() }
    }
}

#[derive(Clone, Message)]
pub struct Range {
    #[prost(bytes, tag = 1)]
    key: Vec<u8>,
    #[prost(bytes, tag = 2)]
    end: Vec<u8>,
    #[prost(bool, tag = 8)]
    keys_only: bool,
    #[prost(uint64, tag = 10)]
    min_mod_revision: u64,
}

impl Range {
    pub fn one(key: Vec<u8>) -> Self {
        Self { key, ..Self::default() }
    }

    /// Keys are UTF-8, so none has the byte that ends the range.
    pub fn under(prefix: Vec<u8>) -> Self {
        Self { end: [&prefix[..], &[0xff]].concat(), ..Self::one(prefix) }
    }

    pub fn written_from(self, revision: u64) -> Self {
        Self { min_mod_revision: revision, ..self }
    }

    pub fn keys_written_from(self, revision: u64) -> Self {
        Self { keys_only: true, ..self.written_from(revision) }
    }
}

#[derive(Clone, Message)]
struct Put {
    #[prost(bytes, tag = 1)]
    key: Vec<u8>,
    #[prost(bytes = "bytes", tag = 2)]
    value: Bytes,
}

#[derive(Message)]
pub struct TxnReply {
    #[prost(message, required, tag = 1)]
    pub header: Header,
    #[prost(bool, tag = 2)]
    pub succeeded: bool,
    #[prost(message, repeated, tag = 3)]
    outcomes: Vec<Outcome>,
}

impl TxnReply {
    /// What all its reads found.
    pub fn found(self) -> impl Iterator<Item = KeyValue> {
        self.outcomes.into_iter().filter_map(|outcome| outcome.range).flat_map(|range| range.found)
    }
}

#[derive(Message)]
pub struct Header {
    #[prost(uint64, tag = 1)]
    pub cluster_id: u64,
    #[prost(uint64, tag = 2)]
    pub member_id: u64,
    #[prost(uint64, tag = 3)]
    pub revision: u64,
    #[prost(uint64, tag = 4)]
    pub raft_term: u64,
}

#[derive(Message)]
struct Outcome {
    #[prost(message, optional, tag = 1)]
    range: Option<RangeReply>,
}

#[derive(Message)]
struct RangeReply {
    #[prost(message, repeated, tag = 2)]
    found: Vec<KeyValue>,
}

#[derive(Message)]
pub struct KeyValue {
    #[prost(bytes, tag = 1)]
    pub key: Vec<u8>,
    #[prost(uint64, tag = 3)]
    pub mod_revision: u64,
    /// How often it has been written since it was created.
    #[prost(uint64, tag = 4)]
    pub version: u64,
    #[prost(bytes = "bytes", tag = 5)]
    pub value: Bytes,
}

#[derive(Message)]
pub struct Watch {
    #[prost(message, required, tag = 1)]
    create: CreateWatch,
}

impl Watch {
    /// A `start_revision` of 0 means the next.
    pub fn new(Range { key, end, .. }: Range, start_revision: u64) -> Self {
        Self { create: CreateWatch { key, end, start_revision } }
    }
}

#[derive(Message)]
struct CreateWatch {
    #[prost(bytes, tag = 1)]
    key: Vec<u8>,
    #[prost(bytes, tag = 2)]
    end: Vec<u8>,
    #[prost(uint64, tag = 3)]
    start_revision: u64,
}

#[derive(Message)]
pub struct WatchReply {
    #[prost(bool, tag = 4)]
    pub canceled: bool,
    #[prost(string, tag = 6)]
    pub cancel_reason: String,
    #[prost(message, repeated, tag = 11)]
    pub events: Vec<Event>,
}

#[derive(Message)]
pub struct Event {
    /// An enum of two, in which a put is 0.
    #[prost(bool, tag = 1)]
    pub is_deletion: bool,
    #[prost(message, required, tag = 2)]
    pub changed: KeyValue,
}

#[derive(Message)]
pub struct MemberListReply {
    #[prost(message, required, tag = 1)]
    pub header: Header,
    #[prost(message, repeated, tag = 2)]
    pub members: Vec<ListedMember>,
}

#[derive(Message)]
pub struct ListedMember {
    #[prost(uint64, tag = 1)]
    pub id: u64,
    #[prost(string, repeated, tag = 4)]
    pub client_urls: Vec<String>,
    #[prost(bool, tag = 5)]
    pub is_learner: bool,
}
