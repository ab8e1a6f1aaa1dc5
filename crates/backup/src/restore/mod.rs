//! Creates a cluster from a backup, in place of `anabranch init`.
//!
//! All that the cluster begins with is stored before the one write that creates it. So a restore that is interrupted leaves
//! either no cluster, or one that finishes starting by itself. Run again, it goes on where it stopped.

mod objects;
mod seeds;

use std::collections::BTreeSet;

use anabranch_client::Client;
use anabranch_host::backup::{cluster_folder, seal_file};
use anabranch_ledger::{Init, Initialised};
use anabranch_model::{ClusterId, ContainerId, Cut, Error, Result};
use anabranch_platform::Backoff;
use anabranch_registry::records::HostRecord;
use anabranch_registry::{Registry, Restoration, RestoreNonce, Tokens};
use anabranch_wire::calls::backup::AccessRecords;
use anabranch_wire::calls::orders::Phase;
use futures::{StreamExt, TryStreamExt, stream};
pub(crate) use seeds::Seeds;

use crate::contents::{ATTACHMENTS, Contents, FOLDER, promotion_file};
use crate::index::Backup;
use crate::progress::Progress;
use crate::target::Target;
use crate::tuning::{CONCURRENT_FILES, LISTING_BUDGET, STATUS_TIMEOUT};
use crate::verify::{find_missing, missing_from, require_none_missing};

pub struct Restore {
    pub target: Target,
    /// By default the newest.
    pub backup: Option<u64>,
    /// The new cluster's long-term storage. With `None` it is a *promotion*: the cluster takes the target itself.
    pub storage: Option<Target>,
    /// Differs with `storage` and `backup`, so that a restore whose flags have been corrected begins afresh, under another id.
    pub choice: u64,
    pub registry: Registry,
    /// As for `anabranch init`.
    pub copies: usize,
    /// For the client that waits until the cluster serves.
    pub client: anabranch_client::Settings,
    pub progress: Progress,
}

#[derive(Clone, Debug)]
pub struct Restored {
    pub cluster: ClusterId,
    pub from: Restoration,
    /// Where the backup ends, in the new cluster's terms.
    pub cut: Cut,
    /// The cluster had been created before this restore began.
    pub existed: bool,
}

impl Restore {
    /// Returns once every container serves. It waits for the nodes for as long as it takes.
    pub async fn run(&self) -> Result<Restored> {
        if self.storage.is_none() && self.backup.is_some() {
            return Err(Error::Invalid("only the newest backup can be restored in place".into()));
        }
        self.progress.wait_for("the registry");
        let existing = self.registry.find_cluster().await?;
        let (cluster, from) = match existing {
            Some(cluster) => {
                (cluster, Restoration::of(&self.registry, cluster).await?.ok_or_else(|| is_taken(cluster))?)
            }
            None => self.create().await?,
        };
        let client = self.await_containers(cluster, from.containers).await?;
        self.progress.begin("tidying up", 0);
        let (cut, ()) = futures::try_join!(cut_of(&client), self.tidy(cluster))?;
        Ok(Restored { cluster, from, cut, existed: existing.is_some() })
    }

    async fn create(&self) -> Result<(ClusterId, Restoration)> {
        let (cluster, from) = loop {
            match self.prepare().await {
                Err(Error::Superseded) => {
                    tracing::info!("that backup has been pruned meanwhile; what was copied stays")
                }
                prepared => break prepared?,
            }
        };
        let init = Init { id: cluster, copies: self.copies, shares_storage: true };
        let waiting = |what| self.progress.wait_for(what);
        self.progress.begin("creating the cluster", 0);
        match init.run_with_seeds(&self.target.env, &self.registry, Some(from.nonce), waiting).await? {
            Initialised::Already(other) if other != cluster => Err(is_taken(other)),
            _ => Ok((cluster, from)),
        }
    }

    async fn prepare(&self) -> Result<(ClusterId, Restoration)> {
        self.progress.begin("checking the backup", 0);
        let contents = self.target.contents().await?;
        let nonce = RestoreNonce::find(&self.registry).await?.filter(|_| self.storage.is_none());
        contents.require_no_promoter_but(nonce.map(|it| it.0))?;
        let backup = Backup::find(&self.target, &contents, self.backup).await?;
        match &self.storage {
            Some(storage) => self.prepare_copy(storage, &contents, backup).await,
            None => self.prepare_in_place(&contents, backup).await,
        }
    }

    async fn prepare_copy(
        &self,
        storage: &Target,
        contents: &Contents,
        backup: Backup,
    ) -> Result<(ClusterId, Restoration)> {
        let seeds = self.build_seeds(contents, &backup).await?;
        let listing = self.target.list(&backup.folder()).await?;
        require_none_missing(&self.target, &backup, &missing_from(&listing, &backup)).await?;

        let RestoreNonce(nonce) = RestoreNonce::find_or_draw(&self.registry).await?;
        let cluster = ClusterId((backup.index.heir.0 ^ nonce ^ self.choice).max(1));
        let from = match Restoration::of(&self.registry, cluster).await? {
            // A try with other flags may have come between.
            Some(prepared) => self.import(seeds.access).await.map(|()| prepared)?,
            None => {
                objects::copy((&self.target, &backup, &listing), (storage, cluster), &self.progress).await?;
                self.plant(storage, cluster, &backup, seeds).await?
            }
        };
        Ok((cluster, from))
    }

    /// Claims the target, and only then chooses the backup. So no run or prune can go on to delete what it needs.
    async fn prepare_in_place(
        &self,
        contents: &Contents,
        backup: Backup,
    ) -> Result<(ClusterId, Restoration)> {
        let (target, cluster) = (&self.target, backup.index.heir);
        if let Some(prepared) = Restoration::of(&self.registry, cluster).await? {
            // A try from another location may have come between.
            self.import(backup.read_access(target).await?).await?;
            return Ok((cluster, prepared));
        }
        let missing = find_missing(target, &backup, Some(LISTING_BUDGET));
        let (missing, _) = futures::try_join!(missing, self.build_seeds(contents, &backup))?;
        match missing {
            Some(missing) => require_none_missing(target, &backup, &missing).await?,
            None => tracing::warn!(
                "there are too many objects to list now; the cluster will report any that are missing"
            ),
        }

        let RestoreNonce(nonce) = RestoreNonce::find_or_draw(&self.registry).await?;
        target.write_file(&promotion_file(nonce), Vec::new()).await?;
        let contents = target.contents().await?;
        if let Err(error) = contents.require_no_promoter_but(Some(nonce)) {
            target.delete(&[promotion_file(nonce)]).await?;
            return Err(error);
        }
        let backup = Backup::find(target, &contents, None).await?;
        let seeds = self.build_seeds(&contents, &backup).await?;
        Ok((backup.index.heir, self.plant(target, backup.index.heir, &backup, seeds).await?))
    }

    async fn build_seeds(&self, contents: &Contents, backup: &Backup) -> Result<Seeds> {
        match (backup.at_cut()?.access.is_some(), self.target.env.is_secure()) {
            (true, false) => Err(Error::Invalid(
                "that backup is of a secure cluster; start the new nodes with --certs, and give this command --certs too"
                    .into(),
            )),
            (false, true) => Err(Error::Invalid(
                "that backup is of a cluster that was not secure; start the new nodes, and run this, without --certs".into(),
            )),
            _ => Seeds::build(&self.target, contents, backup).await,
        }
    }

    async fn plant(
        &self,
        storage: &Target,
        cluster: ClusterId,
        backup: &Backup,
        seeds: Seeds,
    ) -> Result<Restoration> {
        self.progress.begin("storing the cluster's first state", 0);
        let (nonce, containers, mut puts) = (self.target.env.secret(), seeds.containers(), Vec::new());
        for (log, seed) in seeds.logs {
            let name = Restoration::seed_name(log, nonce);
            puts.push(async move {
                storage.put(&(cluster_folder(cluster) + &name), seal_file(&name, seed)).await
            });
        }
        stream::iter(puts).buffer_unordered(CONCURRENT_FILES).try_collect::<()>().await?;
        self.import(seeds.access).await?;
        let (source, backup) = (backup.index.source, (backup.name.number, backup.name.time));
        Restoration { source, backup, containers, nonce }.record(&self.registry, cluster).await
    }

    async fn import(&self, access: Option<AccessRecords>) -> Result<()> {
        let Some(records) = access else { return Ok(()) };
        Tokens::import_with_quotas(&self.registry, records).await
    }

    async fn await_containers(&self, cluster: ClusterId, containers: u32) -> Result<Client> {
        let (env, mut backoff) = (&self.target.env, Backoff::default());
        let call_deadline = Some(STATUS_TIMEOUT);
        let settings =
            anabranch_client::Settings { cluster: Some(cluster), call_deadline, ..self.client.clone() };
        self.progress.wait_for("a controller and the hosts");
        loop {
            backoff.wait(env).await;
            let hosts = self.registry.list_patiently::<HostRecord>().await?.entries;
            let addresses = Vec::from_iter(hosts.into_iter().map(|(_, it)| it.value.address));
            let status =
                async { Client::connect_with(env, &addresses, settings.clone()).await?.status().await };
            let status = match status.await {
                Err(error) if addresses.is_empty() || !error.is_refusal() => continue,
                status => status?,
            };
            let reports = status.hosts.iter().filter(|it| it.up).flat_map(|it| &it.containers);
            let serving =
                BTreeSet::from_iter(reports.filter(|it| it.phase == Phase::Serving).map(|it| it.container));
            match (0..containers).filter(|it| !serving.contains(&ContainerId(*it))).count() {
                0 => {
                    let patient = anabranch_client::Settings { call_deadline: None, ..settings };
                    return Client::connect_with(env, &addresses, patient).await;
                }
                count => self.progress.wait_for(format!("{count} containers to serve")),
            }
        }
    }

    /// Every log has its seed by now. A promoted target keeps only the file that says so.
    async fn tidy(&self, cluster: ClusterId) -> Result<()> {
        let storage = self.storage.as_ref().unwrap_or(&self.target);
        let seeds = storage.list(&(cluster_folder(cluster) + Restoration::SEEDS)).await?;
        storage.delete(&Vec::from_iter(seeds.into_keys())).await?;
        let Some(RestoreNonce(nonce)) = RestoreNonce::find(&self.registry).await? else { return Ok(()) };
        let mut files = self.target.list(FOLDER).await?;
        if files.remove(&promotion_file(nonce)).is_some() {
            files.extend(self.target.list(ATTACHMENTS).await?);
            self.target.delete(&Vec::from_iter(files.into_keys())).await?;
        }
        Ok(())
    }
}

async fn cut_of(client: &Client) -> Result<Cut> {
    let mut asks = Vec::new();
    for summary in client.streams().await? {
        asks.push(async move { client.stream(summary.name.as_str()).await?.restored_at().await });
    }
    let positions: Vec<_> = stream::iter(asks).buffered(CONCURRENT_FILES).try_collect().await?;
    let mut positions = Vec::from_iter(positions.into_iter().flatten());
    positions.sort_by_key(|it| it.stream);
    Ok(Cut { positions })
}

fn is_taken(cluster: ClusterId) -> Error {
    Error::Invalid(format!(
        "the registry already holds cluster {cluster}; a restore makes a new cluster, so give it new nodes and an empty \
         registry, and do not run `anabranch init`"
    ))
}
