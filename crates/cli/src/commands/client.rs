//! `anabranch client`.

use std::collections::BTreeSet;

use anabranch_client::Client;
use anabranch_model::{ClientId, ClientName, Quotas, Resource, Usage};
use anyhow::{Context, Result, anyhow, ensure};
use clap::{Args, Subcommand};
use serde_json::json;
use strum::IntoEnumIterator;

use crate::connection::ClientArgs;
use crate::exit::after_change;
use crate::output::{Output, joined, note};

#[derive(Args)]
#[command(after_help = "These need a secure cluster, and the admin right to '*'.")]
pub struct Settings {
    #[command(subcommand)]
    action: Action,

    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Subcommand)]
enum Action {
    /// Lists the clients that have had a token, with the quota that each is nearest to
    List,
    /// Shows what a client holds, beside its quotas. Without a name, shows the default quotas
    Show { name: Option<ClientName> },
    /// Sets a client's quotas, or the defaults for all
    Quota {
        /// Whose. Without it, these become the defaults
        #[arg(long = "for", value_name = "CLIENT")]
        name: Option<ClientName>,

        /// As in streams=50 or transaction-bytes=16MB. A limit of "default" removes what was set
        #[arg(required = true, value_name = "RESOURCE=LIMIT", value_parser = limit)]
        limits: Vec<(Resource, Option<u64>)>,
    },
    /// Frees what a client holds, once its tokens are revoked: transactions, members and writers. No event is deleted
    Free {
        name: ClientName,

        /// Also deletes its reader groups, with their positions. Otherwise an administrator of a group's sources can take
        /// it over, and so can a client that is given this one's rights, or --write 'state~GROUP~SOURCE*'
        #[arg(long)]
        groups: bool,
    },
}

pub fn run(settings: &Settings) -> Result<()> {
    settings.client.run(async |_, cluster, output| match &settings.action {
        Action::List => list(&cluster, output).await,
        Action::Show { name } => show(&cluster, output, name.as_ref()).await,
        Action::Quota { name, limits } => {
            cluster.set_quotas(name.as_ref().map(ClientName::as_str), limits).await?;
            after_change(show(&cluster, output, name.as_ref()).await)
        }
        Action::Free { name, groups } => {
            require_known(&cluster, name).await?;
            cluster.free_client(name.as_str(), *groups).await?;
            output.confirm(&json!({ "freed": name }), format!("freed {name}"))
        }
    })
}

/// Freeing a mistyped name would succeed, and leave the client that was meant as it is.
async fn require_known(cluster: &Client, name: &ClientName) -> Result<()> {
    let is_known = cluster.tokens().await?.iter().any(|token| token.principal.client == *name)
        || cluster
            .usage()
            .await
            .map(|it| !it.unanswered.is_empty() || it.clients.contains_key(&ClientId::of(name)))?;
    ensure!(is_known, "there is no client {name}; `anabranch client list` shows the names");
    Ok(())
}

async fn list(cluster: &Client, output: Output) -> Result<()> {
    let (tokens, table, usage_of) = (cluster.tokens().await?, cluster.quotas().await?, usage(cluster).await?);
    let describe = |name: &ClientName| {
        let live = tokens.iter().filter(|token| token.principal.client == *name && !token.revoked).count();
        let (usage, quotas) = (usage_of(name), table.of(ClientId::of(name)));
        (name.clone(), live, nearest_quota(&usage, &quotas), usage)
    };
    let names = BTreeSet::from_iter(tokens.iter().map(|token| &token.principal.client));
    output.list(
        &Vec::from_iter(names.into_iter().map(describe)),
        |(name, live, _, usage)| {
            let held = usage.0.iter().map(|(resource, held)| (resource.to_string(), json!(held)));
            json!({ "client": name, "tokens": live, "held": serde_json::Map::from_iter(held) })
        },
        "CLIENT\tTOKENS\tNEAREST QUOTA",
        |(name, live, nearest, _)| format!("{name}\t{live}\t{nearest}"),
    )
}

fn nearest_quota(usage: &Usage, quotas: &Quotas) -> String {
    let share = |(resource, held): &(&Resource, &u64)| **held as f64 / quotas.limit(**resource) as f64;
    let nearest = usage.0.iter().max_by(|a, b| share(a).total_cmp(&share(b)));
    nearest
        .map_or("-".into(), |(resource, held)| format!("{resource}: {held} of {}", quotas.limit(*resource)))
}

async fn show(cluster: &Client, output: Output, name: Option<&ClientName>) -> Result<()> {
    let table = cluster.quotas().await?;
    let (quotas, usage) = match name {
        Some(name) => (table.of(ClientId::of(name)), Some(usage(cluster).await?(name))),
        None => (table.defaults, None),
    };
    let held = |resource: Resource| usage.as_ref().filter(|_| resource.is_held()).map(|it| it.get(resource));
    output.list(
        &Vec::from_iter(Resource::iter()),
        |&it| {
            let (resource, per) = (it.to_string(), it.info().scope.to_string());
            json!({ "resource": resource, "held": held(it), "quota": quotas.limit(it), "per": per })
        },
        "RESOURCE\tHELD\tQUOTA\tPER",
        |&it| {
            let held = held(it).map_or("-".into(), |held| held.to_string());
            format!("{it}\t{held}\t{}\t{}", quotas.limit(it), it.info().scope)
        },
    )
}

async fn usage(cluster: &Client) -> Result<impl Fn(&ClientName) -> Usage> {
    let usage = cluster.usage().await?;
    if !usage.unanswered.is_empty() {
        let containers = joined(&usage.unanswered, ", ");
        note(format_args!("these containers did not answer, and are left out: {containers}"));
    }
    Ok(move |name: &ClientName| usage.clients.get(&ClientId::of(name)).cloned().unwrap_or_default())
}

fn limit(text: &str) -> Result<(Resource, Option<u64>)> {
    let (resource, limit) = text.split_once('=').context("write it as RESOURCE=LIMIT")?;
    let resource =
        resource.parse().map_err(|_| anyhow!("the resources are {}", joined(Resource::iter(), ", ")))?;
    let number =
        || crate::units::bytes(limit).map_err(|_| anyhow!("a limit is a whole number, or \"default\""));
    Ok((resource, (limit != "default").then(number).transpose()?))
}
