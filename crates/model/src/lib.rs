//! The words that every part of Anabranch shares. Nothing here does I/O.

mod access;
mod changelog_name;
mod checksum;
pub mod codec;
mod compaction;
mod error;
mod event;
pub mod formats;
mod id_gap;
mod ids;
mod keys;
mod latencies;
mod names;
mod offset_gap;
mod quota;
mod release;
mod shares;
mod stream;
mod time;
mod token;
pub mod topology;
mod writer_generation;

pub use access::{Grant, Principal, Right, Secret, TokenHash};
pub use changelog_name::{ChangelogName, MAX_SOURCES};
pub use checksum::Checksum;
pub use compaction::Compaction;
pub use error::{AbortReason, Error, ErrorKind, Result};
pub use event::{
    Event, EventHeader, Headers, LOSS_MARKER, MAX_EVENT_BYTES, MAX_HEADER_NAME_BYTES, MAX_HEADERS_BYTES,
    MAX_KEY_BYTES, MAX_PAYLOAD_BYTES, NewEvent, dated_loss_marker,
};
pub use id_gap::IdGap;
pub use ids::*;
pub use keys::{KeyHash, KeyRange};
pub use latencies::Latencies;
pub use names::{Address, ClientName, GroupName, Machine, MemberName, NodeName, PartName, StreamName, Zone};
pub use offset_gap::{GapCause, OffsetGap};
pub use quota::{AtQuota, QuotaTable, Quotas, Resource, ResourceInfo, Scope, Usage};
pub use release::{Build, Level, ReleaseNumber};
pub use shares::KeyShare;
pub use stream::{Autoscale, Cut, EventId, Place, Position, Retention, Segment, StreamMap, StreamSettings};
pub use time::Timestamp;
pub use token::Token;
pub use writer_generation::{Gap, GenerationInStream};
