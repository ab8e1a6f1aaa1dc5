//! From receipts to the decision.
//!
//! The decision is one record. Before it, anything may refuse the commit. After it, nothing can, so every check
//! belongs here and none in the merge. Receipts come from clients, and nothing in them is trusted.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::Resource::{MetadataBytes, TransactionBytes};
use anabranch_model::{AbortReason, ContainerId, Error, Offset, Result, Segment, ShadowId, StreamId, TxnId};
use anabranch_wire::calls::control::Receipt;
use anabranch_wire::calls::orders::{Carry, Order, Piece};
use anabranch_wire::voucher::{Voucher, VoucherKey};
use rangemap::RangeSet;

use super::accounts::{Purpose, bytes_of};
use super::advances::Conflict;
use super::position::{key_range, span};
use super::transactions::Transaction;
use super::{Bounds, Record, State};

/// What a shadow takes in a merge order beyond what it took in a receipt. Places are charged it for their memory.
const PIECE_BYTES: u64 = 12;

/// What a complete transaction needs next, once the shadows of its unsealed segments are verified.
#[derive(Debug)]
pub enum Step {
    /// To wait for this stream's latest epoch.
    AwaitPublication(StreamId),
    Carry(Vec<Carry>),
    /// A commit or an abort.
    Decide(Record),
}

/// A carry that is done, and the pieces that it made.
pub type Carried = (Carry, Vec<Piece>);

impl State {
    /// Gives no record for a repeat, and an abort for a receipt that cannot be true.
    pub fn admit_receipt(&self, txn: TxnId, mut receipt: Receipt, bounds: &Bounds) -> Result<Option<Record>> {
        let transaction = match self.transactions.get(txn) {
            Err(Error::Closed(_)) => return Ok(None),
            found => found?,
        };
        let participant = receipt.participant;
        if !transaction.has_joined(participant) {
            return Err(Error::Invalid(format!("transaction {txn} has no participant {participant}")));
        }
        receipt.shadows.retain(|&(_, length)| length > Offset(0));
        receipt.shadows.shrink_to_fit();
        receipt.shadows.sort_unstable();
        match transaction.receipts.get(&participant) {
            Some(first) if *first == receipt => return Ok(None),
            Some(_) => {
                return Err(Error::Invalid(format!(
                    "participant {participant} has handed in another receipt"
                )));
            }
            None => {}
        }
        if let Err(reason) = self.check_receipt(transaction, &receipt, bounds) {
            return Ok(Some(Record::Abort(txn, reason)));
        }
        let (bill, bytes) = (self.transactions.bill(txn), receipt_bytes(&receipt));
        if bill.get(TransactionBytes) + bytes > bounds.most(&bill.owner, TransactionBytes) {
            return Ok(Some(Record::Abort(txn, AbortReason::OverQuota(TransactionBytes))));
        }
        self.accounts.require(&bill.owner, (TransactionBytes, bytes), Purpose::Continue, bounds)?;
        let lives = receipt.shadows.iter().filter_map(|&(segment, _)| self.streams.segment(segment));
        self.queues.require_room(lives.map(|life| life.segment.container), &bounds.limits)?;
        Ok(Some(Record::HandIn(txn, receipt)))
    }

    /// Rights were checked against what exists now, so a receipt that is kept must name nothing else. A segment's id
    /// and a member's generation are never used again, so neither can come to mean something that is another's.
    fn check_receipt(
        &self,
        transaction: &Transaction,
        receipt: &Receipt,
        bounds: &Bounds,
    ) -> Result<(), AbortReason> {
        if !receipt.shadows.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(AbortReason::FalseReceipt);
        }
        if let Some(&(missing, _)) = receipt.shadows.iter().find(|it| self.streams.segment(it.0).is_none()) {
            let was_deleted = self.streams.was_deleted(missing);
            return Err(if was_deleted { AbortReason::StreamDeleted } else { AbortReason::FalseReceipt });
        }
        if receipt.advances.iter().any(|advance| self.groups.member(&advance.member).is_err()) {
            return Err(AbortReason::MemberReplaced);
        }
        if transaction.pieces + pieces_in(receipt) > bounds.limits.pieces {
            return Err(AbortReason::TooManyPieces);
        }
        Ok(())
    }

    /// A container has not found what a receipt names. After the decision that means nothing, and gives no record.
    pub fn admit_refusal(&self, txn: TxnId, reason: AbortReason) -> Option<Record> {
        let mut shadows =
            self.transactions.get(txn).ok()?.receipts.values().flat_map(|receipt| &receipt.shadows);
        let deleted = shadows.any(|&(segment, _)| self.streams.segment(segment).is_none());
        Some(Record::Abort(txn, if deleted { AbortReason::StreamDeleted } else { reason }))
    }

    /// A receipt's shadows of segments that are not sealed, which are merged where they lie. The rest are carried,
    /// and verified by that.
    pub fn unsealed_shadows<'a>(
        &'a self,
        txn: TxnId,
        receipt: &'a Receipt,
    ) -> impl Iterator<Item = (ContainerId, ShadowId, Offset)> + 'a {
        shadows_in(txn, receipt).filter_map(|(shadow, length)| {
            let life = self.streams.segment(shadow.origin).filter(|life| life.seal.is_none())?;
            Some((life.segment.container, shadow, length))
        })
    }

    /// What the vouchers for an admitted receipt, which names no shadow twice, must add up to.
    pub fn voucher_for(
        &self,
        txn: TxnId,
        receipt: &Receipt,
        keys: &BTreeMap<ContainerId, VoucherKey>,
    ) -> Option<Voucher> {
        let vouch = |(shadow, length): (ShadowId, _)| {
            Some(keys.get(&self.streams.segment(shadow.origin)?.segment.container)?.vouch(shadow, length))
        };
        shadows_in(txn, receipt).map(vouch).sum()
    }

    /// `carried` may include carries that a scale has since made useless.
    pub fn next_step(&self, txn: TxnId, carried: &[Carried], bounds: &Bounds) -> Step {
        self.decide(txn, carried, bounds).map_or_else(|step| step, Step::Decide)
    }

    fn decide(&self, txn: TxnId, carried: &[Carried], bounds: &Bounds) -> Result<Record, Step> {
        let abort = |reason| Step::Decide(Record::Abort(txn, reason));
        let transaction = self.transactions.get(txn).expect("only an undecided transaction takes steps");
        assert!(transaction.is_complete(), "a transaction is decided only when every receipt is in");
        let advances = transaction.receipts.values().flat_map(|receipt| &receipt.advances);
        let carries = self.carries(txn, transaction)?;
        self.check_advances(advances).map_err(|conflict| match conflict {
            Conflict::Certain(reason) => abort(reason),
            Conflict::UntilPublished(stream) => Step::AwaitPublication(stream),
        })?;
        // Like any refusal of a commit, it must be logged, or a late copy of the request could still succeed.
        self.require_room_to_advance(transaction.receipts.values().flat_map(|it| &it.advances), bounds)
            .map_err(|_| abort(AbortReason::OverQuota(MetadataBytes)))?;

        let (mut pieces, mut undone) = (Vec::new(), Vec::new());
        let mut by_first_shadow = BTreeMap::<_, Vec<_>>::new();
        carried.iter().for_each(|it| by_first_shadow.entry(it.0.shadows[0].0).or_default().push(it));
        for carry in carries {
            let earlier = by_first_shadow.get(&carry.shadows[0].0).into_iter().flatten();
            match earlier.copied().find(|(done, _)| *done == carry) {
                Some((_, made)) if accounts_for(&carry, made) => pieces.extend(made),
                Some(_) => return Err(abort(AbortReason::FalseReceipt)),
                None => undone.push(carry),
            }
        }
        if !undone.is_empty() {
            return Err(Step::Carry(undone));
        }
        if transaction.pieces + pieces.len() > bounds.limits.pieces {
            return Err(abort(AbortReason::TooManyPieces));
        }
        Ok(Record::Commit { txn, carried: pieces })
    }

    /// What must be carried, in one call for each container and stream.
    fn carries(&self, txn: TxnId, transaction: &Transaction) -> Result<Vec<Carry>, Step> {
        let mut carries = BTreeMap::<_, (Vec<_>, RangeSet<_>)>::new();
        for (shadow, length) in transaction.receipts.values().flat_map(|receipt| shadows_in(txn, receipt)) {
            let deleted = Step::Decide(Record::Abort(txn, AbortReason::StreamDeleted));
            let life = self.streams.segment(shadow.origin).ok_or(deleted)?;
            let stream = self.streams.get(life.stream).expect("a segment's stream exists");
            if !stream.is_published() && (life.seal.is_some() || life.created == stream.latest.epoch) {
                return Err(Step::AwaitPublication(life.stream));
            }
            if life.seal.is_some() {
                let (shadows, ranges) = carries.entry((life.segment.container, life.stream)).or_default();
                shadows.push((shadow, length));
                ranges.insert(span(life.segment.range));
            }
        }
        let carries = carries.into_iter().map(|((container, stream), (shadows, ranges))| {
            let map = &self.streams.get(stream).expect("a segment's stream exists").latest;
            let mut targets: Vec<Segment> =
                ranges.iter().flat_map(|keys| map.overlapping(key_range(keys))).copied().collect();
            targets.dedup();
            Carry { container, shadows, targets }
        });
        Ok(carries.collect())
    }

    pub(super) fn hand_in(&mut self, txn: TxnId, receipt: Receipt) {
        self.charge_transaction(txn, receipt_bytes(&receipt));
        let transaction = self.transactions.open_mut(txn);
        transaction.pieces += pieces_in(&receipt);
        transaction.receipts.insert(receipt.participant, receipt);
        self.note_if_complete(txn);
    }

    pub(super) fn commit(&mut self, txn: TxnId, carried: Vec<Piece>) {
        let commit = self.transactions.last_commit.next();
        self.transactions.last_commit = commit;
        self.charge_transaction(txn, bytes_of(&carried));
        let mut merges = BTreeMap::<_, Vec<_>>::new();
        for receipt in std::mem::take(&mut self.transactions.open_mut(txn).receipts).values() {
            for (container, shadow, length) in self.unsealed_shadows(txn, receipt) {
                merges.entry(container).or_default().push(Piece { segment: shadow.origin, shadow, length });
            }
            receipt.advances.iter().for_each(|advance| self.advance(advance));
        }
        for piece in carried {
            let target = self.streams.segment(piece.segment).filter(|life| life.seal.is_none());
            merges.entry(target.expect("a target is not sealed").segment.container).or_default().push(piece);
        }
        self.await_merges(txn, commit, merges.len());
        for (container, mut pieces) in merges {
            pieces.sort_unstable_by_key(|piece| (piece.segment, piece.shadow));
            self.queues.push(container, Order::Merge { commit, pieces });
        }
    }
}

fn shadows_in(txn: TxnId, receipt: &Receipt) -> impl Iterator<Item = (ShadowId, Offset)> {
    let participant = receipt.participant;
    receipt.shadows.iter().map(move |&(origin, length)| (ShadowId { txn, origin, participant }, length))
}

fn receipt_bytes(receipt: &Receipt) -> u64 {
    bytes_of(receipt) + PIECE_BYTES * pieces_in(receipt) as u64
}

fn pieces_in(receipt: &Receipt) -> usize {
    let places =
        receipt.advances.iter().map(|advance| 1 + advance.from.places.len() + advance.to.places.len());
    receipt.shadows.len() + places.sum::<usize>()
}

/// Whether the pieces lie beside the carry's targets, and add up to every byte of its shadows.
fn accounts_for(carry: &Carry, pieces: &[Piece]) -> bool {
    let targets: BTreeSet<_> = carry.targets.iter().map(|target| target.id).collect();
    let mut bytes = BTreeMap::<_, Offset>::new();
    pieces.iter().for_each(|piece| *bytes.entry(piece.shadow).or_default() += piece.length.0);
    pieces.iter().all(|piece| targets.contains(&piece.segment))
        && bytes == carry.shadows.iter().copied().collect()
}
