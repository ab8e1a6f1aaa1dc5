//! Starts a host, and connects its parts.

use std::convert::Infallible;
use std::sync::Arc;

use anabranch_ledger::{LogClient, Node as Identity};
use anabranch_model::Result;
use anabranch_platform::{Env, Listener};
use anabranch_registry::Registry;
use anabranch_storage::LongTerm;

use crate::Settings;
use crate::containers::Containers;
use crate::native::FrontEnd;
use crate::node::wrong_registry::{record_log_servers, require_own_registry};
use crate::node::{Node, NodeHandle, Supervisor, first_start};
use crate::relay::OtherHosts;
use crate::route::Router;
use crate::service::Service;

/// Serves until the process ends. Fails only if the registry refuses it, `storage` is not the cluster's, or it
/// [must restart](anabranch_model::Error::MustRestart).
pub async fn run(
    env: &Env,
    node: Identity,
    registry: Registry,
    storage: Arc<dyn LongTerm>,
    listener: Box<dyn Listener>,
    settings: Settings,
) -> Result<Infallible> {
    let cluster = first_start::await_cluster(&registry, &node.name, &*storage).await?;
    let logs = LogClient::registered(env, &registry, cluster, node.clone(), settings.log.clone()).await?;
    let known = require_own_registry(env, &node, &registry, &logs, &settings).await?;
    let fork_guard = logs.guard_against_forks().await?;
    tokio::select! {
        biased;
        error = fork_guard => Err(error),
        failed = record_log_servers(env, node.clone(), registry.clone(), logs.clone(), known) => failed,
        ended = serve(env, node, registry, logs, storage, listener, settings) => ended,
    }
}

async fn serve(
    env: &Env,
    identity: Identity,
    registry: Registry,
    logs: LogClient,
    storage: Arc<dyn LongTerm>,
    listener: Box<dyn Listener>,
    settings: Settings,
) -> Result<Infallible> {
    let (node, badge_search) = Node::start(env, identity, registry, logs, storage, settings).await?;

    let handle = NodeHandle::new(&node);
    let server = handle.server(env);
    let others = OtherHosts::new(env, &handle);
    let containers = Containers::new(env, &handle, &others);
    let _timekeeper = containers.keep_time();
    let service = Service::new(env, Router::new(env, &handle, &containers, &others));
    let front_end =
        FrontEnd::start(env, &handle, service, &listener.address(), &containers.receive_batcher().lull);
    let server = front_end.serve(server);

    let supervisor = Supervisor::new(&node, containers, front_end.master_key_setter());
    let server = supervisor.serve(node.serve(server));
    tokio::select! {
        biased;
        ended = node.run(badge_search, || supervisor.hosts_up()) => ended,
        never = server.run(listener) => Ok(never),
        never = others.check_links() => Ok(never),
    }
}
