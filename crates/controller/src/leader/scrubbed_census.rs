//! Counts the logs' copies for an operator, who may give one up on the strength of the answer.
//!
//! A log server says from memory what it holds. So its word counts only once it has read its journal back.

use std::collections::BTreeMap;

use anabranch_model::{NodeName, Result};
use anabranch_registry::records::LogServerRecord;
use anabranch_wire::calls::control::Pending;
use anabranch_wire::calls::log_server::{AwaitScrub, WaitId};
use futures::FutureExt;
use futures::future::join_all;

use super::ControllerContext;

pub(super) async fn scrubbed_census(
    context: &ControllerContext,
    leaving: Option<&NodeName>,
    wait: WaitId,
) -> Result<Pending> {
    let before = ask_staying_servers(context, leaving, wait).await?;
    let mut pending = context.logs.census(leaving).await?;
    // One that has come back or restarted meanwhile may have been counted unread.
    let after =
        if pending.is_empty() { ask_staying_servers(context, leaving, wait).await? } else { before.clone() };
    let unread = after.iter().filter(|&(server, is_read)| !is_read || before.get(server) != Some(&true));
    pending.extend(unread.map(|(server, _)| format!("log server {server} to read its journal back")));
    Ok(pending)
}

/// Whether each has read its journal back. Those that do not answer are left out, as they are from a census.
async fn ask_staying_servers(
    context: &ControllerContext,
    leaving: Option<&NodeName>,
    wait: WaitId,
) -> Result<BTreeMap<NodeName, bool>> {
    let servers =
        context.registry.list::<LogServerRecord>().await?.entries.into_iter().map(|(_, it)| it.value);
    let calls = servers.filter(|it| !it.draining && Some(&it.name) != leaving).map(|server| {
        context.peers.get(&server.address).call(&AwaitScrub(wait)).map(|it| Some((server.name, it.ok()?)))
    });
    Ok(join_all(calls).await.into_iter().flatten().collect())
}
