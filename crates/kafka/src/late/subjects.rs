//! The oldest connection on which each subject may still be changed.
//!
//! A client sends a request again only on a new connection, and connections are numbered in order. So once a subject has
//! been changed on one, a request about it on an older one may be a late copy.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use anabranch_records::Partition;

use crate::coordinators::shard_for;

/// Something that a coordinator keeps, and that one client changes at a time.
pub struct Subject {
    pub(super) shard: Partition,
    key: u64,
}

impl Subject {
    /// `name` is a group's or a transactional id.
    pub fn new(name: &str, part: impl Hash) -> Self {
        let mut hasher = DefaultHasher::new();
        (name, part).hash(&mut hasher);
        Self { shard: shard_for(name), key: hasher.finish() }
    }
}

pub struct Subjects {
    /// For any that is not listed.
    oldest: u64,
    listed: BTreeMap<u64, u64>,
    most: usize,
}

impl Subjects {
    /// Any subject may have been changed elsewhere until the connection `oldest` came.
    pub fn new(oldest: u64, most: usize) -> Self {
        Self { oldest, listed: BTreeMap::new(), most }
    }

    /// If it does, it admits no older connection afterwards.
    pub fn admit(&mut self, subject: &Subject, connection: u64) -> bool {
        if self.listed.len() >= self.most && !self.listed.contains_key(&subject.key) {
            // Forgetting costs reconnections, and lets no late copy through.
            self.oldest = std::mem::take(&mut self.listed).into_values().fold(self.oldest, u64::max);
        }
        let oldest = self.listed.entry(subject.key).or_insert(self.oldest);
        *oldest = connection.max(*oldest);
        *oldest == connection
    }
}

#[test]
fn a_subject_that_has_been_forgotten_admits_no_older_connection() {
    let (mut subjects, subject) = (Subjects::new(2, 3), |part: u8| Subject::new("group", part));
    for (part, connection, is_admitted) in [
        (0, 1, false),
        (0, 7, true),
        (0, 6, false),
        (1, 3, true),
        (2, 2, true),
        (3, 8, true),
        (0, 6, false),
        (0, 7, true),
    ] {
        assert_eq!(subjects.admit(&subject(part), connection), is_admitted, "{part} on {connection}");
    }
}
