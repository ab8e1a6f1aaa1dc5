//! `anabranch writer`.

use anabranch_client::Client;
use anabranch_model::{ClientName, GenerationInStream, StreamName};
use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use serde_json::json;

use crate::connection::ClientArgs;

#[derive(Args)]
#[command(
    after_help = "In a secure cluster each client has names of its own, so use a token of the writer's client."
)]
pub struct Settings {
    #[command(subcommand)]
    action: Action,

    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Subcommand)]
enum Action {
    /// Prints a name's generation, which stays the same until the name is forgotten. Keep it for `write --generation`
    Open { stream: StreamName, name: String },
    /// Frees a name. Whatever is then replayed under it is stored again
    Forget {
        stream: StreamName,
        name: String,

        /// Spare any later use of the name
        #[arg(long)]
        generation: Option<GenerationInStream>,

        /// Even if a restore has locked the name. What that use wrote after the backup can then no longer be replayed
        #[arg(long)]
        force: bool,
    },
    /// Lets names that a restore has locked be opened without their generations
    ///
    /// Unlock only a name that was not forgotten and used again after the backup. A later use's replay would be skipped.
    Unlock {
        #[arg(required_unless_present = "all")]
        stream: Option<StreamName>,

        #[arg(required_unless_present = "all")]
        name: Option<String>,

        /// Every name in the stream, or without one in every stream. It takes the admin right
        #[arg(long, conflicts_with = "name")]
        all: bool,

        /// Whose name it is, if it is another client's. It takes the admin right
        #[arg(long = "for", conflicts_with = "all", value_name = "CLIENT")]
        owner: Option<ClientName>,
    },
}

pub fn run(settings: &Settings) -> Result<()> {
    settings.client.run(async |_, cluster, output| match &settings.action {
        Action::Open { stream, name } => {
            let stream = cluster.stream(stream.as_str()).await?;
            let generation = stream.named_writer(name).await?.generation();
            output.confirm(&json!({ "generation": generation.to_string() }), generation.to_string())
        }
        Action::Forget { stream, name, generation, force } => {
            cluster
                .stream(stream.as_str())
                .await?
                .forget_writer_with(name, *generation, (*force).into())
                .await?;
            output.confirm(&json!({ "forgotten": name }), format!("forgot {name}"))
        }
        Action::Unlock { stream, name, owner, .. } => {
            let what = unlock(&cluster, stream.as_ref(), name.as_deref(), owner.as_ref()).await?;
            output.confirm(
                &json!({ "stream": stream, "unlocked": name.as_deref().unwrap_or("*") }),
                format!("unlocked {what}"),
            )
        }
    })
}

async fn unlock(
    cluster: &Client,
    stream: Option<&StreamName>,
    name: Option<&str>,
    owner: Option<&ClientName>,
) -> Result<String> {
    let Some(stream) = stream else {
        cluster.unlock_all_writers().await?;
        return Ok("every writer's name".into());
    };
    let opened = cluster.stream(stream.as_str()).await?;
    let Some(name) = name else {
        opened.unlock_all_writers().await?;
        return Ok(format!("every writer's name in {stream}"));
    };
    let is_in_use = match owner {
        Some(owner) => opened.unlock_writer_of(owner.as_str(), name).await?,
        None => opened.unlock_writer(name).await?,
    };
    // Unlocking a mistyped name would succeed, and leave the one that was meant as it is.
    ensure!(
        is_in_use,
        "{stream} has no writer named {name}; in a secure cluster, name its client with --for"
    );
    Ok(name.into())
}
