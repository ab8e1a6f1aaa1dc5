//! Keeps owners from acting on a registry that has gone back in time.
//!
//! Every answer to a survey or a fence says what the registry has confirmed to that server. The answers are
//! remembered, because a server that finds the registry stale exits, and the only ones left may be those that have not
//! noticed yet.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_model::{NodeName, Result};
use anabranch_registry::{Marks, Registry};
use anabranch_wire::calls::log_server::ConfirmedMarks;
use parking_lot::Mutex;

/// What each log server last said. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Witnesses(Arc<Mutex<BTreeMap<NodeName, ConfirmedMarks>>>);

impl Witnesses {
    pub fn note(&self, server: &NodeName, confirmed: ConfirmedMarks) {
        self.0.lock().insert(server.clone(), confirmed);
    }

    /// Fails if the registry lacks something that it has confirmed. Waits for it for as long as it takes.
    pub async fn require_current(&self, registry: &Registry) -> Result<()> {
        // What is heard during the read may be later than the read.
        let heard = self.0.lock().clone();
        let marks = Marks::read(registry).await?;
        heard.iter().try_for_each(|(server, confirmed)| marks.require(server, *confirmed))
    }
}
