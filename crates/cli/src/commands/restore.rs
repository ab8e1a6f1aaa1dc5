//! `anabranch restore`.

use anabranch_backup::{Assurances, ISSUED_TOKEN_LIFETIME, Progress, Restore, Restored};
use anabranch_model::{Error, Token};
use anabranch_platform::Env;
use anabranch_storage::Location;
use anyhow::{Result, ensure};
use clap::Args;
use serde_json::json;

use super::backup::{open, open_existing};
use crate::connection::ClientArgs;
use crate::logs::CopiesArg;
use crate::node::RegistryArgs;
use crate::output::Output;
use crate::progress::{run_on_cores, showing};

#[derive(Args)]
#[command(
    after_help = "Start all the new cluster's nodes first, on empty folders and an empty registry, and do not run `anabranch \
                  init`. If this is interrupted, run it again."
)]
pub struct Settings {
    /// Where the backups are: a folder, or s3://bucket/prefix
    location: Location,

    /// Which backup. By default the newest
    #[arg(long, conflicts_with = "in_place")]
    number: Option<u64>,

    /// The new hosts' --long-term. The backup is copied there, and stays as it is
    #[arg(long, value_name = "LOCATION")]
    long_term: Option<Location>,

    /// Promote a standby: copy nothing, since the new hosts have the backups' location as their --long-term. That location
    /// then holds no backups any more
    // It reads only what is newer than the oldest backup. It is off because it uses the backups up. Use it when the site is
    // lost and time matters most (journal/backups.md).
    #[arg(long)]
    in_place: bool,

    /// Promote without checking the backup's objects. If one is damaged, its events are lost, and so are the older backups
    // It takes seconds, however much is there. It is off because it can destroy the last whole backup. Use it just after
    // `backup verify`, or if no backup is whole (journal/bugs/503-promotion-of-a-damaged-backup.md).
    #[arg(long, requires = "in_place", conflicts_with = "number")]
    unverified: bool,

    #[command(flatten)]
    assurances: AssuranceArgs,

    #[command(flatten)]
    copies: CopiesArg,

    #[command(flatten)]
    registry: RegistryArgs,

    #[command(flatten)]
    client: ClientArgs,
}

/// For a restore, or beforehand for the backups that it will take.
#[derive(Args, Clone, Copy)]
pub(super) struct AssuranceArgs {
    /// No writer's name is forgotten and then used again. A restore then locks none, so each opens without its generation
    // It lets writers that keep no generation go on after a restore. It is off because a reused name's replay would be
    // skipped. Use it if no program forgets a writer, or reuses a deleted stream's name (journal/locked-after-a-restore.md).
    #[arg(long)]
    names_never_reused: bool,

    /// A restore suspends no token. One that was revoked after the last backup then works again
    // It lets clients in as soon as the cluster serves. It is off because it can undo a revocation. Use it for a standby,
    // which has each revocation within seconds (journal/locked-after-a-restore.md).
    #[arg(long)]
    keep_tokens: bool,
}

impl AssuranceArgs {
    pub(super) fn get(self) -> Assurances {
        Assurances { names_never_reused: self.names_never_reused, keep_tokens: self.keep_tokens }
    }

    pub(super) fn flags(self) -> impl Iterator<Item = &'static str> {
        let flags = [(self.names_never_reused, "--names-never-reused"), (self.keep_tokens, "--keep-tokens")];
        flags.into_iter().filter_map(|(is_given, flag)| is_given.then_some(flag))
    }
}

pub fn run(settings: &Settings) -> Result<()> {
    let Settings { location, client, .. } = settings;
    ensure!(
        settings.in_place || settings.long_term.is_some(),
        "give the new hosts' --long-term, or else --in-place"
    );
    run_on_cores(async |env| {
        let (certs, progress) = (client.node_certs()?, Progress::default());
        let storage = settings.long_term.as_ref().filter(|_| !settings.in_place);
        let restore = Restore {
            target: open_existing(&env, location, client)?,
            backup: settings.number,
            storage: storage.map(|it| open(&env, it, client, Some(client.patience()))).transpose()?,
            is_unverified: settings.unverified,
            assurances: settings.assurances.get(),
            registry: settings.registry.connect(&env.with_tls(certs.clone())),
            copies: settings.copies.copies,
            client: anabranch_client::Settings {
                credentials: certs.map(|it| it.credentials()),
                ..Default::default()
            },
            progress: progress.clone(),
        };
        let restored = tokio::select! {
            biased;
            restored = showing(&env, &progress, restore.run()) => restored?,
            error = give_up_waiting(&env, &progress, client) => return Err(error.into()),
        };
        confirm(restored, restore.assurances, Output { json: client.json })
    })
}

/// Ends once the restore has waited for the same thing for as long as --wait allows. Copying may take any time.
async fn give_up_waiting(env: &Env, progress: &Progress, client: &ClientArgs) -> Error {
    let (mut step, mut since) = (progress.step(), env.now());
    loop {
        env.sleep(client.patience() / 20).await;
        match progress.step() {
            next if next != step => (step, since) = (next, env.now()),
            _ if step.is_waiting && env.now() >= since + client.patience() => {
                return Error::Interrupted(format!("gave up {}. It is safe to run this again", step.doing));
            }
            _ => {}
        }
    }
}

fn confirm(
    Restored { cluster, from, cut, shortfall, existed, token }: Restored,
    assured: Assurances,
    output: Output,
) -> Result<()> {
    let ((number, at), source, cut) = (from.backup, from.source, Token(cut));
    let mut source_cut = cut.clone();
    source_cut.0.positions.iter_mut().for_each(|it| it.cluster = Some(source));
    let locks_names = from.locks_names && !assured.names_never_reused;
    let (suspends_tokens, token) =
        (from.suspends_tokens && !assured.keep_tokens, token.map(|it| it.reveal()));
    let json = json!({
        "state": if existed { "exists" } else { "restored" }, "cluster": cluster.to_string(),
        "source": source.to_string(), "backup": number, "time": at, "cut": cut.to_string(),
        "source_cut": source_cut.to_string(), "gaps": shortfall.gaps, "whole_until": shortfall.whole_until(at),
        "names_locked": locks_names, "tokens_suspended": suspends_tokens, "token": token,
    });
    let verb = if existed { "had already been restored" } else { "has been restored" };
    let mut locks = String::new();
    if locks_names {
        locks += "Its writers' names came back locked, and open only with their generations. If none was reused after the \
                  backup, run `anabranch writer unlock --all`.\n";
    }
    if suspends_tokens {
        locks += "Its tokens came back suspended. Repeat any revocation that came after the backup, and then run \
                  `anabranch token resume --all`.\n";
    }
    if let Some(token) = token {
        let hours = ISSUED_TOKEN_LIFETIME.as_secs() / 3600;
        locks +=
            &format!("This administrator's token lasts {hours} hours, and is not shown again: {token}\n");
    }
    let text = format!(
        "Cluster {cluster} {verb} from backup {number} of cluster {source}, and is serving.\n{locks}\
         {}The backup ends at this cut:\n{cut}",
        super::backup::describe_extent(&shortfall, at)
    );
    output.confirm(&json, text)
}
