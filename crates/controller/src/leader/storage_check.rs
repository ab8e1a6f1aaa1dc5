//! Has the hosts look at long-term storage before anyone is told that the cluster is whole.
//!
//! Requests to the storage may be charged for, so an idle host's report can rest on a look that is a minute old.

use anabranch_wire::calls::control::{Cause, HostStatus, Status};
use anabranch_wire::calls::orders::CheckStorage;
use futures::future::join_all;

use super::ControllerContext;
use crate::tuning::STORAGE_CHECK_TIMEOUT;

/// Adds what the hosts find. A status that shows trouble already is not held up, since it is then most wanted.
pub(super) async fn check_storage(context: &ControllerContext, mut status: Status) -> Status {
    if status.problems.iter().any(|it| it.cause.keeps_from_being_whole()) {
        return status;
    }
    let in_use = Vec::from_iter(status.hosts.iter().filter(|it| !it.draining || !it.containers.is_empty()));
    let hosts = in_use.len() as u32;
    let ask = |(HostStatus { name, address, .. }, host): (&HostStatus, u32)| {
        let (reply, name) =
            (context.peers.node(name, address).call(&CheckStorage { host, hosts }), name.clone());
        async move {
            match context.env.timeout(STORAGE_CHECK_TIMEOUT, reply).await {
                Some(Ok(fault)) => {
                    fault.map(|why| Cause::Storage.of(name, format!("long-term storage fails: {why}")))
                }
                Some(Err(_)) | None => Some(Cause::NodeSick.of(name, "does not answer the leader")),
            }
        }
    };
    let found = join_all(in_use.into_iter().zip(0..).map(ask)).await;
    status.problems.extend(found.into_iter().flatten());
    status.diagnosed()
}
