//! Writing and reading events. Any host takes any of these, and relays what is not its own.

use std::time::Duration;

use anabranch_model::{
    Address, CallerId, ClientId, CommitNumber, ContainerId, Error, Gap, KeyRange, Offset, OpeningId,
    OrderNumber, Participant, Segment, SegmentId, Sequence, ShadowId, ShadowPart, StreamId, StreamName,
    Timestamp, TokenId, TxnId, WriterGeneration, WriterId, WriterName, WritersRevision,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use crate::calls::chains::{
    ChainEnd, Chained, CloseShadows, ClosedShadow, ClosedShadows, GetChainEnd, MAX_CHAINS, chained_shadow,
};
use crate::calls::control::Identified;
pub use crate::calls::listeners::{CallListener, ListenerInbox};
use crate::encryption::IssuedTicket;
use crate::input_digest::{InputDigest, RecordedInputs};
pub use crate::routes::Routes;
use crate::used_numbers::{Gaps, Series, UsedNumbers};
use crate::voucher::{Voucher, WritePermit};

crate::service! {
    EventsCall = 4 {
        1: Write -> Written,
        2: Subscribe -> Delivery,
        3: GetMarks -> (Registration, Vec<Mark>),
        4: ChangeWriter -> Registration,
        5: GetRoutes -> Routes,
        6: Pull -> Vec<Pulled>,
        7: GetTicket -> IssuedTicket,
        8: WatchRoutes -> RouteRefresh,
        9: IdentifySegment -> Identified,
        12: GetFinalMarks -> Written,
        13: FindOldNumbers -> FoundNumbers,
        14: ListSegments -> Vec<Segment>,
        15: CheckLeader -> (),
        16: GetSeals -> Vec<Option<Vec<Segment>>>,
        17: WriteAtOnce -> Written,
        30: FindTime -> FoundTime,
        31: FindCommit -> Option<FoundCommit>,
        40: GetChainEnd -> ChainEnd,
        41: GetKafkaAddress -> Option<Address>,
        42: UnlockWriters -> bool,
        50: CloseShadows -> ClosedShadows,
        51: CallListener -> Bytes,
    }
}

/// The most bytes of events in one [`Append`], unless it is a single event.
pub const MAX_APPEND_BYTES: usize = 256 << 10;

/// The most appends in a client's [`Write`], segments in its [`GetMarks`], and numbers in its [`FindOldNumbers`]. A host
/// handles a call in one go.
pub const MAX_CALL_ITEMS: usize = 4096;

/// A batch of appends, by any writers to any segments. The call's body is their events, in the same order.
///
/// Appends to one segment that arrive on one connection are taken in order. The reply waits for all of them, and
/// a throttled stream makes it wait longer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    /// Set by a host that relays it, or a client that takes this host for the owner. It is then not relayed.
    pub no_relay: bool,
    /// Set only by a host that relays it. That host times the write, since its clients wait longer than the owner sees.
    pub from_relay: bool,
    /// How long shadows' appends may wait to go straight to long-term storage, which costs far less than the log. An
    /// append that is not deferrable ends the wait for all of its participant's earlier ones to that stream and container.
    pub max_defer_ms: u16,
    pub appends: Vec<Append>,
}

impl Write {
    /// As `max_defer_ms`, for a transaction that is far shorter than the wait for an object. Its appends take the log even
    /// in a container that is behind, which defers all others.
    pub const LOG_ONLY: Duration = Duration::from_millis(1);
}

/// Whole events, in the segment's key range, that are stored all together or not at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Append {
    pub container: ContainerId,
    pub segment: SegmentId,
    pub bytes: u32,
    pub source: Source,
    /// Whom it counts against. The first host fills it in, whatever the client has put here.
    pub caller: CallerId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// Outside any transaction.
    Writer(Sequenced),
    /// To a shadow of the segment, which must be `offset` long so far. A sealed segment's shadows still grow.
    Shadow { txn: TxnId, participant: Participant, offset: Offset, permit: WritePermit },
    /// The same, to a later part of the shadow, which may be in any container. That one need not know the segment, so
    /// it checks the events against `keys`, and its voucher says so. All the appends to one part must have the same `keys`.
    Detour {
        txn: TxnId,
        participant: Participant,
        part: ShadowPart,
        /// The segment's own container, which can say what stream it is in when the caller's rights are checked.
        home: ContainerId,
        keys: KeyRange,
        offset: Offset,
        permit: WritePermit,
    },
    /// The first host could not find out whether the caller may make this append. It fails, and the call's others go on.
    Unchecked,
    /// Only from a node. It takes its turn as a writer's append does, even if it is for a transaction. The outcome is a
    /// [`Mark`] with the chain's link.
    Chained(Chained),
    /// The segment's events among bytes `from..to` of a piece that its container has pulled. No call can hold this.
    #[serde(skip)]
    Pulled { piece: PieceId, from: Offset, to: Offset },
}

/// Only for hosts, which ask a container's owner which stream a segment is in, so that they can check a client's rights.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IdentifySegment {
    pub container: ContainerId,
    pub segment: SegmentId,
}

/// From a relay that has no room for more appends that wait. Any that would queue behind its stream's others fails.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteAtOnce {
    pub appends: Vec<Append>,
}

/// For a salvage: the next [`MAX_CALL_ITEMS`] segments that a container has of a stream, in the order of their ids.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListSegments {
    pub no_relay: bool,
    pub container: ContainerId,
    pub stream: StreamId,
    /// Rights go by this. None are listed if the container knows the stream by another.
    pub name: StreamName,
    pub after: Option<SegmentId>,
}

/// A piece of a merge order that must be pulled from `holder`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PieceId {
    pub holder: ContainerId,
    pub stream: StreamId,
    pub order: OrderNumber,
    pub index: u32,
}

impl Source {
    /// Whether it is treated as a writer's.
    pub fn is_direct(&self) -> bool {
        matches!(self, Self::Writer(_) | Self::Chained(_))
    }
}

impl Append {
    /// The shadow that it adds to, if any, and at what offset.
    pub fn shadow(&self) -> Option<(ShadowId, Offset)> {
        let (txn, participant, part, offset) = match self.source {
            Source::Shadow { txn, participant, offset, .. } => (txn, participant, ShadowPart(0), offset),
            Source::Detour { txn, participant, part, offset, .. } => (txn, participant, part, offset),
            Source::Writer(_) | Source::Chained(_) | Source::Unchecked | Source::Pulled { .. } => {
                return None;
            }
        };
        Some((ShadowId { txn, origin: self.segment, participant, part }, offset))
    }
}

/// A writer's events numbered `first` to `last`, not necessarily without gaps.
///
/// They are stored if `previous <= mark < first`, and the mark becomes `last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sequenced {
    pub writer: WriterId,
    /// Which opening of a named writer sends it. An anonymous writer has none.
    pub opening: Option<Opening>,
    /// The writer's event before `first` in this segment, if that is not yet acknowledged. Otherwise 0, so an
    /// idle writer need remember nothing about segments.
    pub previous: Sequence,
    pub first: Sequence,
    pub last: Sequence,
    /// All the writer's events up to this one are known to be stored, in whichever segments of the stream. It is
    /// less than `first`. A container takes it as the least of the writer's marks, and forgets those below it.
    pub acknowledged: Sequence,
    /// The lowest and highest of the events' stamps. An event is stamped before it is first sent, with the
    /// store's time as best known (see [`Written::stamp`]), and keeps that stamp for as long as it may have been
    /// stored. A named writer's stamps are ignored.
    pub oldest_stamp: Timestamp,
    pub newest_stamp: Timestamp,
}

/// One opening of a named writer, by one process, and what it says with an append.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    pub id: OpeningId,
    /// The number of its [`Term`], or 0 if it has needed none.
    pub term: u64,
    /// Between the numbers of this append's events.
    pub gaps: Gaps,
    /// Numbers up to [`Sequenced::acknowledged`] that it knows to be [used](UsedNumbers).
    pub used: Option<Series>,
}

impl Opening {
    pub fn term(&self) -> Term {
        if self.term == 0 { Term::default() } else { Term { number: self.term, opening: self.id } }
    }
}

/// The time during which one opening alone may store events under a name. A container that has heard of a term refuses
/// the appends of every lower one, and begins the name's marks afresh.
///
/// All openings share the lowest for as long as a stream has only ever had one segment, and each goes on above the last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Term {
    /// Its last few bits ask others to leave the term alone for a while. Containers only compare it.
    pub number: u64,
    pub opening: OpeningId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Written {
    /// One for each append.
    pub outcomes: Vec<Outcome>,
    /// The store's time.
    pub stamp: Timestamp,
    /// Where an append's container would refuse that stamp from its caller: the append's index, and one that it would
    /// accept. A relay must keep these apart, or one client's false stamps would be passed on to others.
    pub later_stamps: Vec<(u32, Timestamp)>,
}

impl Written {
    /// A stamp that every container in this batch would now accept.
    pub fn fresh_stamp(&self) -> Timestamp {
        self.later_stamps.iter().map(|(_, stamp)| *stamp).fold(self.stamp, Ord::max)
    }
}

/// Every outcome but `Failed` tells of durable state, as it was at some time after the append arrived.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// For a [`Source::Writer`], whether or not this append was stored. The writer's events for this segment are
    /// stored up to the mark. If that is short of `last`, it sends the rest again, or, if the segment is sealed,
    /// on to the successors.
    Mark(Mark),
    /// For a shadow, whether or not this append was stored.
    Shadow {
        /// The shadow's length.
        mark: Offset,
        /// The segment has successors. Events that are written to those need not be pulled.
        sealed: bool,
        /// The container is short of room, and slows appends on purpose. A detour would only add to its work.
        throttled: bool,
        /// For `mark`.
        voucher: Voucher,
        /// The last order that the container has accepted. The receipt passes it on to the controller.
        obeyed: OrderNumber,
    },
    /// Not stored now. There is no mark, and the stamp is so old that a mark for it may have been dropped.
    Stale,
    /// Not stored, because the transaction has ended.
    Ended,
    Failed(Error),
    /// Not stored now or later, because another opening of the name has begun this term, or has stored a higher number
    /// in the term that they share.
    Fenced(Term),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub sequence: Sequence,
    /// The mark is final.
    pub sealed: bool,
    /// The append that this answers was stored, and moved the mark here.
    pub stored: bool,
    /// In the answer to an append that names an [`Opening`].
    pub counter: Option<Counter>,
}

/// For so many openings of one name a container counts the events that each has stored.
pub const COUNTERS_PER_NAME: u64 = 8;

/// How many events one opening of a name has stored in one container, as of the mark that this comes with.
///
/// An opening gets a counter with the first append that it stores. One more than [`COUNTERS_PER_NAME`] takes the place of
/// the oldest, whose opening gets a new one if it stores again. An opening without a counter is told what a new one would say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counter {
    /// How many counters the container had begun for the name before this one.
    pub number: u64,
    pub stored: u64,
    /// The highest event that any counter had counted which was dropped before this one began.
    pub dropped_through: Sequence,
}

/// What a container knows of a name in one stream, with its marks in some of that stream's segments, in the same order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetMarks {
    pub no_relay: bool,
    pub container: ContainerId,
    pub name: WriterName,
    pub segments: Vec<SegmentId>,
    pub meant: MeantUse,
}

/// Which use of a name the caller means. It matters only for a name that a restore has locked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum MeantUse {
    /// Whichever the name has. That is refused with `Error::WriterLocked`.
    #[default]
    Current,
    /// If this is the locked one, it counts as opened, and may then be forgotten.
    Generation(WriterGeneration),
    /// The caller only looks.
    None,
}

/// Lets names that a restore has locked be opened and forgotten as any other, in the stream that `segment` is in. Only a
/// restore locks, so a late copy does nothing. For one name, the reply says whether the container has it, locked or not.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnlockWriters {
    pub no_relay: bool,
    pub container: ContainerId,
    pub segment: SegmentId,
    pub names: WriterNames,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum WriterNames {
    /// One of the caller's. The others take the admin right.
    Own(WriterName),
    /// Of any client, as `Principal::own_writer_name` gives it.
    Stored(WriterName),
    All,
}

/// For a writer that finds no controller: the successors of each of these segments that is durably sealed, in key order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetSeals {
    pub no_relay: bool,
    pub container: ContainerId,
    /// In ascending order. A repeat could make the reply far larger than the stream's map.
    pub segments: Vec<SegmentId>,
}

/// Asks what writers' appends would have been answered, had their sealed segments not been forgotten. Nothing is stored.
///
/// An append to any other segment fails in a way that can be retried.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetFinalMarks {
    pub no_relay: bool,
    pub container: ContainerId,
    /// A segment of the same stream that the container still has.
    pub anchor: SegmentId,
    /// As [`Append::caller`].
    pub caller: CallerId,
    pub appends: Vec<(SegmentId, Sequenced)>,
}

/// Asks, for each of some numbers, whether the container has evicted it from a name's [`UsedNumbers`].
/// It must be sent as a stream, which has one reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindOldNumbers {
    pub no_relay: bool,
    pub container: ContainerId,
    /// A segment of the stream that the container still has.
    pub anchor: SegmentId,
    pub name: WriterName,
    pub generation: WriterGeneration,
    /// They must rise.
    pub numbers: Vec<Sequence>,
    /// The `searched` of an earlier answer that found none of them, or 0.
    pub since: Offset,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FoundNumbers {
    pub used: Vec<bool>,
    /// How far the container's pages of old numbers went.
    pub searched: Offset,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    /// The only one whose appends the container takes.
    pub generation: Option<WriterGeneration>,
    pub revision: WritersRevision,
    /// The stream's first segment in this container, which is never forgotten.
    pub anchor: SegmentId,
    /// The number that its next [`Counter`] will have.
    pub next_counter: u64,
    /// The numbers of all the events that it has stored, and any others that it has been told of.
    pub used: UsedNumbers,
    /// The highest that it has heard of.
    pub term: Term,
    /// In the name's primary container, the others that any term may have written to, with a segment in each.
    pub enlisted: Vec<(ContainerId, SegmentId)>,
    /// In the answer to a fence, that of the term's opening.
    pub counter: Option<Counter>,
    /// In the name's primary container, what its latest inputs have held.
    pub inputs: RecordedInputs,
    /// The ids that restores have skipped, which hold this name's lost generations.
    pub gaps: Vec<Gap>,
}

impl Registration {
    /// Higher than any that this container has issued, and no higher than any that it will after the next change.
    pub fn next_generation(&self) -> WriterGeneration {
        WriterGeneration(self.revision.0)
    }
}

/// Changes what a container knows of a name, in the stream that `segment` is in. The reply is how things then stand.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeWriter {
    pub no_relay: bool,
    pub container: ContainerId,
    pub segment: SegmentId,
    /// As [`Append::caller`].
    pub client: ClientId,
    pub name: WriterName,
    pub change: WriterChange,
    /// The change is a registration that begins a use, so the container gives it its own next generation.
    pub begins_use: bool,
    /// The change may forget a locked name that has not been opened.
    pub force: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriterChange {
    /// Lets `generation` append, and drops any other's marks. Nothing happens if the name may have been registered or
    /// forgotten since the revision that the caller has `seen`, so a late copy brings no writer back.
    Register { generation: WriterGeneration, seen: WritersRevision },
    /// Drops the name's marks if its generation is lower than `before`, so a late copy spares the name's next use.
    Forget { before: WriterGeneration },
    /// One opening has had all its events up to `through` acknowledged, and knows these numbers to be used. That stays
    /// true for the rest of the generation, and nothing happens in any other.
    Flushed { generation: WriterGeneration, opening: OpeningId, through: Sequence, used: Option<Series> },
    /// Begins a term, unless the container has heard of a higher one. So a late copy does nothing.
    Fence { generation: WriterGeneration, term: Term },
    /// Tells the primary that a term is about to write to another container. Nothing happens unless that term is the
    /// latest, so the next one learns of every container that it must fence.
    Enlist { generation: WriterGeneration, term: Term, container: ContainerId, segment: SegmentId },
    /// Tells the primary what some numbers are about to mean. Nothing happens unless the name's inputs are still at the
    /// version that the caller has `seen`, so a late copy does nothing.
    RecordInput { generation: WriterGeneration, seen: u64, input: InputDigest },
}

/// A stream of [`Delivery`]s: a segment's events in `range`, from `from` on, as they become durable.
///
/// It ends after a delivery that reaches `until`, or that has `successors`. A segment whose creation has not
/// yet reached its container is an error that can be retried.
///
/// In a secure cluster the first host makes the caller's [`ClientId`] the call's body, so that clients take turns at the owner.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subscribe {
    pub no_relay: bool,
    pub container: ContainerId,
    pub segment: SegmentId,
    pub range: KeyRange,
    pub from: Offset,
    pub until: Option<Offset>,
    /// How long the host may hold events back at the tail, to send fewer and larger deliveries.
    pub linger_ms: u32,
    pub ticks: Option<Ticks>,
    /// Asks for only the next delivery, and without its body. The reader then knows how much room it needs.
    pub preview: bool,
}

impl Subscribe {
    /// As `until`, only in a read-only cluster: as far as the container has the segment, if it has it at all.
    pub const ALL_THAT_IS_LEFT: Offset = Offset(u64::MAX);
    /// Likewise, to get past what cannot be read. The answer is `Truncated`, at the next offset where an event is known to begin.
    pub const PAST_DAMAGE: Offset = Offset(u64::MAX - 1);
}

/// Finds a segment's first event, from `from` on, whose time is `time` or later. It must be sent as a stream, which has one reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindTime {
    pub no_relay: bool,
    pub container: ContainerId,
    pub segment: SegmentId,
    /// As [`Append::caller`].
    pub client: ClientId,
    pub from: Offset,
    pub time: Timestamp,
    /// The segment's accepted losses, which are not searched.
    pub skips: Vec<super::control::Loss>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FoundTime {
    /// If there is no such event, the length of what was searched.
    pub offset: Offset,
    /// There is none, and the segment is sealed.
    pub is_past_the_end: bool,
}

/// Finds the first event in a stretch of a segment that a commit has written. It must be sent as a stream, which has one reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindCommit {
    pub no_relay: bool,
    pub container: ContainerId,
    pub segment: SegmentId,
    pub from: Offset,
    /// No further than a cut.
    pub until: Offset,
    /// Commits with lower numbers are passed over.
    pub least: Option<CommitNumber>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FoundCommit {
    pub offset: Offset,
    pub commit: CommitNumber,
}

/// When a reader commits what it has made of its events. It gains nothing by having them long before.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ticks {
    pub next_in_ms: u32,
    pub every_ms: u32,
}

/// The reply's body is the stretches' bytes, in order: whole events, perhaps none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    pub stretches: Vec<Stretch>,
    /// Everything in the range before this has been delivered.
    pub next: Offset,
    /// The segment is sealed, and `next` is its end. Its keys go on in these, which are in key order.
    pub successors: Option<Vec<Segment>>,
}

/// Events that lie side by side in the segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    pub offset: Offset,
    pub bytes: u32,
    /// `None` for events written outside any transaction.
    pub commit: Option<CommitNumber>,
}

/// From a host, for the pieces of decided commits that lie in another container than their segment.
///
/// The reply answers the first few of `ranges`, at least one. Its body is their events, in the same order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pull {
    pub no_relay: bool,
    pub container: ContainerId,
    pub ranges: Vec<ShadowRange>,
    /// The reply ends at this size, or sooner. Only an event that is the first for its piece may take it further.
    pub limit_bytes: u32,
}

/// The events for `keys` among bytes `from..to` of a shadow.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShadowRange {
    pub shadow: ShadowId,
    pub keys: KeyRange,
    pub from: Offset,
    pub to: Offset,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pulled {
    /// These are all the events for the keys before `through`.
    Events {
        through: Offset,
        bytes: u32,
    },
    /// It cannot be read now, or its merge has been done or cancelled.
    Unavailable,
    /// This read found it damaged or missing, as the text says. A later read may find it whole.
    Unreadable(String),
    /// The same, and none of its events is dated later than this.
    UnreadableUpTo(String, Timestamp),
    UnreadableExtent(UnreadableExtent),
}

/// As [`Pulled::UnreadableUpTo`], but what lies from `to` on may be sound.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnreadableExtent {
    pub reason: String,
    pub latest: Timestamp,
    pub to: Offset,
}

/// Where things are, as far as this host knows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRoutes;

/// Only for nodes: where Kafka's clients reach this host, if they can.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetKafkaAddress;

/// The longest that a host keeps a client's watch for later routes. Routers forget a flow of datagrams after about 30 s.
pub const LONGEST_WATCH: Duration = Duration::from_secs(24);
/// A watch that asks for no longer than this is for a request that has just become late. A failover takes less.
pub const SHORTEST_WATCH: Duration = Duration::from_secs(2);

/// Asks for routes later than the version that the caller has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatchRoutes {
    pub known: u64,
    /// If there are none, the host waits this long for some, up to [`LONGEST_WATCH`]. With zero, the call serves as a ping.
    pub wait_ms: u16,
}

/// Succeeds once the host has heard from the leading controller, after this call arrived. One exchange with the
/// controller answers all the host's clients.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckLeader;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteRefresh {
    pub routes: Option<Routes>,
    /// The store's time when the call arrived.
    pub stamp: Timestamp,
    /// There may be later routes than it has. Most of the hosts that it probes are silent, or it has been fenced without news.
    pub is_cut_off: bool,
}

/// A new ticket, with which the bearer of a token can send encrypted datagrams to every host.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GetTicket {
    /// The host fills both in, whatever the client has put here.
    pub token: TokenId,
    pub first_token: Option<TokenId>,
}
