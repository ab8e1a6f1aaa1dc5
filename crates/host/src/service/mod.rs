//! What may be asked of a host, by any front end, and whichever host owns the container.
//!
//! A front end is given this, and no container. Each request must first be [`Authorized`].

mod append;
mod authorize;
mod find;
mod read;

use std::sync::Arc;
use std::time::Duration;

use anabranch_container::backup::copy_events;
use anabranch_container::{Answer, Pending, Slot};
use anabranch_container_state::{State, unchecked};
use anabranch_model::{ContainerId, Error, LogId, OwnerEpoch, Result, Segment, SegmentId};
use anabranch_platform::Env;
use anabranch_wire::calls::backup::{
    Access, CopiedEvents, CopyEvents, GetAccess, GetControllerSeedPart, GetKnownAccess, KnownAccess,
};
use anabranch_wire::calls::control::Identified;
use anabranch_wire::calls::events::{Append, IdentifySegment, Outcome, Pull, Pulled, Source, Written};
use anabranch_wire::rpc::Unparsed;
use bytes::Bytes;

pub(crate) use self::append::{Batch, require_whole};
pub(crate) use self::authorize::{Authorized, Caller, Client, Read, Request, only_for_nodes};
use self::authorize::{Authorizer, identify_segment};
pub(crate) use self::find::Query;
use self::find::while_open;
use self::read::ReadContext;
pub(crate) use self::read::Reader;
use crate::node::tokens::no_security;
pub(crate) use crate::relay::Relaying;
use crate::route::{Owner, Router};

pub(crate) struct Service {
    pub authorizer: Authorizer,
    env: Env,
    router: Arc<Router>,
    reads: ReadContext,
}

impl Service {
    pub fn new(env: &Env, router: Router) -> Arc<Self> {
        let reads = ReadContext::new(env, router.node.settings(), &router.containers.receive_batcher().beat);
        let router = Arc::new(router);
        Arc::new(Self { authorizer: Authorizer::new(env, &router), env: env.clone(), router, reads })
    }

    /// `deliver` is called once, with every append's outcome. That may be under a container's lock, so it must not wait.
    pub fn append(
        &self,
        batch: Batch,
        relaying: Relaying,
        max_defer: Duration,
        deliver: impl FnOnce(Written) + Send + 'static,
    ) {
        self.router.node.count_request();
        let appends = batch.split();
        let answer = Answer::new(appends.len(), self.env.wall_clock(), deliver);
        let appends = appends.enumerate().filter_map(|(index, (append, events))| {
            let slot = Slot::new(&answer, index);
            if matches!(append.source, Source::Unchecked) {
                slot.fail(unchecked());
                return None;
            }
            Some(Pending::new(append, events, slot))
        });
        self.router.append(appends, relaying, max_defer);
    }

    /// The answer to so many appends that are all turned away.
    pub fn refusal(&self, appends: usize, error: Error) -> Written {
        let (outcomes, stamp) = (vec![Outcome::Failed(error); appends], self.env.wall_clock());
        Written { outcomes, stamp, later_stamps: Vec::new() }
    }

    pub async fn read(&self, read: Authorized<Read>) -> Result<Reader<'_>> {
        Reader::open(&self.reads, &self.router, read).await
    }

    pub async fn find<Q: Query>(&self, query: Authorized<Q>) -> Result<Q::Reply> {
        let (query, right) = query.into_parts();
        let (container, no_relay) = query.destination();
        let found = match self.router.owner(container, no_relay)? {
            Owner::Local(container) if Q::IS_SEARCH => while_open(&container, query.answer(&container)).await,
            Owner::Local(container) => query.answer(&container).await,
            Owner::Remote(owner) if Q::IS_SEARCH => owner.call_while_wanted(&query.relayed()).await,
            Owner::Remote(owner) => owner.call(&query.relayed()).await,
        }?;
        right.confirm().await.map(|()| found)
    }

    /// Passes a call on to the leading controller, whose reply answers it.
    pub fn control(&self, call: Authorized<Unparsed>) {
        self.router.node.count_request();
        self.router.node.forward(call.into_parts().0);
    }

    // For other nodes, and for backups.

    pub async fn pull(&self, pull: Authorized<Pull>) -> Result<(Vec<Pulled>, Vec<Bytes>)> {
        self.router.containers.fetch_pieces(pull.into_parts().0).await
    }

    pub fn identify_segment(&self, request: &Authorized<IdentifySegment>) -> Result<Identified> {
        identify_segment(&self.router, request.container, request.segment)
    }

    pub async fn copy_events(&self, request: Authorized<CopyEvents>) -> Result<(CopiedEvents, Vec<Bytes>)> {
        let (request, _) = request.into_parts();
        match self.router.owner(request.container, request.no_relay)? {
            Owner::Local(container) => while_open(&container, copy_events(&container, &request)).await,
            Owner::Remote(owner) => {
                let (events, bytes) = owner.call_with(&CopyEvents { no_relay: true, ..request }, &[]).await?;
                Ok((events, vec![bytes]))
            }
        }
    }

    pub async fn access(&self, request: Authorized<GetAccess>) -> Result<Access> {
        let Some(credentials) = self.router.node.credentials() else { return Ok(Access::Insecure) };
        credentials.export(&request).await
    }

    pub fn known_access(&self, request: &Authorized<GetKnownAccess>) -> Result<Option<KnownAccess>> {
        self.router.node.credentials().ok_or_else(no_security)?.export_known(request)
    }

    pub async fn controller_seed(&self, part: Authorized<GetControllerSeedPart>) -> Result<Bytes> {
        let seed = self.router.containers.seed(LogId::Controller).await?;
        let seed = seed.ok_or_else(|| Error::Invalid("this cluster has not been restored".into()))?;
        Ok(seed.slice_ref(seed.chunks(GetControllerSeedPart::BYTES).nth(part.0 as usize).unwrap_or_default()))
    }

    // What a front end may know of the containers here, so as to handle appends well.

    /// `None` unless it serves here.
    pub fn local_epoch(&self, container: ContainerId) -> Option<OwnerEpoch> {
        self.router.containers.container(container).ok().map(|it| it.epoch)
    }

    pub fn has_backpressure_for(&self, append: &Append) -> bool {
        self.router.containers.container(append.container).is_ok_and(|it| it.has_backpressure_for(append))
    }

    /// For a writer that has found the segment sealed. `None` if there are more than `most`.
    pub fn successors(
        &self,
        container: ContainerId,
        segment: SegmentId,
        most: usize,
    ) -> Option<Vec<Segment>> {
        let few = |state: &State| {
            state.segment(segment).ok()?.successors.as_ref().filter(|it| it.len() <= most).cloned()
        };
        self.router.containers.container(container).ok()?.inspect(few)
    }
}
