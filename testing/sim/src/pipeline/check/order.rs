//! The order of events within a key and within a segment.

use std::collections::BTreeMap;

use anabranch_model::Offset;

use super::Case;

impl Case<'_> {
    pub(super) fn segments_have_no_gaps(&self) {
        for truth in &self.truth.streams {
            let mut ends: BTreeMap<_, _> =
                truth.from.places.iter().map(|it| (it.segment.id, it.offset)).collect();
            for fact in truth.events.iter().map(|&event| self.fact(event)) {
                let seen = fact.seen.expect("it was read");
                let end = ends.insert(seen.segment, seen.end).unwrap_or(Offset(0));
                assert_eq!(seen.offset, end, "a gap before {fact:?}");
            }
        }
    }

    /// An author's events for a key are stored in the order written, and none after one that is missing. Nor does
    /// any event come after one that was made once it had been saved. Only the latter holds of one with rival keys.
    pub(super) fn keys_keep_their_order(&self) {
        let mut written = BTreeMap::<_, Vec<_>>::new();
        for (event, fact) in self.facts().filter(|(_, fact)| fact.rival_keys.is_empty()) {
            written.entry((fact.stream, fact.key, fact.author)).or_default().push(event);
        }
        for events in
            self.truth.streams.iter().flat_map(|truth| self.by_key(truth.events.clone()).into_values())
        {
            let mut authors = BTreeMap::<_, Vec<_>>::new();
            let mut newest = self.fact(events[0]);
            for (event, fact) in events.into_iter().map(|event| (event, self.fact(event))) {
                assert!(
                    self.saved(fact).is_none_or(|at| at > newest.made),
                    "out of order: {newest:?}, {fact:?}"
                );
                newest = if fact.made > newest.made { fact } else { newest };
                if fact.rival_keys.is_empty() {
                    authors.entry((fact.stream, fact.key, fact.author)).or_default().push(event);
                }
            }
            for (author, stored) in authors {
                let written = &written[&author];
                let is_gone = |event| !self.stored.contains(event) && self.may_be_gone(self.fact(*event));
                let gone = written.iter().take_while(|event| is_gone(*event)).count();
                assert!(written[gone..].starts_with(&stored), "out of order: {stored:?} of {written:?}");
            }
        }
    }
}
