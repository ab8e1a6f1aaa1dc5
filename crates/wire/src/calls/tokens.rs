//! What a cluster's administrator asks of any host. No secret is ever in these.

use anabranch_model::{Principal, Timestamp, TokenHash, TokenId};
use serde::{Deserialize, Serialize};

crate::service! {
    TokensCall = 8 {
        1: CreateToken -> (),
        2: ListTokens -> Vec<TokenDescription>,
        3: RevokeToken -> (),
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
