//! Creates a cluster from a backup, in place of `anabranch init`.
//!
//! All that the cluster begins with is stored before the one write that creates it. So a restore that is interrupted leaves
//! either no cluster, or one that finishes starting by itself. Run again, it goes on where it stopped.
//!
//! Until the new nodes have answered, a restore decides nothing: it claims no location, and gives the registry no token.
//! It then looks at the location again, and its [`Restoration`] binds the registry to one backup for good.

mod cut;
mod locks;
mod objects;
mod own_locks;
mod promotion;
mod seeds;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anabranch_client::Client;
use anabranch_host::backup::{cluster_folder, seal_file};
use anabranch_ledger::{Init, Initialised};
use anabranch_model::{ClusterId, ContainerId, Cut, Error, LogId, Result, Secret};
use anabranch_platform::Backoff;
use anabranch_registry::records::HostRecord;
use anabranch_registry::{Registry, Restoration, RestoreNonce, SeedFolder, Tokens};
use anabranch_wire::calls::orders::Phase;
use futures::{StreamExt, TryStreamExt, stream};
pub use locks::ISSUED_TOKEN_LIFETIME;
pub(crate) use seeds::Seeds;

use crate::access;
use crate::assurances::Assurances;
use crate::contents::Contents;
use crate::index::Backup;
use crate::needs::{Inventory, require_faultless};
use crate::progress::Progress;
use crate::shortfall::Shortfall;
use crate::target::Target;
use crate::tuning::{CONCURRENT_FILES, STATUS_TIMEOUT};
use crate::verify::Verifier;

pub struct Restore {
    pub target: Target,
    /// By default the newest.
    pub backup: Option<u64>,
    /// The new cluster's long-term storage. With `None` it is a *promotion*: the cluster takes the target itself.
    pub storage: Option<Target>,
    /// A promotion checks no object, and so may use up whole backups for the sake of a damaged one.
    pub is_unverified: bool,
    /// Beside those that were saved with the backup.
    pub assurances: Assurances,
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
    pub shortfall: Shortfall,
    /// The cluster had been created before this restore began.
    pub existed: bool,
    /// An administrator's, if the backup's are suspended.
    pub token: Option<Secret>,
}

impl Restore {
    /// Returns once every container serves. It waits for the nodes for as long as it takes.
    #[anabranch_platform::boxed]
    pub async fn run(&self) -> Result<Restored> {
        if self.storage.is_none() && self.backup.is_some() {
            return Err(Error::Invalid("only the newest backup can be restored in place".into()));
        }
        self.progress.wait_for("the registry");
        let existing = self.registry.find_cluster().await?;
        let (cluster, from) = match existing {
            Some(cluster) => {
                let from = Restoration::of(&self.registry, cluster).await?;
                let from = from.filter(|it| self.backup.is_none_or(|number| number == it.backup.0));
                match from {
                    Some(from) if self.has_made(cluster, &from).await? => (cluster, from),
                    _ => return Err(is_taken(cluster)),
                }
            }
            None => self.create().await?,
        };
        let client = self.await_containers(cluster, from.containers).await?;
        self.progress.begin("tidying up", 0);
        let cut = cut::find(self.storage.as_ref().unwrap_or(&self.target), &client, &from);
        let (cut, ()) = futures::try_join!(cut, self.tidy(from.folder.unwrap_or(cluster)))?;
        locks::lift(self.storage.as_ref().unwrap_or(&self.target), &client, &from, self.assurances).await?;
        let token = locks::issue_admin_token(&self.target.env, &client, &from).await?;
        let shortfall =
            cut::find_shortfall(self.storage.as_ref().unwrap_or(&self.target), cluster, &from).await?;
        Ok(Restored { cluster, from, cut, shortfall, existed: existing.is_some(), token })
    }

    /// Whether the cluster came from this location, and in this way.
    async fn has_made(&self, cluster: ClusterId, from: &Restoration) -> Result<bool> {
        let Some(RestoreNonce(nonce)) = RestoreNonce::find(&self.registry).await? else { return Ok(false) };
        let contents = self.target.contents().await?;
        if self.storage.is_none() || !contents.promoters.is_empty() {
            return Ok(self.storage.is_none() && contents.promoters.contains(&nonce));
        }
        // Its own backup may have been pruned since, but all of a location's backups give a registry the same id.
        // Release 0.2.0 also mixed its flags into the lower half of that.
        Ok(contents.backups().any(|it| (it.number, it.time) == from.backup)
            || Self::id_for(&Backup::find(&self.target, &contents, None).await?, nonce).0 >> 32
                == cluster.0 >> 32)
    }

    fn id_for(backup: &Backup, nonce: u64) -> ClusterId {
        ClusterId((backup.heir().0 ^ nonce).max(1))
    }

    fn folder_for(&self, backup: &Backup) -> Option<ClusterId> {
        self.storage.is_none().then(|| backup.heir())
    }

    async fn create(&self) -> Result<(ClusterId, Restoration)> {
        let RestoreNonce(nonce) = RestoreNonce::find_or_draw(&self.registry).await?;
        let mut verifier = Verifier::new(&self.target, &self.progress);
        let mut have_nodes_answered = false;
        loop {
            match self.try_to_create(nonce, &mut verifier, &mut have_nodes_answered).await {
                Ok(cluster) => {
                    let from = Restoration::of(&self.registry, cluster).await?;
                    return Ok((cluster, from.ok_or_else(|| is_taken(cluster))?));
                }
                Err(Error::Superseded) => {
                    tracing::info!("the backups have changed meanwhile; what was copied stays")
                }
                // The older backups can be restored only from a location that nobody claims.
                Err(error @ Error::Damaged(_)) if self.storage.is_none() => {
                    if Restoration::all(&self.registry).await?.is_empty() {
                        promotion::withdraw(&self.target, nonce).await?;
                    }
                    return Err(error);
                }
                Err(error) => return Err(error),
            }
        }
    }

    async fn try_to_create(
        &self,
        nonce: u64,
        verifier: &mut Verifier,
        have_nodes_answered: &mut bool,
    ) -> Result<ClusterId> {
        let (target, is_in_place) = (&self.target, self.storage.is_none());
        self.progress.begin("checking the backup", 0);
        let contents = target.contents().await?;
        contents.require_no_promoter_but(is_in_place.then_some(nonce))?;
        let backup = Backup::find(target, &contents, self.backup).await?;
        let cluster = Self::id_for(&backup, nonce);
        self.require_no_other_backup(cluster, &backup).await?;

        let assured = self.assurances | backup.at_cut()?.assurances;
        let locks_names = !assured.names_never_reused;
        let seeds = match &self.storage {
            Some(storage) => {
                let (seeds, inventory) = (
                    self.build_seeds(&contents, &backup, cluster, locks_names).await,
                    Inventory::list(target, &backup).await?,
                );
                require_faultless(target, backup.name, inventory.faults(&backup)).await?;
                let seeds = seeds?;
                objects::copy((target, &backup, &inventory.objects), (storage, cluster), &self.progress)
                    .await?;
                seeds
            }
            None => {
                let seeds = self.build_seeds(&contents, &backup, cluster, locks_names).await?;
                if !self.is_unverified {
                    promotion::check(verifier, &contents, &backup).await?;
                }
                seeds
            }
        };
        let from = Restoration {
            source: backup.index.source,
            backup: (backup.name.number, backup.name.time),
            containers: seeds.containers(),
            nonce: target.env.secret(),
            folder: self.folder_for(&backup),
            gaps: seeds.gaps,
            locks_names,
            suspends_tokens: seeds.access.is_some() && !assured.keep_tokens,
        };
        self.plant(from.folder.unwrap_or(cluster), from.nonce, seeds.logs).await?;
        if let Some(folder) = from.folder {
            self.registry.put(&from.nonce, &SeedFolder(folder)).await?;
        }

        let has_waited = AtomicBool::new(false);
        let decide = async {
            self.registry.use_newest_formats();
            if is_in_place && !self.is_unverified && has_waited.load(Relaxed) {
                *verifier = Verifier::new(target, &self.progress);
                promotion::check(verifier, &contents, &backup).await?;
            }
            self.progress.begin("creating the cluster", 0);
            self.require_no_other_backup(cluster, &backup).await?;
            if is_in_place {
                promotion::claim(target, nonce, contents).await?;
            } else if !std::mem::replace(have_nodes_answered, true) {
                // Only once, or it would never catch up with a standby.
                self.require_still_chosen(&backup).await?;
            }
            let (storage, summary) = (self.storage.as_ref().unwrap_or(target), backup.summary()?);
            cut::save_shortfall(storage, cluster, &from, &summary.shortfall).await?;
            cut::save(storage, cluster, &from, summary.cut).await?;
            let mut own_locks = seeds.own_locks;
            own_locks.tokens = seeds.access.as_ref().map_or(Ok(Vec::new()), Tokens::not_suspended_among)?;
            locks::save(self.storage.as_ref().unwrap_or(target), cluster, &from, &own_locks).await?;
            let recorded = from.clone().record(&self.registry, cluster).await?;
            self.require_no_other_backup(cluster, &backup).await?;
            let Some(saved) = seeds.access else { return Ok(()) };
            let records = access::to_import(target, &backup, saved).await?;
            Tokens::import_with_quotas(&self.registry, records, recorded.suspends_tokens).await
        };
        let init = Init { id: cluster, copies: self.copies, shares_storage: true };
        let waiting = |what| {
            has_waited.store(true, Relaxed);
            self.progress.wait_for(what)
        };
        match init.run_with_seeds(&target.env, &self.registry, Some(from.nonce), waiting, decide).await? {
            Initialised::Already(other) if other != cluster => Err(is_taken(other)),
            Initialised::Already(_) => self.require_no_other_backup(cluster, &backup).await.map(|()| cluster),
            Initialised::Created(_) => Ok(cluster),
        }
    }

    /// Fails with `Error::Superseded` if a restore that began now would take a later backup.
    async fn require_still_chosen(&self, backup: &Backup) -> Result<()> {
        if self.backup.is_none() && Restoration::all(&self.registry).await?.is_empty() {
            let newest = Backup::find(&self.target, &self.target.contents().await?, None).await?;
            if newest.name > backup.name {
                return Err(Error::Superseded);
            }
        }
        Ok(())
    }

    async fn require_no_other_backup(&self, cluster: ClusterId, backup: &Backup) -> Result<()> {
        let own = (cluster.to_string(), backup.index.source, (backup.name.number, backup.name.time));
        let mut all = Restoration::all(&self.registry).await?.into_iter();
        match all.find(|(id, it)| {
            (id.clone(), it.source, it.backup) != own || it.folder != self.folder_for(backup)
        }) {
            None => Ok(()),
            Some((_, Restoration { source, backup: (number, _), .. })) => Err(Error::Invalid(format!(
                "another restore has bound this registry to backup {number} of cluster {source}; finish that one, with \
                 --number {number} if it was copying, or else start the new nodes again on an empty registry"
            ))),
        }
    }

    async fn build_seeds(
        &self,
        contents: &Contents,
        backup: &Backup,
        cluster: ClusterId,
        locks_names: bool,
    ) -> Result<Seeds> {
        match (backup.at_cut()?.access.is_some(), self.target.env.is_secure()) {
            (true, false) => Err(Error::Invalid(
                "that backup is of a secure cluster; start the new nodes with --certs, and give this command --certs too"
                    .into(),
            )),
            (false, true) => Err(Error::Invalid(
                "that backup is of a cluster that was not secure; start the new nodes, and run this, without --certs".into(),
            )),
            _ => Seeds::build(&self.target, contents, backup, cluster, locks_names).await,
        }
    }

    async fn plant(&self, folder: ClusterId, nonce: u64, seeds: Vec<(LogId, Vec<u8>)>) -> Result<()> {
        self.progress.begin("storing the cluster's first state", 0);
        let (storage, mut puts) = (self.storage.as_ref().unwrap_or(&self.target), Vec::new());
        for (log, seed) in seeds {
            let name = Restoration::seed_name(log, nonce);
            puts.push(
                async move { storage.put(&(cluster_folder(folder) + &name), seal_file(&name, seed)).await },
            );
        }
        stream::iter(puts).buffer_unordered(CONCURRENT_FILES).try_collect().await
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

    /// Every log has its seed by now.
    async fn tidy(&self, folder: ClusterId) -> Result<()> {
        let (storage, folder) = (self.storage.as_ref().unwrap_or(&self.target), cluster_folder(folder));
        let files = storage.list(&format!("{folder}{}", Restoration::SEEDS)).await?.into_keys();
        storage.delete(&Vec::from_iter(files.filter(|it| Restoration::is_seed(&it[folder.len()..])))).await?;
        match RestoreNonce::find(&self.registry).await? {
            Some(RestoreNonce(nonce)) if self.storage.is_none() => promotion::tidy(&self.target, nonce).await,
            _ => Ok(()),
        }
    }
}

fn is_taken(cluster: ClusterId) -> Error {
    Error::Invalid(format!(
        "the registry already holds cluster {cluster}; a restore makes a new cluster, so give it new nodes and an empty \
         registry, and do not run `anabranch init`"
    ))
}
