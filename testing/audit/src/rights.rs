//! Who may do what to the load's streams, transactions and groups, as docs/operate/security.md has it.

use serde::{Deserialize, Serialize};
use strum::VariantArray;

/// A client other than the load's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Guise {
    /// Has no token.
    Nobody,
    /// Has a token that it made up.
    Forger,
    /// Could read and write, until every host turned its token away.
    Revoked,
    /// Administers other streams.
    Neighbour,
    Monitor,
    Reader,
    Writer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, VariantArray)]
pub enum Deed {
    Write,
    WriteInTransaction,
    WriteOverHttp,
    Read,
    ReadOverHttp,
    Cut,
    JoinGroup,
    JoinTransaction,
    Commit,
    Abort,
    AskOutcome,
    Scale,
    Configure,
    Delete,
    SeeStatus,
    ListTokens,
}

use Deed::*;

impl Guise {
    pub fn may(self, deed: Deed) -> bool {
        matches!(
            (self, deed),
            (Self::Reader, Read | ReadOverHttp | Cut)
                | (Self::Writer, Write | WriteInTransaction | WriteOverHttp)
                | (Self::Monitor, SeeStatus)
        )
    }
}
