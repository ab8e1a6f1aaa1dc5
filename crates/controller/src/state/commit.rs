//! From receipts to the decision.
//!
//! The decision is one record. Before it, anything may refuse the commit. After it, nothing can, so every check
//! belongs here and none in the merge. Receipts come from clients, and nothing in them is trusted.

use std::slice;

use anabranch_model::Resource::{MetadataBytes, OpenTransactions, TransactionBytes};
use anabranch_model::{
    AbortReason, CommitNumber, ContainerId, Error, KeyRange, Offset, Result, Segment, ShadowId, ShadowPart,
    StreamId, TxnId,
};
use anabranch_wire::calls::control::Receipt;
use anabranch_wire::calls::orders::{Order, Piece};
use anabranch_wire::voucher::Voucher;

use super::accounts::{Purpose, bytes_of};
use super::advances::Conflict;
use super::transactions::Transaction;
use super::{Bounds, Record, State, Stream};

/// What a piece takes in a merge order. Shadows and places are charged it from their receipt on.
pub(super) const PIECE_BYTES: u64 = 20;
/// So many fit a container's log entry. It decides how orders are numbered, so it can never change.
pub const MAX_ORDER_PIECES: usize = 400_000;

/// A piece, with where it goes and about how many bytes it has.
type Merge = ((StreamId, ContainerId), Piece, u64);

/// Why a transaction that has all its receipts cannot be decided yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Obstacle {
    /// It has too much of this stream to merge.
    Container(ContainerId, StreamId),
    /// It is about to be sealed, or a position in it cannot be compared until it has been.
    Stream(StreamId),
}

impl Obstacle {
    pub fn stream(self) -> StreamId {
        let (Self::Container(_, stream) | Self::Stream(stream)) = self;
        stream
    }
}

/// A shadow that a receipt names.
struct Named<'a> {
    shadow: ShadowId,
    holder: ContainerId,
    length: Offset,
    keys: KeyRange,
    stream: &'a Stream,
    /// The segments that have its keys now.
    targets: &'a [Segment],
}

impl Named<'_> {
    fn piece(&self, target: &Segment) -> Piece {
        Piece { segment: target.id, shadow: self.shadow, holder: self.holder, length: self.length }
    }

    /// Takes its bytes to be spread evenly over its keys.
    fn bytes_for(&self, target: &Segment) -> u64 {
        if self.keys == target.range {
            return self.length.0;
        }
        let shared = self.keys.intersection(target.range).map_or(0, KeyRange::width);
        (self.length.0 as f64 * shared as f64 / self.keys.width() as f64) as u64
    }
}

impl State {
    /// Gives no record for a repeat, and an abort for a receipt that cannot be true.
    pub fn admit_receipt(
        &self,
        txn: TxnId,
        mut receipt: Receipt,
        voucher: Voucher,
        bounds: &Bounds,
    ) -> Result<Option<Record>> {
        let transaction = match self.transactions.get(txn) {
            Err(Error::Closed(_)) => return Ok(None),
            found => found?,
        };
        let participant = receipt.participant;
        if !transaction.has_joined(participant) {
            return Err(Error::Invalid(format!("transaction {txn} has no participant {participant}")));
        }
        self.queues.require_sent(&std::mem::take(&mut receipt.obeyed))?;
        receipt.shadows.retain(|&(_, length)| length > Offset(0));
        receipt.shadows.shrink_to_fit();
        // Each stream's are mostly in order already, which only the stable sort makes use of.
        receipt.shadows.sort();
        receipt.detours.retain(|detour| detour.length > Offset(0));
        receipt.detours.sort_unstable();
        match transaction.receipts.get(&participant) {
            Some(first) if *first == receipt => return Ok(None),
            Some(_) => {
                return Err(Error::Invalid(format!(
                    "participant {participant} has handed in another receipt"
                )));
            }
            None => {}
        }
        if let Err(reason) = self.check_receipt(txn, transaction, &receipt, voucher, bounds) {
            return Ok(Some(Record::Abort(txn, reason)));
        }
        let (bill, bytes) = (self.transactions.bill(txn), receipt_bytes(&receipt));
        if bill.get(TransactionBytes) + bytes > bounds.most(&bill.owner, TransactionBytes) {
            return Ok(Some(Record::Abort(txn, AbortReason::OverQuota(TransactionBytes))));
        }
        self.accounts.require(&bill.owner, (TransactionBytes, bytes), Purpose::Continue, bounds)?;
        Ok(Some(Record::HandIn(txn, receipt)))
    }

    /// Rights were checked against what exists now, so a receipt that is kept must name nothing else. A segment's id
    /// and a member's generation are never used again, so neither can come to mean something that is another's.
    fn check_receipt(
        &self,
        txn: TxnId,
        transaction: &Transaction,
        receipt: &Receipt,
        voucher: Voucher,
        bounds: &Bounds,
    ) -> Result<(), AbortReason> {
        // A shadow that was named twice would cancel its own voucher.
        if !receipt.shadows.is_sorted_by(|a, b| a.0 < b.0)
            || !receipt.detours.is_sorted_by(|a, b| (a.origin, a.part) < (b.origin, b.part))
            || receipt.detours.iter().any(|detour| detour.part == ShadowPart(0))
        {
            return Err(AbortReason::FalseReceipt);
        }
        self.require_origins(receipt)?;
        if receipt.advances.iter().any(|advance| self.groups.member(&advance.member).is_err()) {
            return Err(AbortReason::MemberReplaced);
        }
        self.check_changelog_writers(receipt, &transaction.members)?;
        if transaction.pieces + pieces_in(receipt) > bounds.limits.pieces {
            return Err(AbortReason::TooManyPieces);
        }
        let key = self.placement.voucher_key.ok_or(AbortReason::FalseReceipt)?;
        let vouchers =
            self.named_in(txn, receipt).map(|it| key.vouch(it.shadow, it.holder, it.keys, it.length));
        (voucher == vouchers.sum()).then_some(()).ok_or(AbortReason::FalseReceipt)
    }

    /// Fails if a shadow's segment has been deleted or forgotten.
    fn require_origins(&self, receipt: &Receipt) -> Result<(), AbortReason> {
        let missing = receipt.origins().find(|&origin| self.streams.segment(origin).is_none());
        missing.map_or(Ok(()), |missing| Err(self.streams.why_missing(missing)))
    }

    fn named_in<'a>(&'a self, txn: TxnId, receipt: &'a Receipt) -> impl Iterator<Item = Named<'a>> {
        let firsts = receipt.shadows.iter().map(|&(origin, length)| (origin, ShadowPart(0), None, length));
        let detours = receipt.detours.iter().map(|it| (it.origin, it.part, Some(it.holder), it.length));
        let mut last: Option<(StreamId, &Stream)> = None;
        // Inlined, each caller computes only the fields that it reads.
        firsts.chain(detours).map(
            #[inline(always)]
            move |(origin, part, holder, length)| {
                let life = self.streams.segment(origin).expect("the receipt's origins have been checked");
                let look_up =
                    || (life.stream, self.streams.get(life.stream).expect("a segment's stream exists"));
                let (_, stream) =
                    *last.insert(last.filter(|(id, _)| *id == life.stream).unwrap_or_else(look_up));
                Named {
                    shadow: ShadowId { txn, origin, participant: receipt.participant, part },
                    holder: holder.unwrap_or(life.segment.container),
                    length,
                    keys: life.segment.range,
                    stream,
                    targets: match life.seal {
                        None => slice::from_ref(&life.segment),
                        Some(_) => stream.latest.overlapping(life.segment.range),
                    },
                }
            },
        )
    }

    /// The commit or the abort of a transaction that has all its receipts. It needs no word from any host.
    pub fn decide(&self, txn: TxnId, bounds: &Bounds) -> Result<Record, Obstacle> {
        let abort = |reason| Ok(Record::Abort(txn, reason));
        let transaction = self.transactions.get(txn).expect("only an undecided transaction is decided");
        assert!(transaction.is_complete(), "a transaction is decided only when every receipt is in");
        if let Err(reason) = transaction.receipts.values().try_for_each(|it| self.require_origins(it)) {
            return abort(reason);
        }
        let named = || transaction.receipts.values().flat_map(|receipt| self.named_in(txn, receipt));
        if self.may_have_counted_a_repeat(transaction) {
            return abort(AbortReason::WrongParticipants);
        }
        let more_pieces: usize = named().map(|it| it.targets.len() - 1).sum();
        if transaction.pieces + more_pieces > bounds.limits.scaled_pieces {
            return abort(AbortReason::TooManyPieces);
        }
        let advances = || transaction.receipts.values().flat_map(|receipt| &receipt.advances);
        match self.check_advances(advances()) {
            Ok(()) => {}
            Err(Conflict::Certain(reason)) => return abort(reason),
            Err(Conflict::UntilPublished(stream)) => return Err(Obstacle::Stream(stream)),
        }
        // Neighbouring segments are mostly of one stream, and in one container.
        let (mut with_room, mut of_stream) = (None, None);
        let mut has_room = |to @ (stream, container)| {
            with_room.replace(to) == Some(to) || {
                of_stream.take_if(|(last, _)| *last != stream);
                let (_, takes_merges) =
                    of_stream.get_or_insert_with(|| (stream, self.takes_merges(txn, stream, bounds)));
                takes_merges(container)
            }
        };
        if let Some(obstacle) =
            named().find_map(|it| obstacle_to(&it, |container| has_room((it.stream.id(), container))))
        {
            return Err(obstacle);
        }
        // Like any refusal of a commit, these must be logged, or a late copy of the request could still succeed.
        if self.require_room_to_advance(advances(), &self.transactions.bill(txn).owner, bounds).is_err() {
            return abort(AbortReason::OverQuota(MetadataBytes));
        }
        let more = (TransactionBytes, PIECE_BYTES * more_pieces as u64);
        match self.accounts.require(&self.transactions.bill(txn).owner, more, Purpose::Continue, bounds) {
            Ok(()) => Ok(Record::Commit(txn)),
            Err(_) => abort(AbortReason::OverQuota(TransactionBytes)),
        }
    }

    /// A commit that waits has no timeout, and stays though its caller has given up. So this one is aborted if the
    /// `waiting` others of its stream, were they like it, would take more than is left for new transactions.
    pub fn admit_turning_away(&self, txn: TxnId, waiting: u64, bounds: &Bounds) -> Option<Record> {
        let bill = self.transactions.bill(txn);
        let is_short = |&resource: &_| {
            let held = (resource, waiting * bill.get(resource));
            self.accounts.require(&bill.owner, held, Purpose::Start, bounds).is_err()
        };
        let resource = [OpenTransactions, TransactionBytes].into_iter().find(is_short)?;
        Some(Record::Abort(txn, AbortReason::OverQuota(resource)))
    }

    pub(super) fn hand_in(&mut self, txn: TxnId, receipt: Receipt) {
        self.charge_transaction(txn, receipt_bytes(&receipt));
        let transaction = self.transactions.open_mut(txn);
        transaction.pieces += pieces_in(&receipt);
        transaction.receipts.insert(receipt.participant, receipt);
        self.note_if_complete(txn);
    }

    pub(super) fn commit(&mut self, txn: TxnId) {
        let commit = self.transactions.last_commit.next();
        self.transactions.last_commit = commit;
        let receipts = std::mem::take(&mut self.transactions.open_mut(txn).receipts);
        let mut merges = Vec::with_capacity(receipts.values().map(|receipt| receipt.shadows.len()).sum());
        receipts.values().flat_map(|receipt| self.named_in(txn, receipt)).for_each(|named| {
            for target in named.targets {
                merges.push((
                    (named.stream.id(), target.container),
                    named.piece(target),
                    named.bytes_for(target),
                ));
            }
        });
        let mut merges = Vec::from_iter(&merges);
        merges.sort_by_key(|(to, piece, _)| (*to, (piece.segment, piece.shadow)));
        receipts.values().flat_map(|receipt| &receipt.advances).for_each(|advance| self.advance(advance));
        self.begin_merging(txn, commit);
        self.charge_transaction(txn, PIECE_BYTES * merges.len() as u64);
        for of_stream in merges.chunk_by(|a, b| a.0.0 == b.0.0) {
            let orders = Vec::from_iter(of_stream.chunk_by(|a, b| a.0 == b.0).flat_map(in_orders));
            let pieces = orders.iter().map(|order| Vec::from_iter(order.iter().map(|(_, piece, _)| *piece)));
            let (stream, pieces) = (of_stream[0].0.0, Vec::from_iter(pieces));
            self.expect_merges(txn, stream, &pieces);
            for (order, pieces) in orders.into_iter().zip(pieces) {
                let (container, bytes) = (order[0].0.1, order.iter().map(|(.., bytes)| bytes).sum());
                self.queues.push_merge(container, Order::Merge { commit, stream, pieces }, bytes);
            }
        }
        self.note_shared(commit, merges.chunk_by(|a, b| a.0.0 == b.0.0).map(|it| it[0].0.0).collect());
        self.follow_merging(txn);
    }

    /// A group that reads several streams needs to know whether it could start between a commit's parts.
    fn note_shared(&mut self, commit: CommitNumber, mut streams: Vec<StreamId>) {
        streams.retain(|&id| self.streams.get(id).is_ok_and(|it| it.name.as_changelog().is_none()));
        for &id in streams.iter().filter(|_| streams.len() > 1) {
            self.streams.stream_mut(id).last_shared_commit.iter_mut().for_each(|last| *last = commit);
        }
    }
}

fn obstacle_to(named: &Named, mut takes_merges: impl FnMut(ContainerId) -> bool) -> Option<Obstacle> {
    let targets = named.targets;
    // An open stream's seals wait for its pulls, and would wait for ever if more kept coming.
    if named.stream.is_open && named.stream.has_created_plan() && !named.piece(&targets[0]).is_in_place() {
        return Some(Obstacle::Stream(named.stream.id()));
    }
    let full = targets.iter().find(|it| !takes_merges(it.container));
    full.map(|target| Obstacle::Container(target.container, named.stream.id()))
}

/// Divides what one container has to merge of a stream, if a scale has made that too much for one order. Each segment's
/// pieces stay together, and are no more than the receipts had.
fn in_orders<'a, 'b>(mut merges: &'b [&'a Merge]) -> impl Iterator<Item = &'b [&'a Merge]> {
    std::iter::from_fn(move || {
        if merges.len() <= MAX_ORDER_PIECES {
            return merges.split_off(..merges.len()).filter(|all| !all.is_empty());
        }
        let ends = merges.chunk_by(|a, b| a.1.segment == b.1.segment).scan(0, |end, of_segment| {
            *end += of_segment.len();
            Some(*end)
        });
        let (_, end) =
            ends.enumerate().take_while(|&(turn, end)| turn == 0 || end <= MAX_ORDER_PIECES).last()?;
        merges.split_off(..end)
    })
}

fn receipt_bytes(receipt: &Receipt) -> u64 {
    bytes_of(receipt) + PIECE_BYTES * pieces_in(receipt) as u64
}

fn pieces_in(receipt: &Receipt) -> usize {
    let places =
        receipt.advances.iter().map(|advance| 1 + advance.from.places.len() + advance.to.places.len());
    receipt.shadows.len() + receipt.detours.len() + places.sum::<usize>()
}
