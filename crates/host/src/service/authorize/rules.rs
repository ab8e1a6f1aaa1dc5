//! What each request needs, and what is done to make it its caller's own.

use std::sync::Arc;

use anabranch_model::{CallerId, ClientId, ContainerId, Error, Principal, Result, Right, SegmentId};
use anabranch_wire::calls::backup::{
    CopyEvents, FollowWriters, GetAccess, GetControllerSeedPart, GetKnownAccess,
};
use anabranch_wire::calls::control::Identify;
use anabranch_wire::calls::events::{
    Append, CallListener, ChangeWriter, CloseShadows, FindCommit, FindOldNumbers, FindTime, GetChainEnd,
    GetFinalMarks, GetMarks, GetSeals, IdentifySegment, ListSegments, MAX_CALL_ITEMS, Pull, Source,
    Subscribe, UnlockWriters, WriterNames,
};

use super::directory::Directory;
use super::held_right::HeldRight;

/// Something that the service can be asked.
pub(crate) trait Request: Send {
    /// Fails unless the client may ask this. Whatever it says of its caller is replaced with the truth.
    fn screen(&mut self, check: &mut Check<'_>) -> impl Future<Output = Result<()>> + Send;

    /// Without security nothing has checked whom a request says that it is from, so all callers count as one.
    fn forget_caller(&mut self) {}
}

/// The check of one request from a client.
pub(crate) struct Check<'a> {
    directory: &'a Arc<Directory>,
    caller: CallerId,
    principal: &'a Arc<Principal>,
    pub(super) held: HeldRight,
}

/// A read of a segment's events.
pub(crate) struct Read {
    pub request: Subscribe,
    /// In whose turns it is read.
    pub client: Option<ClientId>,
}

impl<'a> Check<'a> {
    pub(super) fn new(
        directory: &'a Arc<Directory>,
        caller: CallerId,
        principal: &'a Arc<Principal>,
    ) -> Self {
        Self { directory, caller, principal, held: HeldRight::default() }
    }

    async fn require(&self, right: Right, container: ContainerId, segments: &[SegmentId]) -> Result<()> {
        require_few(segments)?;
        for segment in segments {
            let rule = |name: &_| self.principal.require(right, name);
            self.directory
                .require(self.caller.client, Some(container), Identify::Segment(*segment), rule)
                .await?;
        }
        Ok(())
    }

    /// For a request that may go on for long, and must still have the right when it is answered.
    async fn require_and_hold(
        &mut self,
        right: Right,
        container: ContainerId,
        segment: SegmentId,
    ) -> Result<()> {
        self.require(right, container, &[segment]).await?;
        self.held = HeldRight::new(self.directory, self.principal, right, container, segment);
        Ok(())
    }

    async fn screen_append(&self, append: &mut Append) -> Result<()> {
        let Self { caller, principal, .. } = self;
        let home = match append.source {
            Source::Detour { home, .. } => home,
            _ => append.container,
        };
        self.require(Right::Write, home, &[append.segment]).await?;
        match &mut append.source {
            Source::Writer(events) => events.writer = principal.own_writer(events.writer),
            &mut (Source::Shadow { txn, permit, .. } | Source::Detour { txn, permit, .. }) => {
                let is_own = self.directory.is_genuine(permit, txn, Some(caller.client))
                    || principal.is_cluster_admin() && self.directory.is_genuine(permit, txn, None)
                    || principal.acts_for(self.directory.owner(txn).await?.as_ref());
                principal.require_that(is_own, "may not use another client's transaction")?;
            }
            Source::Chained(_) | Source::Unchecked | Source::Pulled { .. } => return Err(only_for_nodes()),
        }
        Ok(())
    }
}

/// An append whose stream cannot be looked up just now fails alone.
impl Request for Vec<Append> {
    async fn screen(&mut self, check: &mut Check<'_>) -> Result<()> {
        require_few(self)?;
        for append in self {
            append.caller = check.caller;
            match check.screen_append(append).await {
                Err(error) if !error.is_refusal() => append.source = Source::Unchecked,
                screened => screened?,
            }
        }
        Ok(())
    }

    fn forget_caller(&mut self) {
        self.iter_mut().for_each(|append| append.caller = CallerId::default());
    }
}

impl Request for Read {
    async fn screen(&mut self, check: &mut Check<'_>) -> Result<()> {
        self.client = Some(check.caller.client);
        check.require_and_hold(Right::Read, self.request.container, self.request.segment).await
    }

    fn forget_caller(&mut self) {
        self.client = None;
    }
}

impl Request for FindCommit {
    async fn screen(&mut self, check: &mut Check<'_>) -> Result<()> {
        check.require_and_hold(Right::Read, self.container, self.segment).await
    }
}

impl Request for FindTime {
    async fn screen(&mut self, check: &mut Check<'_>) -> Result<()> {
        self.client = check.caller.client;
        check.require_and_hold(Right::Read, self.container, self.segment).await
    }

    fn forget_caller(&mut self) {
        self.client = ClientId::default();
    }
}

impl Request for ListSegments {
    async fn screen(&mut self, check: &mut Check<'_>) -> Result<()> {
        check.principal.require(Right::Read, &self.name)
    }
}

impl Request for GetMarks {
    async fn screen(&mut self, check: &mut Check<'_>) -> Result<()> {
        self.name = check.principal.own_writer_name(self.name);
        check.require(Right::Write, self.container, &self.segments).await
    }
}

impl Request for GetSeals {
    async fn screen(&mut self, check: &mut Check<'_>) -> Result<()> {
        check.require(Right::Write, self.container, &self.segments).await
    }
}

impl Request for GetFinalMarks {
    async fn screen(&mut self, check: &mut Check<'_>) -> Result<()> {
        require_few(&self.appends)?;
        check.require(Right::Write, self.container, &[self.anchor]).await?;
        self.appends.iter_mut().for_each(|(_, it)| it.writer = check.principal.own_writer(it.writer));
        self.caller = check.caller;
        Ok(())
    }

    fn forget_caller(&mut self) {
        self.caller = CallerId::default();
    }
}

impl Request for FindOldNumbers {
    async fn screen(&mut self, check: &mut Check<'_>) -> Result<()> {
        require_few(&self.numbers)?;
        self.name = check.principal.own_writer_name(self.name);
        check.require_and_hold(Right::Write, self.container, self.anchor).await
    }
}

impl Request for ChangeWriter {
    async fn screen(&mut self, check: &mut Check<'_>) -> Result<()> {
        (self.client, self.name) = (check.caller.client, check.principal.own_writer_name(self.name));
        check.require(Right::Write, self.container, &[self.segment]).await
    }

    fn forget_caller(&mut self) {
        self.client = ClientId::default();
    }
}

impl Request for UnlockWriters {
    async fn screen(&mut self, check: &mut Check<'_>) -> Result<()> {
        let mut right = Right::Admin;
        if let WriterNames::Own(name) = self.names {
            (right, self.names) = (Right::Write, WriterNames::Stored(check.principal.own_writer_name(name)));
        }
        check.require(right, self.container, &[self.segment]).await
    }
}

/// For requests that are judged by their caller alone.
macro_rules! judged_by {
    ($rule:expr => $($request:ty),*) => {$(
        impl Request for $request {
            async fn screen(&mut self, check: &mut Check<'_>) -> Result<()> {
                $rule(check.principal)
            }
        }
    )*};
}

judged_by!(Principal::require_cluster_admin => CopyEvents, FollowWriters, GetAccess, GetKnownAccess);
judged_by!(|_| Err(only_for_nodes()) => GetChainEnd, Pull, IdentifySegment, GetControllerSeedPart);
judged_by!(|_| Err(only_for_nodes()) => CallListener, CloseShadows);

fn require_few<T>(items: &[T]) -> Result<()> {
    let error = || Error::Invalid(format!("a call has {MAX_CALL_ITEMS} appends or segments at most"));
    (items.len() <= MAX_CALL_ITEMS).then_some(()).ok_or_else(error)
}

pub(crate) fn only_for_nodes() -> Error {
    Error::Denied("only a node may make this call".into())
}
