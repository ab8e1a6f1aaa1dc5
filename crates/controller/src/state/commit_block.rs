//! The commit numbers of up to 64 consecutive transactions, in little more than two bytes each.
//!
//! Short transactions commit in nearly the order in which they began, so their numbers lie close together.

use anabranch_model::{CommitNumber, TxnId};
use serde::{Deserialize, Serialize};

const TXNS_PER_BLOCK: u64 = u64::BITS as u64;
/// At most what a block takes with its key, beside its entries.
pub const BLOCK_BYTES: u64 = 24;
pub const ENTRY_BYTES: u64 = 2;

#[derive(Serialize, Deserialize)]
pub struct CommitBlock {
    /// One bit for each transaction.
    present: u64,
    base: CommitNumber,
    /// From `base`, in the order of the transactions.
    distances: Vec<[u8; 2]>,
}

pub fn block_of(txn: TxnId) -> u64 {
    txn.0 / TXNS_PER_BLOCK
}

impl CommitBlock {
    pub fn new(base: CommitNumber) -> Self {
        Self { present: 0, base, distances: Vec::new() }
    }

    pub fn get(&self, txn: TxnId) -> Option<CommitNumber> {
        let (bit, index) = self.place_of(txn);
        let distance = (self.present & bit != 0).then(|| i16::from_le_bytes(self.distances[index]))?;
        Some(CommitNumber(self.base.0.wrapping_add_signed(distance.into())))
    }

    /// Tells whether the number was near enough to the others to be kept here.
    pub fn insert(&mut self, txn: TxnId, commit: CommitNumber) -> bool {
        let Ok(distance) = i16::try_from(commit.0.wrapping_sub(self.base.0).cast_signed()) else {
            return false;
        };
        let (bit, index) = self.place_of(txn);
        assert!(self.present & bit == 0, "a transaction ends once");
        self.present |= bit;
        self.distances.insert(index, distance.to_le_bytes());
        true
    }

    fn place_of(&self, txn: TxnId) -> (u64, usize) {
        let bit = 1 << (txn.0 % TXNS_PER_BLOCK);
        (bit, (self.present & (bit - 1)).count_ones() as usize)
    }
}

#[test]
fn a_block_gives_back_each_number_that_it_took_and_no_other() {
    let mut block = CommitBlock::new(CommitNumber(50_000));
    let entries = [(127, 50_000), (64, 17_232), (70, 17_231), (100, 82_767), (65, 82_768), (66, 50_001)];
    let taken = entries.map(|(txn, commit)| block.insert(TxnId(txn), CommitNumber(commit)));
    assert_eq!(taken, [true, true, false, true, false, true]);
    let found = Vec::from_iter((64..128).filter_map(|txn| Some((txn, block.get(TxnId(txn))?.0))));
    assert_eq!(found, [(64, 17_232), (66, 50_001), (100, 82_767), (127, 50_000)]);
}
