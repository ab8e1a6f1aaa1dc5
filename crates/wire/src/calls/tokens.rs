//! What a cluster's administrator asks of any host, and how nodes spread revocations. No secret is ever in these.

use std::time::Duration;

use anabranch_model::{BootId, NodeName, Principal, QuotaTable, Timestamp, TokenHash, TokenId};
use serde::{Deserialize, Serialize};

use super::registry::Revision;
use crate::encryption::KeyNumber;

crate::service! {
    TokensCall = 8 {
        1: CreateToken -> (),
        2: ListTokens -> Vec<TokenDescription>,
        3: RevokeToken -> Vec<NodeName>,
        4: GetQuotas -> StoredQuotas,
        5: SetQuotas -> bool,
        6: ExchangeRevocations -> Revocations,
        7: TellHosts -> Vec<NodeName>,
        8: ResumeTokens -> (),
    }
}

/// A caller is not told which.
pub const BAD_TOKEN: &str = "the token is unknown, or has been revoked, or has expired, or a restore has suspended it. \
    `anabranch token list` says which, and `anabranch token resume` ends a suspension";

/// Changes nothing if the token is known already, so a late repeat cannot undo a revocation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateToken {
    pub hash: TokenHash,
    pub principal: Principal,
    /// From now, by the host's clock. With `None` it lasts until it is revoked.
    pub lifetime: Option<Duration>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTokens;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenDescription {
    pub id: TokenId,
    pub principal: Principal,
    pub created: Timestamp,
    pub expires: Option<Timestamp>,
    pub revoked: bool,
    /// A restore has brought it back, and cannot know that it was not revoked after the backup. It is refused until it is
    /// resumed.
    pub suspended: bool,
}

impl TokenDescription {
    pub fn is_good_at(&self, time: Timestamp) -> bool {
        !self.revoked && !self.suspended && self.expires.is_none_or(|end| time < end)
    }
}

/// Ends the suspension of one token, or with `None` of all. Only a restore suspends, and a revoked token stays revoked, so
/// a late copy does nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResumeTokens {
    pub id: Option<TokenId>,
}

/// The reply names the hosts that have not confirmed the revocation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevokeToken {
    pub id: TokenId,
}

/// What a node has heard must no longer be honoured.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Revocations {
    /// The next few that the other node is not known to have, in the order in which this one heard of them.
    pub tokens: Vec<TokenId>,
    pub oldest_master_key: KeyNumber,
}

/// Only for nodes. The host honours what it is `told` before it replies.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ExchangeRevocations {
    pub told: Revocations,
    /// How many tokens the caller has had from this boot of the host.
    pub received: u64,
}

/// Only for nodes. The host exchanges revocations with these, and replies with those that have confirmed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TellHosts {
    pub hosts: Vec<(NodeName, BootId)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetQuotas;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredQuotas {
    pub table: QuotaTable,
    /// `None` if none has ever been set.
    pub revision: Option<Revision>,
}

/// Changes nothing unless the stored table is still the one that it `replaces`, so a late copy undoes nothing. The
/// reply says whether any copy of this request has taken effect. If none has, none ever will.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetQuotas {
    pub table: QuotaTable,
    pub replaces: Option<Revision>,
    /// Drawn at random, and the same in every copy.
    pub nonce: u64,
}
