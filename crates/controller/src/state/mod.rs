//! All that the controller's log holds. Nothing here does I/O, reads a clock or draws a number.
//!
//! A request is first *admitted*, which checks it against the state and gives a [`Record`] or an error. The record
//! is then applied, which cannot fail. Every check therefore belongs to admission, and a replay repeats none.

mod accounts;
mod advances;
mod anchors;
mod backup_folders;
mod begun;
pub mod catalog;
mod changelogs;
mod clock;
mod commit;
mod commit_block;
mod compaction;
mod cuts;
mod forgetting;
mod groups;
mod horizon;
mod id_map;
mod in_use;
mod inheritance;
mod lag;
mod loads;
mod losses;
mod merging;
pub mod migration;
mod order_map;
mod outcomes;
mod parts;
mod placement;
mod position;
mod queues;
mod rejoins;
mod removal;
mod requests;
mod retention;
mod scale;
mod shares;
mod skips;
mod sources;
mod stream_index;
mod streams;
#[cfg(test)]
pub mod tests;
mod topic_settings;
mod topics;
mod transactions;
mod unmerged;

use std::collections::BTreeMap;
use std::time::Duration;

use anabranch_model::{
    AbortReason, ClientId, ClientName, ContainerId, Cut, Epoch, EventId, GroupName, KeyHash, KeyRange,
    Offset, Position, Result, StreamId, StreamSettings, TxnId, Usage,
};
use anabranch_wire::calls::control::{
    Begin, CreateStream, JoinGroup, JoinTxn, Membership, NamePart, Receipt, Renew, RequestId, TopicChange,
};
use anabranch_wire::calls::events::PieceId;
use anabranch_wire::calls::orders::Order;
use serde::{Deserialize, Serialize};

pub use self::stream_index::Upkeep;
pub use self::streams::{Stream, Streams};
pub use accounts::{Bounds, Owner};
pub use clock::{Clock, Uptime};
pub use commit::{MAX_ORDER_PIECES, Obstacle};
pub use cuts::CutId;
pub use forgetting::SegmentMemory;
pub use in_use::Objection;
pub use lag::{BacklogEnd, Backlogs, part_of, share};
pub use placement::{ContainerAssignment, Placement, PlacementChange, SeatChange};
pub use position::MAX_STEPS;
pub use queues::{Progress, Queue};
pub use requests::{StreamPart, Subject};
pub use scale::merge_cheapest;

/// A segment to be created.
pub type Site = (KeyRange, ContainerId);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    /// The time of the records that follow.
    Clock(Clock),
    Placement(PlacementChange),
    Progress(Progress),

    /// Raises the highest request number by `count`. Ids are issued without a record, and this goes with the next change.
    RequestIdsIssued {
        count: u64,
        /// The most that outcomes and fences may take from now on.
        memory_bytes: u64,
    },
    Request(Box<requests::Request>),

    CreateStream(Box<CreateStream>, Vec<Site>, Owner),
    ConfigureStream(StreamId, StreamSettings),
    DeleteStream(StreamId),
    /// Lets writers append to it outside transactions.
    OpenStream(StreamId),
    /// Has the successors created. A scale that no client asked for has no request id.
    PlanScale {
        stream: StreamId,
        request_id: Option<RequestId>,
        successors: Vec<Site>,
    },
    /// Seals whatever the planned successors overlap.
    Scale(StreamId),
    Cut {
        streams: Vec<StreamId>,
        retention_cuts: usize,
        owner: Owner,
        keys: KeyRange,
    },
    Retain(StreamId),
    /// A run has begun to keep backups in this folder.
    BackupFolder(anabranch_model::Checksum),

    Begin(Begin, Owner),
    JoinTxn(JoinTxn),
    Renew(Renew),
    HandIn(TxnId, Receipt),
    Close(TxnId),
    Commit(TxnId),
    Abort(TxnId, AbortReason),
    Sweep {
        forget_before: Uptime,
    },
    /// The pieces that an operator has given up, by the container that waits for them.
    GiveUpPieces(BTreeMap<ContainerId, Vec<(PieceId, Offset)>>),

    /// The group becomes the owner's, unless it is someone's already.
    /// With whether the caller administers the stream.
    JoinGroup(Box<JoinGroup>, Owner, bool),
    ShareOut(GroupName),
    Release(Membership, Vec<KeyRange>),
    LeaveGroup(Membership),
    DeleteGroup(GroupName),
    Backlogs(Backlogs),

    /// Aborts the client's undecided transactions, removes its groups' members, and has containers forget its writers.
    /// Its streams stay, and so do its
    /// groups' positions unless it says otherwise. Its outcomes stay charged to it until they are forgotten.
    FreeClient {
        client: ClientName,
        deletes_groups: bool,
        /// The next client to join one of its groups gets that.
        passes_groups_on: bool,
    },
    /// The stream is charged to this client from now on.
    AdoptStream(StreamId, ClientName),

    /// The leader has yet to hear from these containers, so the orders that follow are not sent to them.
    WithholdOrders(Vec<ContainerId>),
    /// The container has shown that its orders are this log's.
    ReleaseOrders(ContainerId),
    /// Makes this the stream's first epoch. All before it has been truncated.
    Forget(StreamId, Epoch),
    AcceptLosses(StreamId, Vec<anabranch_wire::calls::control::Loss>),
    Compaction(StreamId, compaction::CompactionStep),
    CreateChangelog(GroupName, Box<CreateStream>, Vec<Site>, Owner),
    /// As `Begin`, for a member's transaction that its last commit asked for. Less is remembered of it once it has ended.
    BeginChained(Begin, Owner),
    ResetGroup {
        group: GroupName,
        to: Vec<Position>,
        clears_state: bool,
        /// That is the group's start from now on.
        sets_start: bool,
        /// Those that are still waiting go too. A sink that takes its group back keeps them.
        clears_skips: bool,
    },
    /// As `CreateStream`, for a stream that notes the last commit which it shared with another.
    CreateTrackedStream(Box<CreateStream>, Vec<Site>, Owner),
    /// The first join of a group whose owner has been freed.
    InheritGroup(Box<inheritance::Inheritance>),
    /// A join of another client's group, with the group's owner and then the member's.
    JoinAsGuest(Box<JoinGroup>, Owner, Owner),
    NamePart(NamePart),
    /// A commit has counted the transaction's parts, so it is aborted unless they can all be told apart.
    CountParts(TxnId),
    /// As [`Record::Retain`], but the head passes so many milestones, though the clock has stopped short of their age.
    RetainAhead {
        stream: StreamId,
        milestones: usize,
    },
    /// A topic's head passes so many milestones, and its partitions then begin at these offsets.
    ExpireTopic {
        stream: StreamId,
        milestones: usize,
        offsets: Vec<i64>,
    },
    ChangeTopic(StreamId, TopicChange),
    SkipEvent {
        group: GroupName,
        stream: StreamId,
        event: EventId,
        key_hash: KeyHash,
    },
    /// The keys that the member holds have all their initial state.
    FinishLoad(Membership),
}

/// What a record did that someone may be waiting for.
#[derive(Clone, Debug, PartialEq)]
pub enum Change {
    /// The stream has begun or published an epoch, may be sealed as planned, or has been deleted here or everywhere.
    Stream(StreamId),
    Cut(CutId, Result<Cut>),
    /// Joining is closed, and every receipt is in.
    Complete(TxnId),
    /// Its commit can be answered. This may be said again.
    Outcome(TxnId),
    /// A commit has been merged everywhere, so long after its decision.
    Merged(Duration),
    /// The member has joined or gone, or its share has a new version.
    Member(Membership),
}

#[derive(Default, Serialize, Deserialize)]
pub struct State {
    pub clock: Clock,
    pub placement: Placement,
    pub queues: queues::Queues,
    pub streams: Streams,
    pub cuts: cuts::Cuts,
    pub transactions: transactions::Transactions,
    pub groups: groups::Groups,
    pub backlogs: Backlogs,
    pub requests: requests::Requests,
    pub accounts: accounts::Accounts,
    pub ancestry: catalog::Ancestry,
    pub backup_folders: backup_folders::BackupFolders,
    #[serde(skip)]
    unmerged: unmerged::Unmerged,
    /// Made by the latest record.
    #[serde(skip)]
    pub changes: Vec<Change>,
}

impl State {
    pub fn apply(&mut self, record: Record) {
        self.changes.clear();
        let removal = self.removal(&record);
        match record {
            Record::Clock(clock) => self.clock = clock,
            Record::Placement(change) => {
                // A receipt that was believed under the old key may have been forged with it.
                if let PlacementChange::VoucherKey(_) = change {
                    self.abort_undecided(AbortReason::KeyRotated, |_, it| it.depends_on_key());
                }
                self.placement.apply(change, self.clock.uptime);
                self.placement.seats.keys().for_each(|&container| self.queues.add(container));
            }
            Record::Progress(progress) => {
                self.note_progress(progress);
                self.note_cuts_of_passes();
            }
            Record::WithholdOrders(containers) => {
                containers.into_iter().for_each(|container| self.queues.withhold(container))
            }
            Record::ReleaseOrders(container) => self.queues.release(container),

            Record::RequestIdsIssued { count, memory_bytes } => self.requests.issue(count, memory_bytes),
            Record::Request(request) => self.settle_request(*request),

            Record::CreateStream(request, sites, owner) => self.create_stream(*request, &sites, owner),
            Record::CreateTrackedStream(request, sites, owner) => {
                self.create_tracked_stream(*request, &sites, owner)
            }
            Record::ConfigureStream(stream, settings) => self.streams.stream_mut(stream).settings = settings,
            Record::AdoptStream(stream, client) => self.adopt_stream(stream, client),
            Record::DeleteStream(_) | Record::DeleteGroup(_) => self.remove(removal),
            Record::OpenStream(stream) => self.open_stream(stream),
            Record::PlanScale { stream, request_id, successors } => {
                self.plan_scale(stream, request_id, &successors)
            }
            Record::Scale(stream) => self.scale(stream),
            Record::Cut { streams, retention_cuts, owner, keys } => {
                self.begin_cut(&streams, keys, retention_cuts, owner)
            }
            Record::Compaction(stream, step) => self.step_compaction(stream, step),
            Record::BackupFolder(folder) => self.backup_folders.note(folder),
            Record::Retain(stream) => self.retain(stream, 0),
            Record::RetainAhead { stream, milestones } => self.retain(stream, milestones),
            Record::ChangeTopic(stream, change) => self.change_topic(stream, change),
            Record::ExpireTopic { stream, milestones, offsets } => {
                self.expire_topic(stream, milestones, offsets)
            }
            Record::AcceptLosses(stream, losses) => self.accept_losses(stream, losses),
            Record::Forget(stream, epoch) => self.forget(stream, epoch),

            Record::Begin(request, owner) => self.begin(request, owner, false),
            Record::BeginChained(request, owner) => self.begin(request, owner, true),
            Record::JoinTxn(JoinTxn { attempt, txn, member }) => self.enlist(txn, attempt, member),
            Record::Renew(request) => self.transactions.renew(request, self.clock.uptime),
            Record::HandIn(txn, receipt) => self.hand_in(txn, receipt),
            Record::Close(txn) => self.close(txn),
            Record::NamePart(request) => self.name_part(request),
            Record::CountParts(txn) => self.transactions.open_mut(txn).is_counted = true,
            Record::Commit(txn) => self.commit(txn),
            Record::Abort(txn, reason) => self.abort(txn, reason),
            Record::Sweep { forget_before } => self.sweep(forget_before),
            Record::GiveUpPieces(pieces) => {
                for (container, pieces) in pieces {
                    self.queues.push(container, Order::GiveUp(pieces));
                }
            }

            Record::JoinGroup(request, owner, is_administrator) => {
                self.join_group(*request, owner, is_administrator)
            }
            Record::InheritGroup(inheritance) => self.inherit_group(*inheritance),
            Record::JoinAsGuest(request, owner, guest) => self.join_as_guest(*request, owner, guest),
            Record::Backlogs(backlogs) => self.backlogs = backlogs,
            Record::ShareOut(group) => self.share_out(&group),
            Record::Release(member, ranges) => self.release(&member, &ranges),
            Record::LeaveGroup(member) => self.leave_group(&member),
            Record::FinishLoad(member) => self.finish_load(&member),
            Record::SkipEvent { group, stream, event, key_hash } => {
                self.skip_event(&group, stream, event, key_hash)
            }
            Record::ResetGroup { group, to, clears_state, sets_start, clears_skips } => {
                if clears_skips {
                    self.groups.group_mut(&group).skips = Default::default();
                }
                self.reset_group(&group, &to, clears_state, sets_start);
                self.remove(removal);
            }
            Record::CreateChangelog(group, plan, sites, owner) => {
                self.create_changelog(&group, *plan, &sites, owner)
            }

            Record::FreeClient { client, passes_groups_on, .. } => {
                for &container in self.placement.seats.keys() {
                    self.queues.push(container, Order::FreeClient(ClientId::of(&client)));
                }
                self.abort_undecided(AbortReason::ClientFreed, |it, _| it.as_ref() == Some(&client));
                self.free_groups_of(&client, passes_groups_on);
                self.remove(removal);
            }
        }
    }

    /// What each client holds here, if it holds anything.
    pub fn usage(&self) -> BTreeMap<ClientName, Usage> {
        self.accounts.clients().map(|(client, usage)| (client.clone(), usage.clone())).collect()
    }

    fn note_progress(&mut self, progress: Progress) {
        let Progress { container, accepted, completed, lengths, latest_times } = progress;
        for (stream, time) in latest_times {
            self.streams.stream_mut(stream).retained.latest_measured = Some(time);
        }
        let mut lengths = lengths.into_iter();
        self.queues.accept(container, accepted);
        for number in completed {
            match self.queues.complete(container, number) {
                Order::Create { stream, .. } => self.note_scale_step(stream),
                Order::Seal { segment, .. } => {
                    self.note_sealed(segment, lengths.next().expect("a seal has a length"));
                }
                Order::Measure { segments } => {
                    self.note_measured(container, number, lengths.by_ref().take(segments.len()));
                }
                Order::Merge { stream, pieces, .. } => self.note_merged(stream, &pieces),
                Order::Delete { stream } => self.note_deleted(stream),
                Order::Open { .. }
                | Order::Truncate { .. }
                | Order::Forget { .. }
                | Order::Rename { .. }
                | Order::Sweep(_)
                | Order::FreeClient(_)
                | Order::GiveUp(_) => {}
            }
        }
    }
}
