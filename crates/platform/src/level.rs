//! What a process knows of its cluster's [`Level`].
//!
//! It starts at the oldest that the build can run at, whose formats every node can read, and it only rises. A node hears of a
//! rise from the registry, from any frame that another node sends it, and from any entry of a log in the newer format.
//! So it knows before it meets anything that only the newer formats can hold.

use std::sync::atomic::{AtomicU8, Ordering::SeqCst};

use anabranch_model::{Build, Error, Level, Result};

pub struct ClusterLevel {
    pub build: Build,
    level: AtomicU8,
}

impl ClusterLevel {
    pub(crate) fn new(build: Build) -> Self {
        Self { build, level: build.oldest_level.0.into() }
    }

    pub fn get(&self) -> Level {
        Level(self.level.load(SeqCst))
    }

    /// Whether the features that came with `level` are in use. Name that level by its number, never by a constant that a
    /// later release raises, or the feature would be off again during that upgrade.
    pub fn is_at_least(&self, level: Level) -> bool {
        self.get() >= level
    }

    /// Whoever judges a request calls this, if releases before `level` could not store or send what it asks for.
    pub fn require(&self, level: Level, feature: &str) -> Result<()> {
        self.is_at_least(level).then_some(()).ok_or_else(|| not_finalised(feature))
    }

    /// `level` must have come from the cluster's own registry, nodes or logs.
    pub fn raise(&self, level: Level) {
        let level = level.min(self.build.level);
        if level > self.get() && level.0 > self.level.fetch_max(level.0, SeqCst) {
            tracing::info!(release = %self.build.release, "the cluster uses this release's formats");
        }
    }
}

pub fn not_finalised(feature: impl std::fmt::Display) -> Error {
    Error::Invalid(format!(
        "{feature} is new in this release; upgrade every node, and run `anabranch upgrade --finalise`"
    ))
}
