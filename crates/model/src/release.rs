//! Which build a program is, and which clusters it can be part of.
//!
//! A cluster has a *level*, which says whose formats and features are in use. A build runs at its own level, and most
//! also at the last release's. Until an operator raises the level, a new build stores exactly what the old one would, so it can be rolled back.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::formats;

/// The number that users know a build by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ReleaseNumber {
    pub major: u8,
    pub minor: u8,
    pub patch: u8,
    /// False for a build that was made on the way to this release.
    pub is_final: bool,
}

impl ReleaseNumber {
    pub const THIS: Self = Self {
        major: number(env!("CARGO_PKG_VERSION_MAJOR")),
        minor: number(env!("CARGO_PKG_VERSION_MINOR")),
        patch: number(env!("CARGO_PKG_VERSION_PATCH")),
        is_final: env!("CARGO_PKG_VERSION_PRE").is_empty(),
    };

    pub fn to_bytes(self) -> [u8; 3] {
        [self.major << 1 | u8::from(self.is_final), self.minor, self.patch]
    }

    pub fn from_bytes([first, minor, patch]: [u8; 3]) -> Self {
        Self { major: first >> 1, minor, patch, is_final: first & 1 == 1 }
    }
}

const fn number(text: &str) -> u8 {
    match u8::from_str_radix(text, 10) {
        Ok(number) => number,
        Err(_) => panic!("each part of the version must fit in a byte"),
    }
}

impl fmt::Display for ReleaseNumber {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { major, minor, patch, is_final } = *self;
        write!(f, "{major}.{minor}.{patch}{}", if is_final { "" } else { "-dev" })
    }
}

/// It rises by one with each release that changes a format, and is 0 for release 0.1.0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(pub u8);

impl Level {
    /// The release that brought this level.
    pub fn first_release(self) -> ReleaseNumber {
        ReleaseNumber { major: 0, minor: self.0.saturating_add(1), patch: 0, is_final: true }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Build {
    pub release: ReleaseNumber,
    /// The level of a cluster that has been created by this build, or whose upgrade to it has been finalised.
    pub level: Level,
    pub oldest_level: Level,
}

impl Build {
    pub const THIS: Self =
        Self { release: ReleaseNumber::THIS, level: formats::LEVEL, oldest_level: formats::OLDEST_LEVEL };
}

#[test]
fn a_release_is_shown_as_its_package_version_and_comes_back_from_its_bytes() {
    assert_eq!(
        ReleaseNumber::from_bytes(ReleaseNumber::THIS.to_bytes()).to_string(),
        env!("CARGO_PKG_VERSION")
    );
    let later = ReleaseNumber { major: 127, minor: 255, patch: 3, is_final: true };
    assert_eq!(ReleaseNumber::from_bytes(later.to_bytes()).to_string(), "127.255.3");
}
