//! The Rust client. It retries through failovers and follows scales by itself, and keeps the store's promises
//! while it does: each event is stored once, and each key's events are read in the order written.
//!
//! ```no_run
//! # use anabranch_client::{Client, Result, WorkerOptions};
//! # fn score(payment: &[u8]) -> Vec<u8> { payment.to_vec() }
//! # async fn example() -> Result<()> {
//! let client = Client::connect("localhost:7400").await?;
//! let (payments, scored) = (client.stream("payments").await?, client.stream("scored").await?);
//!
//! let mut terminal = payments.writer();
//! terminal.write("account-17", "12.50").await?;
//! terminal.flush().await?;
//!
//! let mut worker = payments.worker("scoring", WorkerOptions::default()).await?;
//! loop {
//!     for event in worker.next_batch().await? {
//!         worker.write(&scored, event.key(), score(event.payload())).await?;
//!     }
//! }
//! # }
//! ```
//!
//! [`Error::kind`] tells whether a request that failed was not applied, refused for good, or may have taken effect.
//! A request that is kept waiting for over five seconds is reported, with the cause, as a warning through `tracing`.

mod append;
mod backup;
mod client;
mod clients;
mod compactor;
mod doubt;
mod expired;
mod group_start;
mod groups;
mod kind;
mod losses;
mod nodes;
mod offset_gaps;
mod open_streams;
mod position;
mod prefetch;
mod reach;
mod reader;
mod restored;
mod resumable;
mod settings;
mod state;
mod stream;
mod stuck_groups;
#[cfg(test)]
mod testing;
mod time_text;
mod topic;
mod transaction;
mod transport;
mod tuning;
mod worker;
mod writer;

pub use anabranch_model::{
    AbortReason, Address, Autoscale, ClientId, ClusterId, CommitNumber, Compaction, Cut, Epoch, Error,
    ErrorKind, Event, EventId, GenerationInStream, Grant, Headers, KeyHash, KeyRange, KeyShare,
    MAX_KEY_BYTES, MAX_PAYLOAD_BYTES, NewEvent, Offset, Place, Position, Principal, QuotaTable, Quotas,
    Resource, Result, Retention, Right, Secret, Segment, SegmentId, Sequence, StreamId, StreamMap,
    StreamName, StreamSettings, Timestamp, TokenId, TxnId, Usage, WriterGeneration,
};
pub use anabranch_tls::Credentials;
pub use anabranch_wire::calls::control::{
    Cause, ClusterUsage, GroupDescription, Loss, MemberDescription, NodeRole, Problem, ScalePlan,
    SegmentDescription, SourceDescription, StateOrigin, StateReset, Status, StreamDescription, StreamSummary,
    TopicChange, TopicDescription, TopicSettings, TxnStatus, TxnSummary,
};
pub use anabranch_wire::calls::events::Routes;
pub use anabranch_wire::calls::releases::Releases;
pub use anabranch_wire::calls::tokens::TokenDescription;
pub use anabranch_wire::input_digest::InputDigest;
pub use client::Client;
pub use compactor::Compactor;
pub use groups::{ResetOptions, ResetOutcome, ResetTo};
pub use losses::FoundLoss;
pub use reader::last::find_last;
pub use reader::{Allowance, ReadOptions, Reader, Room, Start, StoredEvent};
pub use settings::Settings;
pub use state::{KeyState, MAX_STATE_VALUE_BYTES, MAX_TIMERS_PER_KEY, Timer};
pub use stream::{Force, Stream};
pub use stuck_groups::Skip;
pub use time_text::{parse_duration, parse_time};
pub use transaction::Transaction;
pub use worker::{
    Batch, BatchIter, CommitMode, LentState, PendingCommit, Sink, SinkBatch, SinkOptions, State, Step, Tick,
    Verdict, Worker, WorkerOptions,
};
pub use writer::{Ack, NamedWriter, WriteCounts, Writer};
#[doc(hidden)]
pub use {
    anabranch_wire::calls::control::{KafkaUse, Restarts},
    anabranch_wire::calls::events::{ChainEnd, Mark},
    append::{Chain, ChainedEvent, ChainedTransaction, Closed},
    offset_gaps::KnownOffsets,
    reader::KeyReader,
    transport::TimeBounds,
};
