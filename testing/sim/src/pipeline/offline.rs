//! Stops a whole site, loses its registry, and backs it up from what is left.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use anabranch_backup::{OfflineBackup, Progress, Saved, Scratch, Target};
use anabranch_log_server::OfflineJournal;
use anabranch_model::Result;
use anabranch_platform::Disk;
use anabranch_storage::LongTerm;
use anabranch_storage::file_store::{self, Conditions, FileStore, MemoryBackend};
use anabranch_world::Node;
use fastrand::Rng;
use futures::TryFutureExt;

use super::Deployment;

impl Deployment {
    /// A power cut, after which nothing starts again.
    pub fn stop_for_good(&self) {
        let cluster = &self.cluster;
        cluster.processes().iter().for_each(|it| it.lose_for_good());
        crate::faults::put_right(cluster);
        for (server, own) in cluster.log_servers.iter().zip(cluster.unmounted.lock().drain(..)) {
            server.node.disk().restore(&own);
        }
    }

    /// It does without the machines that a storm has taken, or else often without one other.
    pub(super) async fn stop_and_back_up(&self, to: &MemoryBackend, rng: &mut Rng) -> Saved {
        let servers = &self.cluster.log_servers;
        let lost = Vec::from_iter(servers.iter().filter(|it| it.is_lost()).map(|it| it.name().to_string()));
        self.stop_for_good();
        let (has_lost_data, spared) = (self.cluster.has_lost_data(), rng.usize(..2 * servers.len()));
        let lacked_any = Cell::new(false);
        let choose = |backup: &mut OfflineBackup| {
            backup.folders.retain(|(name, _)| !lost.contains(name));
            lacked_any.set(backup.folders.len() < servers.len());
            if !has_lost_data && !lacked_any.get() && spared < servers.len() {
                backup.folders.remove(spared);
                self.world().env().count("offline_without_a_folder");
            }
        };
        let mut saved = self.back_up_offline(to, choose).await;
        // A storm takes several disks only if that loses nothing, which the folders cannot show.
        let is_in_doubt = saved.as_ref().is_err_and(|it| it.to_string().contains("cannot be ruled out"));
        if is_in_doubt && (has_lost_data || lacked_any.get()) {
            self.world().env().count("offline_with_loss_accepted");
            let accept = |backup: &mut OfflineBackup| {
                choose(backup);
                backup.accepts_loss = true;
            };
            saved = self.back_up_offline(to, accept).await;
        }
        saved.unwrap_or_else(|error| panic!("no offline backup: {error}"))
    }

    /// Does as `anabranch backup offline` does, with every folder that has a journal unless `change` says otherwise.
    pub async fn back_up_offline(
        &self,
        to: &MemoryBackend,
        change: impl FnOnce(&mut OfflineBackup),
    ) -> Result<Saved> {
        let (world, objects) = (self.world(), self.backend.objects());
        let (desk, others) = (world.node("desk"), ["desk-disk", "desk-disk-2", "desk-disk-3"]);
        let disk = |name| -> Arc<dyn Disk> { Arc::new(world.node(name).disk()) };
        let (env, mut folders) = (desk.env(), Vec::new());
        for server in &self.cluster.log_servers {
            let disk: Arc<dyn Disk> = Arc::new(server.node.disk());
            let open = || OfflineJournal::open(&env, disk.clone());
            // A storm may have left the disk's next sync to fail.
            if open().or_else(|_| open()).await?.is_some() {
                folders.push((server.name().to_string(), disk));
            }
        }
        let mut backup = OfflineBackup {
            folders,
            log_servers: Some(self.cluster.log_servers.len()),
            accepts_loss: false,
            storage: serve(&desk, 1, &self.backend).await,
            storage_folder: None,
            was_secure: env.is_secure(),
            scratch: Scratch {
                disks: [disk("desk"), disk(others[0])],
                more_disks: [disk(others[1]), disk(others[2])],
                storage: serve(&desk, 2, &MemoryBackend::default()).await,
            },
            target: Target::new(&env, serve(&desk, 3, to).await, None),
            patience: Duration::from_secs(60),
            progress: Progress::default(),
        };
        change(&mut backup);
        let saved = backup.run().await;
        for node in others.map(|it| world.node(it)).into_iter().chain([desk]) {
            node.crash();
            node.disk().wipe();
        }
        assert!(self.backend.objects() == objects, "an offline backup has changed long-term storage");
        saved
    }
}

async fn serve(node: &Node, port: u16, backend: &MemoryBackend) -> Arc<dyn LongTerm> {
    let (env, backend) = (node.env(), backend.clone());
    let listener = env.listen(&node.address(port)).await.expect("the port is free");
    let server =
        async move { match file_store::serve(&env, backend, Conditions::default(), listener).await {} };
    node.env().spawn::<()>(server).detach();
    Arc::new(FileStore::new(&node.env(), &[node.address(port)]))
}
