//! Remembers for the controllers since when the cluster has kept running, so that the value outlasts their restarts.
//!
//! It is only ever in memory, which a copy of the cluster does not get. It is given only to a controller that has just
//! written to this server's own registry. That the server knows the controller's boot is not enough, since a controller
//! can come to reach a copy's registry while it runs.

use std::collections::BTreeMap;

use anabranch_model::{Address, BootId, Error, OwnerEpoch, Result};
use anabranch_registry::Registry;
use anabranch_registry::records::ContinuityNonce;
use anabranch_wire::calls::log_server::{GetUnbrokenSince, SetUnbrokenSince};
use parking_lot::Mutex;

pub struct ContinuityMemory {
    boot: BootId,
    unbroken_since: Mutex<Option<OwnerEpoch>>,
    /// Each controller's, as last found in the registry. A repeated question so costs no read.
    nonces: Mutex<BTreeMap<Address, u64>>,
}

impl ContinuityMemory {
    pub fn new(boot: BootId) -> Self {
        Self { boot, unbroken_since: Mutex::default(), nonces: Mutex::default() }
    }

    pub fn set(&self, &SetUnbrokenSince { boot, since }: &SetUnbrokenSince) -> Result<()> {
        self.require_boot(boot)?;
        let known = &mut *self.unbroken_since.lock();
        *known = Some(known.map_or(since, |known| known.min(since)));
        Ok(())
    }

    pub async fn get(&self, registry: &Registry, request: GetUnbrokenSince) -> Result<Option<OwnerEpoch>> {
        let GetUnbrokenSince { boot, controller, nonce } = request;
        self.require_boot(boot)?;
        if self.nonces.lock().get(&controller) != Some(&nonce) {
            if registry.get::<ContinuityNonce>(&controller).await?.is_none_or(|it| it.value.0 != nonce) {
                return Err(Error::Unavailable(
                    "the controller has another registry than this log server".into(),
                ));
            }
            self.nonces.lock().insert(controller, nonce);
        }
        Ok(*self.unbroken_since.lock())
    }

    fn require_boot(&self, meant: BootId) -> Result<()> {
        (meant == self.boot)
            .then_some(())
            .ok_or_else(|| Error::Unavailable("the log server has restarted".into()))
    }
}
