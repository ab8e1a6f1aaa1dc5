//! `anabranch rebuild`.

use std::cell::RefCell;

use anabranch_model::NodeName;
use anabranch_platform::Env;
use anabranch_rebuild::{Rebuild, Rebuilt};
use anabranch_storage::Location;
use anyhow::Result;
use clap::Args;
use serde_json::json;
use tokio::runtime::Builder;

use crate::connection::{ClientArgs, record_command};
use crate::logs::CopiesArg;
use crate::node::RegistryArgs;
use crate::output::{Output, note};
use crate::units;

#[derive(Args)]
#[command(
    after_help = "Start an empty registry first, and have every log server reach it. Nothing is changed unless every \
                  acknowledged event is there. It is safe to interrupt this and run it again. See \"Rebuilding a lost \
                  registry\" in the runbook."
)]
pub struct Settings {
    /// Long-term storage, as the hosts are given it. It is only read
    #[arg(long, value_name = "LOCATION")]
    long_term: Location,

    /// Log servers whose disks are gone for good. All others must answer
    #[arg(long, value_delimiter = ',', value_parser = units::item::<NodeName>, value_name = "NAME,...")]
    lost: Vec<NodeName>,

    /// Go on even if acknowledged events may be missing. Run without this first, to see why they may be
    #[arg(long)]
    accept_loss: bool,

    #[command(flatten)]
    copies: CopiesArg,

    #[command(flatten)]
    registry: RegistryArgs,

    #[command(flatten)]
    client: ClientArgs,
}

pub fn run(settings: &Settings) -> Result<()> {
    let (certs, shown) = (settings.client.node_certs()?, RefCell::new(String::new()));
    let progress = |step: String| {
        if shown.replace(step.clone()) != step {
            note(step);
        }
    };
    let rebuilt = Builder::new_current_thread().enable_all().build()?.block_on(async {
        let env = &Env::real().with_tls(certs);
        let rebuild = Rebuild {
            env,
            registry: &settings.registry.connect(env),
            storage: settings.long_term.connect(env)?,
            copies: settings.copies.copies,
            lost: settings.lost.iter().cloned().collect(),
            accepts_loss: settings.accept_loss,
            timeout: settings.client.patience(),
            progress: &progress,
        };
        let rebuilt = rebuild.run().await?;
        if !rebuilt.was_done {
            let request = if settings.accept_loss { "rebuild --accept-loss" } else { "rebuild" };
            record_command(env, rebuild.registry, request).await;
        }
        anyhow::Ok(rebuilt)
    })?;
    report(Output { json: settings.client.json }, rebuilt)
}

fn report(output: Output, Rebuilt { cluster, was_done, is_read_only, warnings }: Rebuilt) -> Result<()> {
    let (state, mut text) = match was_done {
        true => (
            "exists",
            format!("Cluster {cluster} has been rebuilt on this registry before, so nothing was changed."),
        ),
        false => ("rebuilt", format!("Rebuilt the registry of cluster {cluster}.")),
    };
    text += match is_read_only {
        true => " It can only be read: see \"Salvaging a cluster\" in the runbook.",
        false => " Its hosts and controllers can now start.",
    };
    text.extend(warnings.iter().map(|it| format!("\nNote that {it}.")));
    let json = json!({ "state": state, "cluster": cluster.to_string(), "read_only": is_read_only, "warnings": warnings });
    output.confirm(&json, text)
}
