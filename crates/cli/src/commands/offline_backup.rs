//! `anabranch backup offline`.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anabranch_backup::{Coverage, OfflineBackup, Progress, Saved, Scratch};
use anabranch_platform::{Disk, Env, RealDisk};
use anabranch_storage::Location;
use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::{Value, json};

use crate::connection::ClientArgs;
use crate::output::{note, time};

#[derive(Args)]
pub struct Settings {
    /// Each stopped log server's --data-dir, or a copy that was made after they had all stopped
    #[arg(required = true, value_name = "FOLDER")]
    folders: Vec<PathBuf>,

    /// How many log servers the cluster had, with any that are down or lost. Only folders of 0.3.0 or earlier need it
    #[arg(long, value_name = "COUNT")]
    log_servers: Option<usize>,

    /// The old hosts' --long-term
    #[arg(long, value_name = "LOCATION")]
    long_term: Location,

    /// The cluster's folder there, such as cluster-0123456789abcdef. Only a promoted cluster that shares its storage needs it
    #[arg(long, value_name = "NAME")]
    storage_folder: Option<String>,

    /// Whether the cluster was secure. Its tokens and quotas have gone with the registry
    #[arg(long, value_parser = ["on", "off"])]
    security: String,

    /// An empty location for the backup: a folder, or s3://bucket/prefix
    #[arg(long, value_name = "LOCATION")]
    to: Location,

    /// A new folder, with as much room as the log servers' folders take together. Delete it afterwards
    #[arg(long, value_name = "FOLDER")]
    scratch: PathBuf,

    /// Name whatever is missing or damaged, and save the rest. The backup may then lack acknowledged events
    // It saves what is left after a loss beyond the promises. It is off because such a backup looks like a whole one.
    // Use it once all that it names is known to be gone (journal/looking-for-damage.md).
    #[arg(long)]
    accept_loss: bool,
}

impl Settings {
    pub async fn back_up(&self, env: &Env, client: &ClientArgs, progress: &Progress) -> Result<Saved> {
        let storage = if let Location::Directory(folder) = &self.long_term { Some(folder) } else { None };
        for folder in self.folders.iter().chain(storage) {
            ensure!(folder.is_dir(), "there is no folder {}", folder.display());
        }
        let folders =
            self.folders.iter().map(|it| Ok((it.display().to_string(), lock(it, RealDisk::lock_to_read)?)));
        let backup = OfflineBackup {
            folders: folders.collect::<Result<_>>()?,
            log_servers: self.log_servers,
            accepts_loss: self.accept_loss,
            storage: self.long_term.connect(&env.with_tls(client.node_certs()?))?,
            storage_folder: self.storage_folder.clone(),
            was_secure: self.security == "on",
            scratch: self.scratch(env)?,
            target: super::backup::open(env, &self.to, client, Some(client.patience()))?,
            patience: client.patience(),
            progress: progress.clone(),
        };
        let saved = backup.run().await?;
        saved.gaps.iter().for_each(|gap| note(format_args!("gap: {gap}")));
        Ok(saved)
    }

    fn scratch(&self, env: &Env) -> Result<Scratch> {
        let path = &self.scratch;
        fs::create_dir(path)
            .with_context(|| format!("cannot make {}; --scratch must be new", path.display()))?;
        let disk = |name| lock(&path.join(name), RealDisk::lock);
        Ok(Scratch {
            disks: [disk("log-0")?, disk("log-1")?],
            more_disks: [disk("log-2")?, disk("log-3")?],
            storage: Location::Directory(path.join("objects")).connect(env)?,
        })
    }
}

/// Says how far the backup is known to be whole, and adds that to `json`.
pub fn describe(Coverage { whole_until, folders, rests_on_count }: &Coverage, json: &mut Value) -> String {
    json["whole_until"] = json!(whole_until);
    json["folders_last_written"] = json!(folders);
    json["rests_on_count"] = json!(rests_on_count);
    let mut text = match whole_until {
        Some(until) => format!("It has all that was acknowledged before {}.", time(*until)),
        None => "The folders do not show up to which time it is whole.".into(),
    };
    if *rests_on_count {
        text += " They do not name the log servers, so it may lack events if --log-servers was too low.";
    }
    text += " It may lack later events if a folder is an old copy. Each was last written at this time:";
    for (server, written) in folders {
        text += &format!("\n  {server}: {}", written.map_or("unknown".into(), |it| time(it).to_string()));
    }
    text
}

fn lock(folder: &Path, how: fn(&Path) -> std::io::Result<RealDisk>) -> Result<Arc<dyn Disk>> {
    Ok(Arc::new(how(folder).with_context(|| format!("cannot use {}", folder.display()))?))
}
