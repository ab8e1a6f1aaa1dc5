//! What a cluster's administrator asks of any host. No secret is ever in these.

use anabranch_model::{Principal, QuotaTable, Timestamp, TokenHash, TokenId};
use serde::{Deserialize, Serialize};

use super::registry::Revision;

crate::service! {
    TokensCall = 8 {
        1: CreateToken -> (),
        2: ListTokens -> Vec<TokenDescription>,
        3: RevokeToken -> (),
        4: GetQuotas -> StoredQuotas,
        5: SetQuotas -> bool,
    }
}

/// Changes nothing if the token is known already, so a late repeat cannot undo a revocation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateToken {
    pub hash: TokenHash,
    pub principal: Principal,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTokens;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenDescription {
    pub id: TokenId,
    pub principal: Principal,
    pub created: Timestamp,
    pub revoked: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevokeToken {
    pub id: TokenId,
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
