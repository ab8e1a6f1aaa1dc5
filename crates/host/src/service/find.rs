//! The calls that one container answers with one reply, whichever host is asked.

use std::sync::Arc;

use anabranch_container::Container;
use anabranch_container::backup::follow_writers;
use anabranch_model::{ContainerId, Error, Result};
use anabranch_wire::calls::backup::FollowWriters;
use anabranch_wire::calls::events::{
    ChangeWriter, CloseShadows, FindCommit, FindOldNumbers, FindTime, GetChainEnd, GetFinalMarks, GetMarks,
    GetSeals, ListSegments, UnlockWriters,
};
use anabranch_wire::rpc::Call;

use super::authorize::Request;

pub(crate) trait Query: Call + Request + Sync {
    /// A search may have any amount to read, so it lasts only while its caller waits, and its container serves.
    const IS_SEARCH: bool;

    /// Its container, and whether it has been relayed already.
    fn destination(&self) -> (ContainerId, bool);

    fn relayed(self) -> Self;

    fn answer(&self, container: &Arc<Container>) -> impl Future<Output = Result<Self::Reply>> + Send;
}

macro_rules! queries {
    (IS_SEARCH = $is_search:literal; $($call:ident: |$container:ident, $request:ident| $answer:expr,)*) => {$(
        impl Query for $call {
            const IS_SEARCH: bool = $is_search;

            fn destination(&self) -> (ContainerId, bool) {
                (self.container, self.no_relay)
            }

            fn relayed(self) -> Self {
                Self { no_relay: true, ..self }
            }

            async fn answer(&self, $container: &Arc<Container>) -> Result<Self::Reply> {
                let $request = self;
                $answer
            }
        }
    )*};
}

queries! {
    IS_SEARCH = false;
    ChangeWriter: |container, request| container.change_writer(request).await,
    CloseShadows: |container, request| container.close_shadows(request).await,
    FollowWriters: |container, request| follow_writers(container, request).await,
    GetChainEnd: |container, request| container.chain_end(request.segment, request.chain).await,
    GetFinalMarks: |container, request| container.final_marks(request).await,
    GetMarks: |container, request| container.marks(request).await,
    GetSeals: |container, request| container.seals(&request.segments).await,
    ListSegments: |container, request| container.list_segments(request),
    UnlockWriters: |container, request| container.unlock_writers(request).await,
}

queries! {
    IS_SEARCH = true;
    FindCommit: |container, request| container.find_commit(request).await,
    FindOldNumbers: |container, request| container.find_old_numbers(request).await,
    FindTime: |container, request| container.find_time(request).await,
}

/// Work that may wait for long must end with its container, or would keep that in memory.
pub(super) async fn while_open<T>(container: &Container, work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        biased;
        done = work => done,
        () = container.closed() => Err(Error::NotOwner(container.id)),
    }
}
