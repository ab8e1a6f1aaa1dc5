//! `anabranch init`.

use std::cell::RefCell;
use std::time::Duration;

use anabranch_ledger::{Init, Initialised};
use anabranch_platform::{Backoff, Env};
use anabranch_registry::Registry;
use anabranch_registry::records::LogServerRecord;
use anyhow::Result;
use clap::Args;
use serde_json::json;

use crate::connection::ClientArgs;
use crate::logs::CopiesArg;
use crate::node::RegistryArgs;
use crate::output::{joined, note};

/// The cluster exists whether or not its log servers have begun to serve by then.
const START_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
#[command(
    after_help = "Start the registry, the log servers and a host first. Never run this from a service or a start-up \
                        script: if the registry were lost, that could put an empty cluster in place of yours."
)]
pub struct Settings {
    /// Go ahead whether or not long-term storage holds other clusters. Each cluster keeps to a folder of its own
    // It lets several clusters use one bucket. It is off because a cluster in the storage more often means that the
    // registry is lost or wrong. Use it when the sharing is meant (journal/init.md).
    #[arg(long)]
    share_storage: bool,

    #[command(flatten)]
    copies: CopiesArg,

    #[command(flatten)]
    registry: RegistryArgs,

    #[command(flatten)]
    client: ClientArgs,
}

pub fn run(settings: &Settings) -> Result<()> {
    let awaited = RefCell::new(None);
    let waiting = |what: String| {
        if awaited.replace(Some(what.clone())).is_none_or(|before| before != what) {
            note(format_args!("waiting for {what}"));
        }
    };
    let explain = || awaited.take().map(|what| format!("gave up waiting for {what}"));
    settings.client.run_as_node_explaining(explain, async |env, output| {
        let registry = settings.registry.connect(env);
        let init =
            Init { copies: settings.copies.copies, shares_storage: settings.share_storage, ..Init::new(env) };
        match init.run(env, &registry, waiting).await? {
            Initialised::Created(servers) => {
                env.timeout(START_TIMEOUT, await_start(env, &registry, &servers)).await;
                let (id, names) =
                    (init.id.to_string(), Vec::from_iter(servers.iter().map(|it| it.name.as_str())));
                let text = format!("Created cluster {id}, with the log servers {}.", joined(&names, ", "));
                output.confirm(&json!({ "state": "created", "cluster": id, "log_servers": names }), text)
            }
            Initialised::Already(id) => {
                let text = format!("The registry already holds cluster {id}, so nothing was changed.");
                output.show(&json!({ "state": "exists", "cluster": id.to_string() }), text)
            }
        }
    })
}

async fn await_start(env: &Env, registry: &Registry, servers: &[LogServerRecord]) {
    let mut backoff = Backoff::default();
    while let Ok(started) = registry.ever_registered::<LogServerRecord>().await
        && servers.iter().any(|it| !started.contains(&it.name))
    {
        backoff.wait(env).await;
    }
}
