//! How a server lets in callers that have a token. One without a gate serves only nodes.

use std::sync::Arc;

use anabranch_model::{CallerId, ClientId, Principal, Result, Secret};
use async_trait::async_trait;

use super::Unparsed;

#[async_trait]
pub trait Gate: Send + Sync + 'static {
    async fn authenticate(&self, token: &Secret) -> Result<Arc<Principal>>;

    /// How many connections a client may have to this server.
    fn connection_quota(&self, client: ClientId) -> u64;

    /// Returns once the token is no longer good.
    async fn revoked(&self, token: &Secret);

    /// Allows a call, perhaps having amended it. The connection's later calls wait, so they stay in order.
    async fn screen(&self, caller: CallerId, principal: &Principal, call: &mut Unparsed) -> Result<()>;
}
