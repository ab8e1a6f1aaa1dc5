//! What an operator vouches for, so that a restore need not lock it.

use std::ops::BitOr;

use serde::{Deserialize, Serialize};

/// No backup can show what ended after it. So by default, whatever may have comes back locked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assurances {
    /// Writers' names come back as the backup has them, and not locked.
    pub names_never_reused: bool,
    /// Tokens come back as the backup has them, and not suspended.
    pub keep_tokens: bool,
}

impl BitOr for Assurances {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self {
            names_never_reused: self.names_never_reused || other.names_never_reused,
            keep_tokens: self.keep_tokens || other.keep_tokens,
        }
    }
}
