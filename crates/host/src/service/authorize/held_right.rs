//! A right that a subscription or a search goes on using after it has been let in.
//!
//! A token that ends takes its connections with it. Any other right lasts, except one to a changelog, which can pass to
//! another client. So that is confirmed before each reply, and a call that has nothing to send costs nothing.

use std::sync::Arc;

use anabranch_model::{ClientId, ContainerId, Principal, Result, Right, SegmentId};
use anabranch_wire::calls::control::Identify;

use super::directory::Directory;

/// It is empty if the right cannot lapse.
#[derive(Default)]
pub(crate) struct HeldRight(Option<Box<Lapsing>>);

struct Lapsing {
    directory: Arc<Directory>,
    principal: Arc<Principal>,
    right: Right,
    container: ContainerId,
    part: Identify,
}

impl HeldRight {
    pub(super) fn new(
        directory: &Arc<Directory>,
        principal: &Arc<Principal>,
        right: Right,
        container: ContainerId,
        segment: SegmentId,
    ) -> Self {
        let part = Identify::Segment(segment);
        let lapsing =
            || Lapsing { directory: directory.clone(), principal: principal.clone(), right, container, part };
        Self((!directory.knows_for_good(part)).then(|| Box::new(lapsing())))
    }

    /// It covers what was stored before it was called.
    pub async fn confirm(&self) -> Result<()> {
        let Some(Lapsing { directory, principal, right, container, part }) = self.0.as_deref() else {
            return Ok(());
        };
        let (client, rule) = (ClientId::of(&principal.client), |name: &_| principal.require(*right, name));
        // Every subscription would otherwise keep room for a lookup.
        Box::pin(directory.require(client, Some(*container), *part, rule)).await
    }
}
