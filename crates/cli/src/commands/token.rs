//! `anabranch token`.

use std::time::Duration;

use anabranch_client::TokenDescription;
use anabranch_model::{ClientName, Grant, Principal, Right, StreamName, Timestamp, TokenId};
use anabranch_registry::Tokens;
use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use serde_json::json;

use crate::connection::{ClientArgs, record_command};
use crate::exit::require_confirmed;
use crate::node::RegistryArgs;
use crate::output::{joined, time};

#[derive(Args)]
#[command(after_help = "These need the admin right to '*'. Make the first such token with a node's --certs.")]
pub struct Settings {
    #[command(subcommand)]
    action: Action,

    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Subcommand)]
enum Action {
    /// Prints a new token, which cannot be shown again
    Create {
        /// Whose it is. Tokens of one client share its writer names, transactions and groups
        client: ClientName,

        /// Lets it read one stream, or all whose names start alike, as in 'payments.*'
        #[arg(long, value_name = "STREAM|PREFIX*", value_parser = streams)]
        read: Vec<Streams>,

        /// Lets it write to them
        #[arg(long, value_name = "STREAM|PREFIX*", value_parser = streams)]
        write: Vec<Streams>,

        /// Lets it read, write, create, scale and delete them. For '*', it also administers the cluster
        #[arg(long, value_name = "STREAM|PREFIX*", value_parser = streams)]
        admin: Vec<Streams>,

        /// Lets it see the cluster's status, metrics and streams' descriptions, but no events
        #[arg(long)]
        monitor: bool,

        /// How long it lasts, such as 30d. By default, until it is revoked
        #[arg(long, value_name = "DURATION", value_parser = lifetime)]
        expires_in: Option<Duration>,
    },
    /// Lists the tokens, without their secrets
    List,
    /// Ends a token for good, and closes its connections
    ///
    /// It exits with 4, and names them, if some hosts have not confirmed the revocation. It is safe to run again.
    Revoke {
        #[arg(value_parser = id)]
        id: TokenId,
    },
    /// Lets a token that a restore has suspended be used again
    ///
    /// First revoke again any token that was revoked after the backup. Resuming never undoes a revocation.
    Resume {
        #[arg(value_parser = id, required_unless_present = "all")]
        id: Option<TokenId>,

        /// Every suspended token
        #[arg(long, conflicts_with = "id")]
        all: bool,
    },
    /// Ends every token for good, after a machine's certificates have been stolen
    ///
    /// It needs the registry and a node's --certs. Stop all hosts first, or a thief's token could make another meanwhile.
    RevokeAll {
        #[command(flatten)]
        registry: RegistryArgs,
    },
}

pub fn run(settings: &Settings) -> Result<()> {
    if let Action::RevokeAll { registry } = &settings.action {
        return revoke_all(&settings.client, registry);
    }
    settings.client.run(async |env, cluster, output| match &settings.action {
        Action::Create { client, read, write, admin, monitor, expires_in } => {
            let rights = [(Right::Read, read), (Right::Write, write), (Right::Admin, admin)];
            let grants = rights
                .into_iter()
                .flat_map(|(right, all)| all.iter().map(move |streams| streams.grant(right)));
            let grants =
                grants.chain(monitor.then(|| Grant { right: Right::Monitor, prefix: String::new() }));
            let principal = Principal { client: client.clone(), grants: grants.collect() };
            ensure!(
                !principal.grants.is_empty(),
                "give the token a right with --read, --write, --admin or --monitor"
            );
            let token = cluster.create_token_for(principal, *expires_in).await?;
            output.confirm(
                &json!({ "id": token.hash().id().to_string(), "token": token.reveal() }),
                token.reveal(),
            )
        }
        Action::List => {
            let json = |token: &TokenDescription| {
                let mut json = json!(token);
                json["id"] = json!(token.id.to_string());
                for (at, grant) in token.principal.grants.iter().enumerate() {
                    if let Some(stream) = grant.stream() {
                        json["principal"]["grants"][at] = json!({ "right": grant.right, "stream": stream });
                    }
                }
                json
            };
            output.list(&cluster.tokens().await?, json, "ID\tCLIENT\tRIGHTS\tCREATED\tSTATE", |token| {
                row(token, env.wall_clock())
            })
        }
        Action::Revoke { id } => {
            require_confirmed(&format!("token {id} is revoked"), &cluster.revoke_token(*id).await?)?;
            output.confirm(&json!({ "revoked": id.to_string() }), format!("revoked {id}"))
        }
        Action::Resume { id: Some(id), .. } => {
            cluster.resume_token(*id).await?;
            output.confirm(&json!({ "resumed": id.to_string() }), format!("resumed {id}"))
        }
        Action::Resume { id: None, .. } => {
            cluster.resume_all_tokens().await?;
            output.confirm(&json!({ "resumed": "*" }), "resumed every token that is not revoked")
        }
        Action::RevokeAll { .. } => unreachable!("it needs no client"),
    })
}

fn revoke_all(args: &ClientArgs, registry: &RegistryArgs) -> Result<()> {
    args.run_as_node(async |env, output| {
        let registry = registry.connect(env);
        let count = Tokens::revoke_all(&registry).await?;
        record_command(env, &registry, "token revoke-all").await;
        let text = format!("revoked {count} tokens. No host that starts from now on honours them.");
        output.confirm(&json!({ "revoked": count }), text)
    })
}

fn row(
    TokenDescription { id, principal, created, expires, revoked, suspended }: &TokenDescription,
    now: Timestamp,
) -> String {
    let rights = principal.grants.iter().map(|grant| match grant.stream() {
        Some(stream) => format!("{} {stream}", grant.right),
        None => format!("{} {}*", grant.right, grant.prefix),
    });
    let state = match (revoked, *expires) {
        (true, _) => "revoked".into(),
        (false, end) if *suspended && end.is_none_or(|end| now < end) => "suspended".into(),
        (false, None) => "good".into(),
        (false, Some(end)) => format!("{} {}", if now < end { "good until" } else { "expired" }, time(end)),
    };
    format!("{id}\t{}\t{}\t{}\t{state}", principal.client, joined(rights, ", "), time(*created))
}

#[derive(Clone)]
enum Streams {
    One(StreamName),
    StartingWith(String),
}

impl Streams {
    fn grant(&self, right: Right) -> Grant {
        match self {
            Self::One(stream) => Grant::to_stream(right, stream),
            Self::StartingWith(prefix) => Grant { right, prefix: prefix.clone() },
        }
    }
}

fn streams(text: &str) -> Result<Streams> {
    let Some(prefix) = text.strip_suffix('*') else { return Ok(Streams::One(text.parse()?)) };
    if !prefix.is_empty() {
        prefix.parse::<StreamName>()?;
    }
    Ok(Streams::StartingWith(prefix.into()))
}

fn lifetime(text: &str) -> Result<Duration> {
    const LONGEST: Duration = Duration::from_secs(100 * 366 * 24 * 3600);
    let lifetime = crate::units::duration(text).map_err(anyhow::Error::msg)?;
    ensure!(
        !lifetime.is_zero() && lifetime <= LONGEST,
        "give more than 0s and at most 100y, or leave the flag out"
    );
    Ok(lifetime)
}

fn id(text: &str) -> Result<TokenId> {
    Ok(TokenId(u64::from_str_radix(text, 16).context("`anabranch token list` shows the ids")?))
}
