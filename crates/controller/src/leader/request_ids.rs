//! Issues request ids without writing to the log, so that asking for one takes no room however often it is done.
//!
//! An id's number is the leader's epoch followed by a count. Each leader's numbers are therefore above all of its
//! predecessors', although no log says how many those issued. The state needs to know the highest number only when it
//! changes, so that is logged with the next change. `specs/src/requests.rs` models this.

use anabranch_model::{Error, OwnerEpoch, RequestNumber, Result};

/// That is a million ids a second for twelve days under one leader, and leaves room for 16 million leaders.
const COUNT_BITS: u32 = 40;

pub struct RequestIds {
    epoch: OwnerEpoch,
    base: RequestNumber,
    /// Without the base.
    highest: RequestNumber,
}

impl RequestIds {
    pub fn new(epoch: OwnerEpoch) -> Self {
        let first = epoch.0.checked_mul(1 << COUNT_BITS).expect("there have been under 16 million leaders");
        Self { epoch, base: RequestNumber(0), highest: RequestNumber(first) }
    }

    /// A restored cluster counts its leaders from the start again, so it adds a base of its own to every number.
    pub fn above(self, base: RequestNumber) -> Self {
        Self { base, ..self }
    }

    /// No higher number has been issued, by this leader or an earlier one.
    pub fn highest(&self) -> RequestNumber {
        RequestNumber(
            self.base.0.checked_add(self.highest.0).expect("there have been under 13 million leaders"),
        )
    }

    pub fn issue(&mut self) -> Result<RequestNumber> {
        if self.highest.next().0 >> COUNT_BITS != self.epoch.0 {
            return Err(Error::Unavailable(
                "the leading controller has no request ids left; restart it".into(),
            ));
        }
        self.highest = self.highest.next();
        Ok(self.highest())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_never_issues_a_number_of_the_next_ones() {
        let (mut old, mut new) = (RequestIds::new(OwnerEpoch(1)), RequestIds::new(OwnerEpoch(2)));
        old.highest = RequestNumber(new.highest().0 - 2);
        assert!(old.issue().unwrap() < new.issue().unwrap());
        assert!(old.issue().is_err());
    }
}
