//! Says exactly which numbers an append has, in a few bytes.

use anabranch_model::{Sequence, codec};
use serde::{Deserialize, Serialize};

use super::Series;

/// An append is copied often, so this is kept in place. One whose numbers are irregular ends when this is full.
const MAX_BYTES: usize = 31;

/// How much higher each number is than the one before, as variable-length integers. The last gap goes on to the end of
/// the append, and with none the numbers are consecutive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<u8>", into = "Vec<u8>")]
pub struct Gaps {
    bytes: [u8; MAX_BYTES],
    length: u8,
}

impl Gaps {
    /// Describes as many of these rising numbers as it can, and says how many that is.
    pub fn of(numbers: impl IntoIterator<Item = Sequence>) -> (Self, usize) {
        let mut numbers = numbers.into_iter();
        let Some(mut before) = numbers.next() else { return Default::default() };
        let (mut gaps, mut count, mut last_gap, mut repeats) = (Self::default(), 1, 1, 0);
        for number in numbers {
            let gap = number.0 - before.0;
            if gap == last_gap {
                repeats += 1;
            } else {
                let longer = std::iter::repeat_n(last_gap, repeats).chain([gap]).try_fold(gaps, Self::with);
                let Some(longer) = longer else { break };
                (gaps, last_gap, repeats) = (longer, gap, 0);
            }
            (before, count) = (number, count + 1);
        }
        (gaps, count)
    }

    fn with(mut self, gap: u64) -> Option<Self> {
        let (from, bytes) = (usize::from(self.length), codec::encoded_bytes(&gap));
        codec::encode_into(&gap, &mut self.bytes.get_mut(from..from + bytes)?);
        self.length += bytes as u8;
        Some(self)
    }

    /// The numbers of an append, in order. Whatever a client has sent, they lie between `first` and `last`.
    pub fn numbers(&self, first: Sequence, last: Sequence) -> Vec<Series> {
        let (mut all, mut bytes) = (vec![Series::one(first)], &self.bytes[..self.length.into()]);
        let mut add = |series: Series| {
            let before = all.last_mut().expect("it begins with one");
            match before.join(series) {
                Some(joined) => *before = joined,
                None => all.push(series),
            }
        };
        let (mut at, mut step) = (first, 1);
        while !bytes.is_empty()
            && let Ok(gap @ 1..) = codec::decode_next::<u64>(&mut bytes)
            && gap <= last.0 - at.0
        {
            (at, step) = (Sequence(at.0 + gap), gap);
            add(Series::one(at));
        }
        if step <= last.0 - at.0 {
            add(Series::between(Sequence(at.0 + step), last, step));
        }
        all
    }
}

impl From<Gaps> for Vec<u8> {
    fn from(gaps: Gaps) -> Self {
        gaps.bytes[..gaps.length.into()].to_vec()
    }
}

/// No honest client sends more than fits, and any other misleads only its own name.
impl From<Vec<u8>> for Gaps {
    fn from(given: Vec<u8>) -> Self {
        let (mut bytes, length) = ([0; MAX_BYTES], given.len().min(MAX_BYTES));
        bytes[..length].copy_from_slice(&given[..length]);
        Self { bytes, length: length as u8 }
    }
}
