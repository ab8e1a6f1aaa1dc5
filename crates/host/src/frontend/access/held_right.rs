//! A right that a subscription or a search goes on using after it has been let in.
//!
//! A token that ends takes its connections with it. Any other right lasts, except one to a changelog, which can pass to
//! another client. So that is confirmed before each reply, and a call that has nothing to send costs nothing.

use std::sync::Arc;

use anabranch_model::{ClientId, ContainerId, Principal, Result, Right, SegmentId};
use anabranch_wire::calls::control::Identify;
use anabranch_wire::rpc::{Call, Responder};

use super::directory::Directory;
use crate::server::Host;

pub(crate) struct HeldRight {
    /// `None` if the right cannot lapse.
    holder: Option<(Arc<Directory>, Arc<Principal>)>,
    right: Right,
    container: ContainerId,
    part: Identify,
}

impl HeldRight {
    pub fn new<C: Call>(
        host: &Host,
        call: &Responder<C>,
        right: Right,
        container: ContainerId,
        segment: SegmentId,
    ) -> Self {
        let part = Identify::Segment(segment);
        let holder = host.access.as_ref().map(|it| it.directory.clone()).zip(call.principal().cloned());
        Self {
            holder: holder.filter(|(directory, _)| !directory.knows_for_good(part)),
            right,
            container,
            part,
        }
    }

    /// It covers what was stored before it was called.
    pub async fn confirm(&self) -> Result<()> {
        let Some((directory, principal)) = &self.holder else { return Ok(()) };
        let (client, rule) =
            (ClientId::of(&principal.client), |name: &_| principal.require(self.right, name));
        // Every subscription would otherwise keep room for a lookup.
        Box::pin(directory.require(client, Some(self.container), self.part, rule)).await
    }
}
