//! What the controller asks of a host. It sends only what is durable in its own log.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{
    Address, BootId, ClientId, CommitNumber, ContainerId, Latencies, NodeName, Offset, OrderNumber,
    OwnerEpoch, Segment, SegmentId, ShadowId, StreamId, StreamName, Timestamp, TxnId, Usage,
};
use serde::{Deserialize, Serialize};

use crate::calls::events::PieceId;
use crate::calls::health::Reach;
use crate::calls::log_server::ScrubReport;
use crate::encryption::MasterKeys;
use crate::routes::{FailoverHints, Routes};
use crate::voucher::VoucherKey;

crate::service! {
    OrdersCall = 6 {
        1: Assign -> (),
        2: Report -> HostReport,
        3: ApplyOrders -> OrdersApplied,
        7: GetClientUsage -> BTreeMap<ClientId, Usage>,
        8: SetContinuity -> (),
        9: ConfirmClaim -> ClaimOutcome,
        20: CheckStorage -> Option<String>,
        30: GetOwnersClock -> Duration,
        31: PauseWriters -> (),
        32: EndPause -> bool,
    }
}

/// A leader of the controllers. A copy of the cluster counts the same epochs, so the boot is part of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderId {
    /// It is 0 only in the default, which stands for no leader.
    pub epoch: OwnerEpoch,
    pub boot: BootId,
}

/// The latest leaders that have completed a takeover of the controller's log, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentLeaders(Vec<LeaderId>);

impl RecentLeaders {
    /// A loss goes unnoticed only if so many leaders in a row reach none of the hosts that knew the lost one.
    const KEPT: usize = 64;

    pub fn push(&mut self, leader: LeaderId) {
        self.0.drain(..self.0.len().saturating_sub(Self::KEPT - 1));
        self.0.push(leader);
    }

    pub fn newest(&self) -> Option<LeaderId> {
        self.0.last().copied()
    }

    pub fn contains(&self, leader: LeaderId) -> bool {
        self.0.contains(&leader)
    }

    /// Whether `leader` is too old for its absence to mean anything.
    pub fn may_have_dropped(&self, leader: LeaderId) -> bool {
        self.0.len() >= Self::KEPT && leader.epoch < self.0[0].epoch
    }
}

/// A leader's word on how long the cluster has certainly kept running. It is never stored, so a copy of the cluster lacks it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Continuity {
    pub leader: LeaderId,
    /// The earliest leader's epoch since which there has been no break, or 0 if there has been none since the cluster was
    /// created or its storage was claimed. `None` while the leader has not said.
    pub unbroken_since: Option<OwnerEpoch>,
}

impl Continuity {
    /// Whether an object that was made under this leader's epoch is known to be this cluster's alone, and so may be deleted.
    pub fn covers(&self, made_under: OwnerEpoch) -> bool {
        self.unbroken_since.is_some_and(|since| since <= made_under)
    }
}

/// Sent whenever [`HostReport::continuity`] is not what the leader would say.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SetContinuity {
    /// Any other boot ignores it.
    pub host: BootId,
    pub continuity: Continuity,
}

/// An operator has claimed long-term storage. The host asks afresh, through the storage, whether another cluster runs there.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ConfirmClaim {
    pub skips_challenge: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClaimOutcome {
    Unopposed,
    Opposed,
}

/// Has a host look at long-term storage now. The reply says what is wrong there, if anything.
///
/// The hosts share out the storage's places, so that every host and every place is tried, but not every pair.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CheckStorage {
    /// Among those that are asked, counted from 0.
    pub host: u32,
    pub hosts: u32,
}

/// Where every container belongs. A host ignores a version no higher than one that it has.
///
/// It takes over each of its containers once for each epoch, and drops those that are not its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assign {
    pub leader: LeaderId,
    pub version: u64,
    /// No later version than this has changed what clients are told.
    pub routes_version: u64,
    /// The hosts that are up, but for those that are drained, in the order of their names.
    pub hosts: Vec<Assignment>,
    /// Any other host that is left out has been declared down, or removed.
    pub drained: BTreeSet<NodeName>,
    /// Clients are sent to these, in place of whichever hosts are trying to take their containers over.
    pub stranded: Vec<StrandedOwner>,
    /// Only these may be given a first ledger. Clients are not told of them, and they get no orders, until they have begun.
    pub new_containers: BTreeSet<ContainerId>,
    /// Logs use these only for want of others.
    pub sick_log_servers: BTreeSet<NodeName>,
    pub voucher_key: VoucherKey,
    /// There are none without security.
    pub master_keys: MasterKeys,
}

impl Assign {
    pub fn why_left_out(&self, host: &NodeName) -> Option<&'static str> {
        let why = if self.drained.contains(host) {
            "it is drained"
        } else {
            "it has been declared down, or removed"
        };
        self.hosts.iter().all(|it| it.host != *host).then_some(why)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    pub host: NodeName,
    pub address: Address,
    /// As it last reported. It is known only in a secure cluster.
    pub boot: Option<BootId>,
    pub containers: Vec<(ContainerId, OwnerEpoch)>,
    /// Containers that may soon move to it, and whose logs it should replay meanwhile.
    pub successor_for: Vec<ContainerId>,
    pub is_sick: bool,
    pub hints: FailoverHints,
}

/// A host that the leader cannot hear, and whose containers no other host has been able to take over. It may still have its
/// log servers, and its clients.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StrandedOwner {
    pub address: Address,
    pub boot: Option<BootId>,
    pub containers: Vec<ContainerId>,
}

impl Assign {
    /// What clients are told.
    pub fn routes(&self, is_secure: bool) -> Routes {
        let Self { routes_version, hosts, stranded, new_containers, master_keys, .. } = self;
        let mut routes =
            Routes { version: *routes_version, oldest_master_key: master_keys.oldest(), ..Routes::default() };
        let mut list = |address: &Address, boot: Option<BootId>, containers, hints| {
            routes.hosts.push((address.clone(), containers));
            routes.boots.extend(is_secure.then(|| boot.unwrap_or_default()));
            routes.hints.push(hints);
        };
        let elsewhere = BTreeSet::from_iter(stranded.iter().flat_map(|host| &host.containers));
        for host in hosts.iter().filter(|host| host.is_listed()) {
            let own = host.containers.iter().map(|(id, _)| *id);
            let own = own.filter(|id| !new_containers.contains(id) && !elsewhere.contains(id));
            list(&host.address, host.boot, own.collect(), host.hints.clone());
        }
        for host in stranded {
            list(&host.address, host.boot, host.containers.clone(), FailoverHints::default());
        }
        routes
    }
}

impl Assignment {
    /// Whether clients are told of it. They keep away from a sick host once its containers have left.
    pub fn is_listed(&self) -> bool {
        !self.is_sick || !self.containers.is_empty()
    }
}

/// A stream of reports: one at once, one whenever a container's phase changes or it needs a stream opened,
/// and one every `interval_ms`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub interval_ms: u32,
    /// The controller that asks, to which clients' calls should go unless a later one is known.
    pub leader: (OwnerEpoch, Address, BootId),
    /// As its log's record has them, so it is the newest.
    pub recent_leaders: RecentLeaders,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostReport {
    pub host: NodeName,
    pub boot: BootId,
    /// The version of the [`Assign`] that it follows, or 0.
    pub assigned: u64,
    /// A leader that has asked it for reports, and that [`Report::recent_leaders`] lacks.
    pub lost_leader: Option<LeaderId>,
    pub continuity: Continuity,
    pub containers: Vec<ContainerReport>,
    /// Those of [`Assignment::successor_for`] that it has caught up with.
    pub ready_for: Vec<ContainerId>,
    /// Those that it is to take over, now or soon, and for which it has just missed the registry or a quorum of servers.
    /// Also those that it owns without a quorum, and cannot roll to other servers.
    pub out_of_reach: Vec<ContainerId>,
    /// For its takeovers that wait for proof of where the log ends, and where it has been the successor for a while.
    pub reach: BTreeMap<ContainerId, Reach>,
    pub lacks_registry: bool,
    /// Those that it is connected to.
    pub registry_members: Vec<super::registry::MemberId>,
    /// What it finds wrong with long-term storage and the registry.
    pub outages: Vec<super::control::Problem>,
    /// Each is one of its containers, with another that holds pieces for it and has not answered the last pull.
    pub failing_pulls: BTreeSet<(ContainerId, ContainerId)>,
    /// Of all the writes that it has answered since it started.
    pub acknowledgements: Latencies,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ContainerReport {
    pub container: ContainerId,
    pub epoch: OwnerEpoch,
    pub phase: Phase,
    /// In the log, and not yet in long-term storage.
    pub backlog_bytes: u64,
    /// About the size of its state. A host does nothing else while it writes or reads that.
    pub snapshot_bytes: u64,
    pub throttled: bool,
    pub appended: Appended,
    /// Its segments that are not sealed.
    pub segments: Vec<SegmentReport>,
    /// `segments` has only those that have changed since the last full report, and `stored_bytes` is left out.
    pub is_brief: bool,
    /// The streams that writers are waiting to have opened.
    pub to_open: Vec<StreamId>,
    /// What each stream has among its long-term objects. `None` until this owner has listed them.
    pub stored_bytes: Option<BTreeMap<StreamId, u64>>,
    /// Of the objects that nothing needs, and that are kept until a claim because they are older than the last break.
    pub held_bytes: u64,
    /// Why an object cannot be stored, while it is being tried again.
    pub tiering_error: Option<String>,
    /// Why objects that nothing needs are not being deleted.
    pub collection_error: Option<String>,
    /// Why a read from long-term storage has lately failed.
    pub read_error: Option<String>,
    pub object_check: ObjectCheck,
    pub scrub: ScrubReport,
    /// The pieces that its merges wait for, and whose last read found them damaged or missing. There may be more.
    pub unreadable: Vec<UnreadablePiece>,
    /// Only in a read-only cluster, whose leader may have no other word from it.
    pub merges: Option<MergeProgress>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MergeProgress {
    /// The container's last order.
    pub accepted: OrderNumber,
    /// The streams for which it has accepted merges, and not finished them.
    pub waiting: Vec<StreamId>,
}

impl ContainerReport {
    /// Takes what a brief report lacks from the one before it.
    pub fn complete_from(&mut self, earlier: &mut Self) {
        for changed in std::mem::replace(&mut self.segments, std::mem::take(&mut earlier.segments)) {
            match self.segments.binary_search_by_key(&changed.segment, |it| it.segment) {
                Ok(at) => self.segments[at] = changed,
                Err(at) => self.segments.insert(at, changed),
            }
        }
        (self.stored_bytes, self.is_brief) = (earlier.stored_bytes.take(), earlier.is_brief);
    }

    /// Of a container that has nothing to report but its phase.
    pub fn new(container: ContainerId, epoch: OwnerEpoch, phase: Phase) -> Self {
        Self {
            container,
            epoch,
            phase,
            backlog_bytes: 0,
            snapshot_bytes: 0,
            throttled: false,
            appended: Appended::default(),
            segments: Vec::new(),
            is_brief: false,
            to_open: Vec::new(),
            stored_bytes: None,
            held_bytes: 0,
            tiering_error: None,
            collection_error: None,
            read_error: None,
            object_check: ObjectCheck::default(),
            scrub: ScrubReport::default(),
            unreadable: Vec::new(),
            merges: None,
        }
    }
}

/// Whether long-term storage has the objects that a container's log refers to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ObjectCheck {
    UnderWay,
    /// All were found when they were last looked for.
    #[default]
    NoneKnownMissing,
    /// It names one, and says how many more there are.
    Missing(String),
    /// The storage has not answered since the takeover, for this reason.
    Failing(String),
}

impl ObjectCheck {
    /// Begins the reason of a check that fails only on some objects. It is no variant, since it must get through in a rolling upgrade.
    pub const ALL_LISTED: &str = "its objects are all there, but some cannot be read";
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnreadablePiece {
    pub txn: TxnId,
    pub segment: SegmentId,
    pub piece: PieceId,
    /// How far it has been copied.
    pub from: Offset,
    /// It names the object, if one is at fault.
    pub reason: String,
}

/// What writers have appended to a container since this owner took over.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Appended {
    pub events: u64,
    pub bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// With what it is waiting for, if it has had to wait.
    TakingOver(Option<String>),
    Serving,
    /// The log has an owner of this epoch or a later one, which the host will not contest. That happens
    /// whenever a host restarts. Only an assignment with a higher epoch than this can bring the container back.
    Lost(OwnerEpoch),
    /// It has been serving, but too few log servers answer it.
    WithoutQuorum,
    /// A record or an order broke an invariant, with this message. Another host would only meet it again.
    Halted(String),
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Serving => f.write_str("serving"),
            Self::TakingOver(None) => f.write_str("taking over"),
            Self::TakingOver(Some(obstacle)) => write!(f, "taking over, waiting for {obstacle}"),
            Self::WithoutQuorum => f.write_str("waiting for log servers"),
            Self::Halted(reason) => write!(f, "HALTED by a broken invariant: {reason}"),
            Self::Lost(_) => f.write_str("lost to another owner"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SegmentReport {
    pub segment: SegmentId,
    pub length: Offset,
    /// What writers have appended to it and to its shadows since this owner took over.
    pub events: u64,
    pub bytes: u64,
    /// An estimate of the share of recent events that have its single most frequent key.
    pub hottest_key_share: f32,
}

/// Consecutive orders, from number `first`, or none in order to ask what is complete. Repeats change nothing, and nothing is taken after a gap.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ApplyOrders {
    pub leader: LeaderId,
    pub container: ContainerId,
    /// An owner of an earlier epoch takes none of them, since it may lack shadows that they merge.
    pub epoch: OwnerEpoch,
    pub first: OrderNumber,
    pub orders: Vec<Order>,
    /// The controller's log has the results of these orders, which are sorted, so the container may forget them.
    pub logged: Vec<OrderNumber>,
    /// An order that frees room is withheld until this is answered, so the answer may use the log's reserve.
    pub is_urgent: bool,
}

impl ApplyOrders {
    /// As `first`, in a read-only cluster, where a container's orders may be out of step with the controller's. Only
    /// [`Order::GiveUp`] is then carried out, and it takes no number. It names its pieces, so a repeat changes nothing.
    pub const UNNUMBERED: OrderNumber = OrderNumber(0);
}

impl Order {
    pub fn frees_room(&self) -> bool {
        matches!(self, Self::Delete { .. } | Self::FreeClient(_))
    }
}

/// An order cannot be refused. A container *accepts* orders in sequence. A seal, merge, measurement or opening is
/// *complete* once each of its segments has done it, after all that came before it there. Others are complete at once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// A container is given its segments in the order of their ids. The stream's name comes with the first that it gets in
    /// each epoch, so that rights can be checked without the controller.
    Create { stream: StreamId, name: Option<StreamName>, segment: Segment, is_open: bool },
    /// Lets writers append to the stream's segments outside transactions, for ever.
    Open { stream: StreamId },
    /// Ends writers' appends to it. Its shadows stay open. The result is its length.
    Seal { segment: SegmentId, successors: Vec<Segment> },
    /// Splices in pieces, all of one transaction and stream, and sorted by segment. It pulls those that it lacks.
    Merge { commit: CommitNumber, stream: StreamId, pieces: Vec<Piece> },
    /// A cut. The results are these segments' lengths.
    Measure { segments: Vec<SegmentId> },
    /// Drops events before `offset`. Marks and shadows stay.
    Truncate { segment: SegmentId, offset: Offset },
    /// Drops all of a stream's segments, with their marks and shadows. Orders that were waiting for them are complete,
    /// with no results.
    Delete { stream: StreamId },
    /// Drops the shadows of ended transactions, and refuses any more.
    Sweep(Arc<OpenTransactions>),
    /// Drops the marks of all a client's writers, and refuses their late appends. Its shadows go with the sweep that
    /// follows the end of its transactions.
    FreeClient(ClientId),
    /// An operator's word that these pieces are lost from these offsets on. A marker takes the place of each that is
    /// still unreadable there. One that has got further is not affected.
    GiveUp(Vec<(PieceId, Offset)>),
    /// Drops these segments, which are in order, sealed and wholly truncated. No merge needs their shadows. Marks stay.
    Forget { stream: StreamId, segments: Vec<SegmentId> },
    /// For a changelog whose group has a new owner.
    Rename { stream: StreamId, name: StreamName },
}

/// Every transaction before `next` has been aborted or merged everywhere, unless it is in `open`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenTransactions {
    pub next: TxnId,
    /// In ascending order.
    pub open: Vec<TxnId>,
}

impl OpenTransactions {
    pub fn has_ended(&self, txn: TxnId) -> bool {
        txn < self.next && self.open.binary_search(&txn).is_err()
    }
}

/// The events for `segment` among the first `length` bytes of a shadow, which lies in `holder`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub segment: SegmentId,
    pub shadow: ShadowId,
    pub holder: ContainerId,
    pub length: Offset,
}

impl Piece {
    /// Whether it lies beside its segment, and so is merged without being copied.
    pub fn is_in_place(&self) -> bool {
        self.shadow.origin == self.segment && !self.shadow.is_detour()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrdersApplied {
    /// Every order up to this one has been durably accepted. It may be past this call's, or short of them after a gap.
    pub through: OrderNumber,
    /// Those of them that are not complete, in order.
    pub waiting: Vec<OrderNumber>,
    /// The results that the controller is not known to have logged.
    pub lengths: Vec<(OrderNumber, SegmentId, Offset)>,
    /// Of each stream's events before those lengths. A time may be too late, but is never too early.
    pub latest_times: BTreeMap<StreamId, Timestamp>,
}

/// How long the owner of this epoch has had the container, by its own steady clock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetOwnersClock {
    pub container: ContainerId,
    pub epoch: OwnerEpoch,
}

/// Names one container's part in one pause for a backup's cut.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PauseId {
    pub container: ContainerId,
    pub epoch: OwnerEpoch,
    pub nonce: u64,
}

/// Writes outside transactions wait from then on, until their segments have been measured. Times are by the owner's clock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PauseWriters {
    pub id: PauseId,
    pub from: Duration,
    /// Writes then go on in any case.
    pub lapses_at: Duration,
}

/// Says which order a pause waits for. The answer is whether that is complete, and no write has got in ahead of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EndPause {
    pub id: PauseId,
    pub order: OrderNumber,
}

/// What each client holds in a container, and its connections to the host. Clients that hold nothing are left out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetClientUsage {
    pub container: ContainerId,
}
