//! `anabranch-bench run`.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use anabranch_processes::Process;
use anabranch_tls::{CA_FILE, CA_VARIABLE, TOKEN_VARIABLE};
use anyhow::{Context, Result, bail, ensure};
use clap::Args;

#[cfg(not(feature = "kafka"))]
use super::args::NO_KAFKA;
use super::args::{SiteArgs, StoreArgs, WorkloadArgs};
use super::lead::lead;
use super::output::{judge, keep_logs};
use super::raise_file_limit;
use crate::history::{History, Part, Store};
#[cfg(feature = "kafka")]
use crate::kafka;
use crate::load::{self, Share};
use crate::scratch;
use crate::servers::{self, Site};
use crate::store::{Address, Entrance};
use crate::threads::{Job, block_on};
use crate::workload::Workload;

#[derive(Args)]
pub struct Run {
    #[command(flatten)]
    workload: WorkloadArgs,

    /// Where to write the report, in place of stdout
    #[arg(long, value_name = "FILE.json")]
    report: Option<PathBuf>,

    /// Where to keep the history, and the servers' logs
    #[arg(long, value_name = "DIR")]
    history: Option<PathBuf>,

    /// Where to write the hosts' addresses once they run, for a program that works beside the load
    #[arg(long, value_name = "FILE")]
    hosts_file: Option<PathBuf>,

    /// Secures the cluster: TLS on every connection, and a token that each call is checked against
    // It counts what security costs. It is off as it is in the servers. Turn it on for any figure that is to stand for
    // a real deployment (journal/tls.md).
    #[arg(long)]
    tls: bool,

    #[command(flatten)]
    site: SiteArgs,

    #[command(flatten)]
    store: StoreArgs,
}

impl Run {
    pub fn run(self) -> Result<bool> {
        let workload = self.workload.read()?;
        ensure!(
            workload.client_machines == 0,
            "client_machines > 0 needs `servers`, `load` and `merge`; see --help"
        );
        ensure!(
            !self.tls || self.store.store == Store::Anabranch,
            "--tls is only for Anabranch's own clients"
        );
        let history = match self.store.store {
            Store::Anabranch => self.on_anabranch(&workload)?,
            #[cfg(feature = "kafka")]
            _ => self.on_kafka(&workload)?,
            #[cfg(not(feature = "kafka"))]
            _ => bail!(NO_KAFKA),
        };
        scratch::sweep();
        if let Some(folder) = &self.history {
            history
                .save(&workload, folder)
                .with_context(|| format!("cannot write to {}", folder.display()))?;
        }
        judge(&workload, &history, self.report.as_deref())
    }

    #[cfg(feature = "kafka")]
    fn on_kafka(&self, workload: &Arc<Workload>) -> Result<History> {
        raise_file_limit()?;
        let (StoreArgs { store, kafka_set }, folder) = (&self.store, self.site.folder()?);
        let history =
            kafka::run(workload, kafka::Settings::new(*store, self.site.registry, kafka_set)?, &folder);
        if let Some(destination) = self.history.as_ref().filter(|_| folder.join("logs").exists()) {
            keep_logs(&folder, destination)?;
        }
        let mut history = history?;
        history.notes.store = *store;
        Ok(history)
    }

    fn on_anabranch(&self, workload: &Arc<Workload>) -> Result<History> {
        let open_files = raise_file_limit()?;
        load::require_room_at_hosts(workload, open_files)?;
        // One process may not have enough sockets for all the clients.
        let parts = load::sockets_when_slow(workload).div_ceil(open_files * 4 / 5) as u32;
        let folder = self.site.folder()?;
        let site = Site::whole(workload, &folder, self.site.registry, self.tls)?;
        let (entrance, variables) = admit_load(&site)?;
        if let Some(file) = &self.hosts_file {
            std::fs::write(file, servers::list(&entrance.hosts))?;
        }

        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        let address: Address = listener.local_addr()?.to_string().parse()?;
        let helpers =
            (1..parts).map(|index| self.helper(Share { index, parts }, &entrance.hosts, &address, &folder));
        let helpers = helpers.map(|command| {
            let mut command = command?;
            command.envs(variables.clone());
            Process::start(command)
        });
        let helpers = helpers.collect::<Result<Vec<_>>>()?;
        let (for_servers, at) = (workload.clone(), address.clone());
        let servers = Job::start("servers", async move || {
            servers::run(&for_servers, Part::Servers(0), site, &at).await
        });
        let outcome = lead(
            workload,
            Share { index: 0, parts },
            entrance,
            &address,
            listener,
            1,
            SystemTime::UNIX_EPOCH,
        );
        let notes = servers.finish();
        if let Some(history) = &self.history {
            keep_logs(&folder, history)?;
        }
        let (mut history, notes) = match (outcome, notes) {
            (Err(first), Err(second)) => bail!("{first:#}; {second:#}"),
            (history, notes) => (history?, notes?),
        };
        history.notes.absorb(notes);
        for (mut helper, index) in helpers.into_iter().zip(1..) {
            ensure!(helper.wait()?.success(), "a part of the load failed");
            history.absorb(History::load_part(&folder.join(Part::Load(index).to_string()))?.1);
        }
        Ok(history)
    }

    fn helper(
        &self,
        share: Share,
        hosts: &[Address],
        director: &Address,
        folder: &Path,
    ) -> Result<std::process::Command> {
        let WorkloadArgs { workload, load_factor, seed } = &self.workload;
        let mut command = std::process::Command::new(std::env::current_exe()?);
        command
            .arg("load")
            .arg(workload)
            .arg("--history")
            .arg(folder)
            .args(seed.map(|seed| format!("--seed={seed}")));
        command.args([format!("--load-factor={load_factor}"), format!("--director={director}")]);
        command.args([format!("--index={}", share.index), format!("--parts={}", share.parts)]);
        command.arg(format!("--hosts={}", servers::list(hosts)));
        Ok(command)
    }
}

/// Gives the load a token, if the site needs one, and the variables that pass it to another process.
fn admit_load(site: &Site) -> Result<(Entrance, Vec<(&'static str, OsString)>)> {
    let entrance = site.entrance();
    let Some(certs) = &site.certs else { return Ok((entrance, Vec::new())) };
    let token = block_on(certs.create_token(&entrance.hosts))?;
    let variables =
        vec![(CA_VARIABLE, certs.folder.join(CA_FILE).into()), (TOKEN_VARIABLE, token.reveal().into())];
    Ok((Entrance { credentials: Some(certs.node.credentials_for(token)), ..entrance }, variables))
}
