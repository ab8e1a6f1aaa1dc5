//! Lets openings of a name do without terms in a stream of one segment, for as long as each goes on above the last.
//!
//! They share the segment's mark, which says nothing of the lower numbers that were passed over. So it is the answer only
//! to the opening that has moved it, and only for its *streak*: what it has stored since any other opening did.
//!
//! | an append that is not in the streak | the answer |
//! | --- | --- |
//! | follows an event that is above the mark | nothing is stored yet |
//! | is its opening's oldest, and is above the mark | it is stored, and begins a streak |
//! | is its opening's oldest, and has only numbers that are known to be used | those are stored |
//! | any other | the opening must begin a term, and so learn exactly what is stored |

use anabranch_model::{OpeningId, Sequence};
use anabranch_wire::calls::events::Sequenced;
use anabranch_wire::used_numbers::UsedNumbers;
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Streak {
    opening: OpeningId,
    /// The mark when it began.
    above: Sequence,
}

impl Streak {
    /// The mark to judge an append by, unless its opening needs a term.
    pub fn mark_for(
        &self,
        append: &Sequenced,
        mark: Sequence,
        sealed: bool,
        used: &UsedNumbers,
    ) -> Option<Sequence> {
        let (opening, is_oldest) = (append.opening.unwrap_or_default(), append.previous == Sequence(0));
        if (opening.id == self.opening && append.first > self.above) || (is_oldest && append.first > mark) {
            return Some(mark);
        }
        if append.previous > mark {
            return Some(Sequence(0));
        }
        // A final mark would also say that the opening has stored nothing later.
        let is_repeat = is_oldest
            && !sealed
            && opening.gaps.numbers(append.first, append.last).into_iter().all(|it| used.has_series(it));
        is_repeat.then_some(append.last)
    }

    pub fn is_of(&self, opening: OpeningId) -> bool {
        self.opening == opening
    }

    pub fn note_stored(&mut self, opening: OpeningId, mark_before: Sequence) {
        if opening != self.opening {
            *self = Self { opening, above: mark_before };
        }
    }
}
