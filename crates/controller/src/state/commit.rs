//! From receipts to the decision.
//!
//! The decision is one record. Before it, anything may refuse the commit. After it, nothing can, so every check
//! belongs here and none in the merge. Receipts come from clients, and nothing in them is trusted.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::{AbortReason, ContainerId, Error, Offset, Result, Segment, ShadowId, StreamId, TxnId};
use anabranch_wire::calls::control::Receipt;
use anabranch_wire::calls::orders::{Carry, Order, Piece};
use anabranch_wire::voucher::{Voucher, VoucherKey};

use super::groups::Conflict;
use super::transactions::Transaction;
use super::{Record, State};
use crate::Limits;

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
    pub fn admit_receipt(&self, txn: TxnId, mut receipt: Receipt, limits: &Limits) -> Result<Option<Record>> {
        let transaction = match self.transactions.get(txn) {
            Err(Error::Closed(_)) => return Ok(None),
            found => found?,
        };
        let participant = receipt.participant;
        if !transaction.has_joined(participant) {
            return Err(Error::Invalid(format!("transaction {txn} has no participant {participant}")));
        }
        receipt.shadows.retain(|&(_, length)| length > Offset(0));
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
        if let Err(reason) = self.check_receipt(transaction, &receipt, limits) {
            return Ok(Some(Record::Abort(txn, reason)));
        }
        let lives = receipt.shadows.iter().filter_map(|&(segment, _)| self.streams.segment(segment));
        self.queues.require_room(lives.map(|life| life.segment.container), limits)?;
        Ok(Some(Record::HandIn(txn, receipt)))
    }

    fn check_receipt(
        &self,
        transaction: &Transaction,
        receipt: &Receipt,
        limits: &Limits,
    ) -> Result<(), AbortReason> {
        if !receipt.shadows.is_sorted_by(|a, b| a.0 < b.0)
            || !receipt.shadows.iter().all(|&(segment, _)| self.streams.was_enrolled(segment))
        {
            return Err(AbortReason::FalseReceipt);
        }
        if transaction.pieces + pieces_in(receipt) > limits.pieces {
            return Err(AbortReason::TooManyPieces);
        }
        Ok(())
    }

    /// A container has not found what a receipt names. After the decision that means nothing, and gives no record.
    pub fn admit_refusal(&self, txn: TxnId) -> Option<Record> {
        let mut shadows =
            self.transactions.get(txn).ok()?.receipts.values().flat_map(|receipt| &receipt.shadows);
        let deleted = shadows.any(|&(segment, _)| self.streams.segment(segment).is_none());
        Some(Record::Abort(txn, if deleted { AbortReason::StreamDeleted } else { AbortReason::FalseReceipt }))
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
    pub fn next_step(&self, txn: TxnId, carried: &[Carried], limits: &Limits) -> Step {
        self.decide(txn, carried, limits).map_or_else(|step| step, Step::Decide)
    }

    fn decide(&self, txn: TxnId, carried: &[Carried], limits: &Limits) -> Result<Record, Step> {
        let abort = |reason| Step::Decide(Record::Abort(txn, reason));
        let transaction = self.transactions.get(txn).expect("only an undecided transaction takes steps");
        assert!(transaction.is_complete(), "a transaction is decided only when every receipt is in");
        let advances = transaction.receipts.values().flat_map(|receipt| &receipt.advances);
        let carries = self.carries(txn, transaction)?;
        self.check_advances(advances).map_err(|conflict| match conflict {
            Conflict::Certain(reason) => abort(reason),
            Conflict::UntilPublished(stream) => Step::AwaitPublication(stream),
        })?;

        let (mut pieces, mut undone) = (Vec::new(), Vec::new());
        for carry in carries {
            match carried.iter().find(|(done, _)| *done == carry) {
                Some((_, made)) if accounts_for(&carry, made) => pieces.extend(made),
                Some(_) => return Err(abort(AbortReason::FalseReceipt)),
                None => undone.push(carry),
            }
        }
        if !undone.is_empty() {
            return Err(Step::Carry(undone));
        }
        if transaction.pieces + pieces.len() > limits.pieces {
            return Err(abort(AbortReason::TooManyPieces));
        }
        Ok(Record::Commit { txn, carried: pieces })
    }

    /// What must be carried, in one call for each container and stream.
    fn carries(&self, txn: TxnId, transaction: &Transaction) -> Result<Vec<Carry>, Step> {
        let mut carries = BTreeMap::<_, (Vec<_>, BTreeSet<_>)>::new();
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
                ranges.insert(life.segment.range);
            }
        }
        let carries = carries.into_iter().map(|((container, stream), (shadows, ranges))| {
            let map = &self.streams.get(stream).expect("a segment's stream exists").latest;
            let mut targets: Vec<Segment> =
                ranges.iter().flat_map(|&range| map.overlapping(range)).copied().collect();
            targets.sort_unstable_by_key(|target| target.range);
            targets.dedup();
            Carry { container, shadows, targets }
        });
        Ok(carries.collect())
    }

    pub(super) fn hand_in(&mut self, txn: TxnId, receipt: Receipt) {
        let transaction = self.transactions.open_mut(txn);
        transaction.pieces += pieces_in(&receipt);
        transaction.receipts.insert(receipt.participant, receipt);
        self.note_if_complete(txn);
    }

    pub(super) fn commit(&mut self, txn: TxnId, carried: Vec<Piece>) {
        let commit = self.transactions.last_commit.next();
        self.transactions.last_commit = commit;
        let mut merges = BTreeMap::<_, Vec<_>>::new();
        for receipt in std::mem::take(&mut self.transactions.open_mut(txn).receipts).values() {
            for (container, shadow, length) in self.unsealed_shadows(txn, receipt) {
                merges.entry(container).or_default().push(Piece { segment: shadow.origin, shadow, length });
            }
            receipt.advances.iter().for_each(|advance| self.groups.advance(advance));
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
