//! What named writers said that they had stored and skipped.

use std::collections::BTreeSet;

use anabranch_wire::calls::events::COUNTERS_PER_NAME;

use super::super::history::{Counted, Opening};
use super::Case;

impl Case<'_> {
    /// Neither count is ever too high. After a flush they add up to all events, so both are exact.
    pub(super) fn counts_are_exact(&self, counted: &Counted) {
        let Counted { opening, counts, uncounted, has_flushed } = counted;
        let stored_by = opening.events.iter().map(|event| self.fact(*event).seen.map(|seen| seen.time));
        // Retention may have taken an event before anyone saw whose it was.
        let may_be = |is_own| {
            stored_by.clone().filter(|time| time.is_none_or(|it| (it == opening.time()) == is_own)).count()
                as u64
        };
        assert!(counts.stored <= may_be(true), "counted as stored what another had: {counted:?}");
        assert!(counts.skipped <= may_be(false), "counted as skipped what it had stored: {counted:?}");
        assert_eq!(counts.stored + counts.skipped + uncounted, opening.events.len() as u64, "{counted:?}");
        let may_be_short = !has_flushed || self.most_rivals(opening) >= COUNTERS_PER_NAME;
        assert!(*uncounted == 0 || may_be_short, "left events uncounted for no reason: {counted:?}");
    }

    /// How many other openings of the name can have stored events since this one began.
    fn most_rivals(&self, opening: &Opening) -> u64 {
        let later = self.facts().filter(|(_, fact)| {
            fact.author == opening.author && self.saved(fact).is_none_or(|at| at > opening.began)
        });
        let rivals = later.map(|(event, fact)| fact.seen.map(|seen| seen.time).ok_or(event));
        BTreeSet::from_iter(rivals.filter(|time| *time != Ok(opening.time()))).len() as u64
    }
}
