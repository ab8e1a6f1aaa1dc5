//! Dividing positions among readers, and joining theirs again, so that a stream can be shared in another way.
//!
//! A position says where each of its keys has got to, whoever read it. So neither dividing nor joining moves any key,
//! and readers that start from the results get exactly the rest.

use std::collections::BTreeMap;
use std::str::FromStr;

use crate::{Cut, Error, KeyRange, Place, Position, Result, Token};

/// More than there could be readers. Each share of a position takes memory.
const MAX_DIVIDED_SHARES: u32 = 65_536;

/// One of some number of equal shares of the keys. It is written as `0/3` for the first of three.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyShare(KeyRange);

impl KeyShare {
    pub fn new(index: u32, count: u32) -> Result<Self> {
        let boundary = |part: u32| KeyRange::ALL.width() * u64::from(part) / u64::from(count);
        let keys = (index < count).then(|| KeyRange::new(boundary(index), boundary(index + 1))).flatten();
        let none = || Error::Invalid(format!("there is no share {index} of {count}; they count from 0"));
        keys.map(Self).ok_or_else(none)
    }

    /// The same as that part of `KeyRange::ALL.divide(count)`.
    pub fn keys(self) -> KeyRange {
        self.0
    }
}

impl FromStr for KeyShare {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let numbers =
            text.split_once('/').and_then(|(index, count)| index.parse().ok().zip(count.parse().ok()));
        let advice =
            || Error::Invalid(format!("{text:?} is not a share, such as 0/3 for the first of three"));
        numbers.ok_or_else(advice).and_then(|(index, count)| Self::new(index, count))
    }
}

impl Position {
    /// Fails unless it says how far each of these keys has been read.
    pub fn require_covers(&self, keys: KeyRange) -> Result<()> {
        let mut next = keys.start();
        for Place { range, .. } in &self.places {
            next = if range.start() <= next { next.max(range.end()) } else { next };
        }
        if next >= keys.end() {
            return Ok(());
        }
        Err(Error::Invalid(format!(
            "that position does not cover the keys {keys}, since it lacks {next:08x}; use it with the share that it \
             came from, or join the positions of all the old shares"
        )))
    }

    /// Its part for these keys, all of which it must cover.
    pub fn narrow(&self, keys: KeyRange) -> Result<Self> {
        self.require_covers(keys)?;
        let narrow = |place: &Place| Some(Place { range: place.range.intersection(keys)?, ..*place });
        Ok(Self { places: self.places.iter().filter_map(narrow).collect(), ..*self })
    }

    /// A position for each of so many equal shares. This one must cover every key.
    pub fn divide(&self, shares: u32) -> Result<Vec<Self>> {
        if !(1..=MAX_DIVIDED_SHARES).contains(&shares) {
            return Err(Error::Invalid(format!("divide a position into 1 to {MAX_DIVIDED_SHARES} shares")));
        }
        KeyRange::ALL.divide(shares).map(|keys| self.narrow(keys)).collect()
    }

    /// One position with the keys of all these, which are of one stream. Any two that have the same key must agree on it.
    pub fn join(positions: impl IntoIterator<Item = Self>) -> Result<Self> {
        let invalid = |reason: &str| Error::Invalid(reason.into());
        let mut positions = positions.into_iter();
        let Self { mut cluster, stream, mut places } = positions.next().ok_or_else(nothing_to_join)?;
        for other in positions {
            if other.stream != stream {
                return Err(invalid("those positions are of different streams"));
            }
            if cluster.zip(other.cluster).is_some_and(|(one, other)| one != other) {
                return Err(invalid(
                    "those positions are of different clusters. If one was restored from the other, use a client's \
                     `join_positions` in Python, or its `renew_position` in Rust",
                ));
            }
            cluster = cluster.or(other.cluster);
            places.extend(other.places);
        }
        places.sort_by_key(|place| place.range);
        let mut joined: Vec<Place> = Vec::new();
        for place in places {
            match joined.last_mut().filter(|last| place.range.start() <= last.range.end()) {
                Some(last) if (last.segment, last.offset) == (place.segment, place.offset) => {
                    let both = KeyRange::new(last.range.start(), last.range.end().max(place.range.end()));
                    last.range = both.expect("it contains a range");
                }
                Some(last) if last.range.overlaps(place.range) => {
                    return Err(invalid(
                        "those positions disagree about some keys; join only the latest of each share, all from one \
                         number of shares",
                    ));
                }
                _ => joined.push(place),
            }
        }
        Ok(Self { cluster, stream, places: joined })
    }
}

impl Token {
    /// If so, only a cluster can tell whether they can be joined.
    pub fn are_of_several_clusters(tokens: &[Self]) -> bool {
        let mut clusters = tokens.iter().flat_map(|token| &token.0.positions).filter_map(|it| it.cluster);
        clusters.next().is_some_and(|first| clusters.any(|other| other != first))
    }

    /// As [`Position::divide`], for each of its streams.
    pub fn divide(&self, shares: u32) -> Result<Vec<Self>> {
        let mut divided: Vec<Self> = Vec::new();
        for position in &self.0.positions {
            let parts = position.divide(shares)?;
            divided.resize(parts.len(), Self(Cut { positions: Vec::new() }));
            divided.iter_mut().zip(parts).for_each(|(token, part)| token.0.positions.push(part));
        }
        Ok(divided)
    }

    /// As [`Position::join`], for each of their streams. All must have the same ones.
    pub fn join(tokens: &[Self]) -> Result<Self> {
        let mut streams: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for position in tokens.iter().flat_map(|token| &token.0.positions) {
            streams.entry(position.stream).or_default().push(position.clone());
        }
        if streams.is_empty() {
            return Err(nothing_to_join());
        }
        if streams.values().any(|parts| parts.len() != tokens.len()) {
            return Err(Error::Invalid("those positions are of different streams".into()));
        }
        Ok(Self(Cut { positions: streams.into_values().map(Position::join).collect::<Result<_>>()? }))
    }
}

fn nothing_to_join() -> Error {
    Error::Invalid("there is no position to join".into())
}
