//! `anabranch node`.

use std::collections::BTreeSet;

use std::time::Duration;

use anabranch_client::Error;
use anabranch_client::NodeRole;
use anabranch_model::NodeName;
use anabranch_registry::records::{DeletionClaim, StorageClaim};
use anabranch_registry::{Location, Security};
use anyhow::Result;
use clap::{Args, Subcommand, ValueEnum};
use serde_json::json;

use crate::connection::{ClientArgs, record_command};
use crate::exit::require_confirmed;
use crate::node::RegistryArgs;
use crate::output::{joined, note};

const PENDING_SHOWN: usize = 3;

#[derive(Args)]
pub struct Settings {
    #[command(subcommand)]
    command: Command,

    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Subcommand)]
enum Command {
    /// Moves a node's work elsewhere, and waits until it is safe to stop. It stays drained through restarts
    Drain(Target),
    /// Lets a drained node have work again
    Undrain {
        #[command(flatten)]
        target: Target,

        /// Writes to the registry, and needs no controller. It is for a log server without which the logs have no quorum
        #[arg(long, requires = "registry")]
        direct: bool,

        /// The registry that --direct writes to, as the nodes are given it
        #[arg(long, value_name = "LOCATION")]
        registry: Option<Location>,
    },
    /// Drains a node, running or dead, and takes it out of the cluster
    Remove(Target),
    /// Says that a log server's data is gone for good, so that nothing waits for it. Events that only it had are lost
    ///
    /// It needs the registry, and no host or controller. Read "A recovery that waits" in the runbook first.
    DeclareLost {
        /// The log server's name
        server: NodeName,

        #[command(flatten)]
        registry: RegistryArgs,
    },
    /// Says that no other cluster will use this one's long-term storage, so that older objects may be deleted again
    ///
    /// Use it after a power cut, a restore or a move to other machines, once the log servers are running. Claiming a copy
    /// gives its original up, so never put this in a script. Read "Held objects" in the runbook first.
    ClaimStorage(ClaimArgs),
    /// Lets a stopped cluster's nodes start with --certs where they had none, or the other way round
    ///
    /// Named writers then start afresh, so whatever they replay is stored again. Let them finish first.
    SetSecurity {
        #[arg(value_parser = ["on", "off"])]
        setting: String,

        #[command(flatten)]
        registry: RegistryArgs,
    },
    /// Replaces the key that hosts vouch for transactions' writes with, ends every ticket for datagrams, and aborts every undecided transaction
    ///
    /// It exits with 4, and names them, if some hosts have not confirmed that the old keys are retired.
    RotateKey,
    /// Waits until every node that is not drained does its share, and every log has all its copies
    Wait {
        /// Also wait until this many controllers lead, or answer that they could take over
        #[arg(long, default_value = "1", value_name = "COUNT")]
        controllers: u32,
    },
}

#[derive(Args)]
struct ClaimArgs {
    /// Whether to put no objects either, until this command is used again, whenever every log server has restarted while no host ran
    // It keeps even a copy of whole disks from adding objects. It is off because tiering then waits for an operator
    // after every power cut. Turn it on before taking snapshots that may be started as a copy
    // (journal/bugs/74-copy-of-a-running-cluster.md).
    #[arg(long, value_name = "true|false")]
    strict: Option<bool>,

    /// Releases held objects without asking, through the storage, whether another cluster is running there
    // It frees space without a put. It is off because the question is what keeps a copy that was claimed by mistake
    // from deleting the original's objects. Use it when the storage is too full for any put
    // (journal/bugs/114-no-deletions-from-full-storage.md).
    #[arg(long)]
    skip_challenge: bool,

    /// Goes on although another cluster has put objects there. They are kept, and never read
    // It lets tiering and deletions go on. It is off because such objects may mean that this cluster is the copy. Use
    // it on the original, once the other has stopped for good (journal/object-identity.md).
    #[arg(long)]
    accept_foreign: bool,

    #[command(flatten)]
    registry: RegistryArgs,
}

#[derive(Args)]
struct Target {
    role: Role,
    /// As `anabranch status` shows it
    node: String,
}

#[derive(Clone, Copy, ValueEnum)]
enum Role {
    Host,
    LogServer,
}

impl Target {
    fn role(&self) -> NodeRole {
        match self.role {
            Role::Host => NodeRole::Host,
            Role::LogServer => NodeRole::LogServer,
        }
    }
}

pub fn run(settings: &Settings) -> Result<()> {
    if let Command::DeclareLost { server, registry } = &settings.command {
        return declare_lost(&settings.client, server, registry);
    }
    if let Command::Undrain { target, direct: true, registry: Some(registry) } = &settings.command {
        return undrain_directly(&settings.client, target, registry);
    }
    if let Command::SetSecurity { setting, registry } = &settings.command {
        return set_security(&settings.client, setting, registry);
    }
    if let Command::ClaimStorage(claim) = &settings.command {
        return claim_storage(&settings.client, claim);
    }
    settings.client.run(async |env, client, output| {
        let (state, text) = match &settings.command {
            Command::Drain(target) => {
                client.drain_node(target.role(), &target.node, show_progress).await?;
                ("drained", format!("{} is drained, and can be stopped.", target.node))
            }
            Command::SetSecurity { .. } => unreachable!("it needs no client"),
            Command::Undrain { target, .. } => {
                client.undrain_node(target.role(), &target.node).await?;
                ("undrained", format!("{} may have work again.", target.node))
            }
            Command::Remove(target) => {
                client.remove_node(target.role(), &target.node, show_progress).await?;
                ("removed", format!("{} is removed. Stop it for good: a start makes it join.", target.node))
            }
            Command::DeclareLost { .. } | Command::ClaimStorage(_) => unreachable!("it needs no client"),
            Command::RotateKey => {
                require_confirmed("the keys are replaced", &client.rotate_key().await?)?;
                ("rotated", "The key is replaced. Transactions that were open have been aborted.".into())
            }
            Command::Wait { controllers } => {
                let whole = client.wait_until_whole(*controllers, show_progress);
                let whole = env.timeout(settings.client.wait.unwrap_or(Duration::MAX), whole).await;
                whole.ok_or_else(|| Error::Unavailable("the cluster is not whole yet".into()))??;
                ("whole", "The cluster is whole.".into())
            }
        };
        match settings.command {
            Command::Wait { .. } => output.show(&json!({ "state": state }), text),
            _ => output.confirm(&json!({ "state": state }), text),
        }
    })
}

fn undrain_directly(args: &ClientArgs, target: &Target, registry: &Location) -> Result<()> {
    if target.role() != NodeRole::LogServer {
        return Err(Error::Invalid("only a log server can be undrained with --direct".into()).into());
    }
    let server: NodeName = target.node.parse()?;
    args.run_as_node(async |env, output| {
        let registry = registry.connect(env);
        anabranch_ledger::undrain(&registry, &server).await?;
        record_command(env, &registry, &format!("node undrain log-server {server}")).await;
        output.confirm(&json!({ "state": "undrained" }), format!("{server} may have work again."))
    })
}

fn declare_lost(args: &ClientArgs, server: &NodeName, registry: &RegistryArgs) -> Result<()> {
    args.run_as_node(async |env, output| {
        let registry = registry.connect(env);
        let logs = anabranch_ledger::declare_lost(env, &registry, server).await?;
        record_command(env, &registry, &format!("node declare-lost {server}")).await;
        let logs = Vec::from_iter(logs.iter().map(ToString::to_string));
        let named = if logs.is_empty() { "none".into() } else { joined(&logs, ", ") };
        let text = format!("{server} is declared lost, and may start on an empty folder. Logs that go on without it: {named}.");
        output.confirm(&json!({ "state": "lost", "logs": logs }), text)
    })
}

fn set_security(args: &ClientArgs, setting: &str, registry: &RegistryArgs) -> Result<()> {
    args.run_as_node(async |env, output| {
        let registry = registry.connect(env);
        anyhow::ensure!(
            registry.find_cluster().await?.is_some(),
            "the registry holds no cluster; check --registry"
        );
        Security::set(&registry, setting == "on").await?;
        record_command(env, &registry, &format!("node set-security {setting}")).await;
        output.confirm(
            &json!({ "security": setting }),
            format!("Nodes now start only with security {setting}."),
        )
    })
}

fn claim_storage(args: &ClientArgs, options: &ClaimArgs) -> Result<()> {
    args.run_as_node(async |env, output| {
        let registry = options.registry.connect(env);
        registry.cluster().await?;
        if options.accept_foreign {
            StorageClaim::accept_foreign(env, &registry).await?;
        }
        let claim = StorageClaim::make_with(&registry, options.strict).await?;
        DeletionClaim::make(&registry, options.skip_challenge).await?;
        let ClaimArgs { strict, skip_challenge, accept_foreign, .. } = options;
        let flags = format!("strict: {strict:?}, skip_challenge: {skip_challenge}, accept_foreign: {accept_foreign}");
        record_command(env, &registry, &format!("node claim-storage ({flags})")).await;
        let machines = Vec::from_iter(BTreeSet::from_iter(claim.homes.into_iter().map(|it| it.machine)));
        let text = format!(
            "The storage is claimed for the cluster with log servers on {}. Held objects go within a minute, unless another cluster objects.",
            joined(&machines, ", ")
        );
        output.confirm(&json!({ "state": "claimed", "machines": machines, "strict": claim.is_strict }), text)
    })
}

fn show_progress(pending: &[String]) {
    let (shown, rest) = pending.split_at(pending.len().min(PENDING_SHOWN));
    let more = if rest.is_empty() { String::new() } else { format!("; and {} more", rest.len()) };
    note(format_args!("waiting for {}{more}", shown.join("; ")));
}
