//! The ending of a name that keeps its object in one place of the storage, whatever the rest of the name is.

use std::fmt;

const MARK: &str = ".at";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pin(pub u16);

impl Pin {
    /// Also gives the name without it.
    pub fn split_from(name: &str) -> (&str, Option<Self>) {
        let pinned = name.rsplit_once(MARK).and_then(|(stem, place)| Some((stem, place.parse().ok()?)));
        pinned.map_or((name, None), |(stem, place)| (stem, Some(Self(place))))
    }
}

impl fmt::Display for Pin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{MARK}{}", self.0)
    }
}
