//! A cluster in a temporary folder, a client of it, and what can be seen of it from outside.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anabranch_client::{Client, Settings, Status, Stream, StreamSettings};
use anabranch_platform::Env;
use anabranch_processes::{Cluster, Node, Plan, Process, Role, wait_for};
use anabranch_storage::file_store::{Conditions, FileStore};
use anabranch_tls::NodeCerts;
use anabranch_wire::calls::orders::{ContainerReport, Phase};
use anyhow::{Context, Result};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};

const HUNG_AFTER: Duration = Duration::from_secs(120);
const CLIENT_THREADS: usize = 4;
/// Enough that every host has some of each stream.
const SEGMENTS: u32 = 6;

pub struct Site {
    pub client: Client,
    pub cluster: Cluster,
    pub env: Env,
    runtime: Runtime,
    _folder: TempDir,
}

impl Site {
    /// Returns once every host serves its container.
    pub fn start(binary: &str, adjust: impl FnOnce(Plan) -> Plan) -> Result<Self> {
        let folder = TempDir::new()?;
        let cluster = adjust(Plan::new(binary, folder.path())).start()?;
        let runtime = Builder::new_multi_thread().worker_threads(CLIENT_THREADS).enable_all().build()?;
        let env = runtime.block_on(async { Env::real() });
        let credentials =
            cluster.certs.as_deref().map(NodeCerts::load).transpose()?.map(|it| it.credentials());
        let settings = Settings { credentials, call_deadline: Some(HUNG_AFTER), ..Settings::default() };
        let client =
            runtime.block_on(Client::connect_with(&env, &cluster.addresses(Role::Host), settings))?;
        let site = Self { client, cluster, env, runtime, _folder: folder };
        site.wait_until_even()?;
        Ok(site)
    }

    pub fn run<T, E: Into<anyhow::Error>>(&self, work: impl Future<Output = Result<T, E>>) -> Result<T> {
        self.runtime.block_on(self.env.timeout(HUNG_AFTER, work)).context("a call hung")?.map_err(E::into)
    }

    pub fn create_stream(&self, name: &str, settings: StreamSettings) -> Result<Stream> {
        self.run(self.client.create_stream(name, SEGMENTS, settings))
    }

    pub fn host(&mut self, index: usize) -> &mut Process {
        &mut self.cluster.node(Role::Host, index).process
    }

    pub fn nodes(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.cluster.nodes.iter().filter(move |node| node.role == role)
    }

    /// Kills every node of these roles, and only then starts them again.
    pub fn restart(&mut self, roles: &[Role]) -> Result<()> {
        let mut nodes: Vec<_> = self.cluster.nodes.iter_mut().filter(|it| roles.contains(&it.role)).collect();
        nodes.iter_mut().try_for_each(|node| node.process.kill())?;
        nodes.iter_mut().try_for_each(|node| node.restart())
    }

    pub fn set_storage(&self, conditions: Conditions) -> Result<()> {
        self.run(
            FileStore::new(&self.env, &self.cluster.addresses(Role::FileStore)).set_conditions(conditions),
        )
    }

    /// Grows by one whenever any log gets a new owner, the controller's included.
    pub fn takeovers(&self) -> Result<u64> {
        Ok(self.wait_until("a status", |_| true)?.logs.iter().map(|log| log.epoch.0).sum())
    }

    /// The files of containers' long-term objects, with their sizes.
    pub fn objects(&self) -> Result<Vec<(PathBuf, u64)>> {
        let mut objects = Vec::new();
        for store in self.nodes(Role::FileStore) {
            objects.extend(Self::files(&store.folder)?);
        }
        objects.retain(|(path, _)| path.to_string_lossy().contains("+container-"));
        objects.sort();
        Ok(objects)
    }

    pub fn files(folder: &Path) -> Result<Vec<(PathBuf, u64)>> {
        let files = fs::read_dir(folder)?.flatten();
        Ok(files.filter_map(|file| Some((file.path(), file.metadata().ok()?.len()))).collect())
    }

    pub fn wait_until(&self, what: &str, holds: impl Fn(&Status) -> bool) -> Result<Status> {
        let mut last = None;
        let found = wait_for(what, || {
            last = self.run(self.client.status()).ok();
            Ok(last.clone().filter(&holds))
        });
        found.with_context(|| format!("the last status was {last:?}"))
    }

    /// Waits until every container is being served, and `holds` for their reports.
    pub fn wait_for_containers(&self, what: &str, holds: impl Fn(&[ContainerReport]) -> bool) -> Result<()> {
        let all_hold = |status: &Status| {
            let up = status.hosts.iter().filter(|host| host.up);
            let reports = up.flat_map(|host| &host.containers).filter(|it| it.phase == Phase::Serving);
            let reports: Vec<_> = reports.cloned().collect();
            reports.len() == self.nodes(Role::Host).count() && holds(&reports)
        };
        self.wait_until(what, all_hold).map(drop)
    }

    /// Waits until each host is up, and serves one container.
    pub fn wait_until_even(&self) -> Result<()> {
        let is_even = |status: &Status| {
            let serves_one =
                |containers: &[ContainerReport]| matches!(containers, [one] if one.phase == Phase::Serving);
            let even = status.hosts.iter().filter(|host| host.up && serves_one(&host.containers));
            even.count() == self.nodes(Role::Host).count()
        };
        self.wait_until("each host to serve one container", is_even).map(drop)
    }

    /// As `anabranch node wait` does.
    pub fn wait_until_whole(&self) -> Result<()> {
        let (controllers, mut last) = (self.nodes(Role::Controller).count() as u32, Vec::new());
        let whole = self.run(self.client.wait_until_whole(controllers, |pending| last = pending.to_vec()));
        whole.with_context(|| format!("waiting for {last:?}"))
    }

    /// Waits until the host at `index` is taken for dead, and others serve every container.
    pub fn wait_until_replaced(&self, index: usize) -> Result<()> {
        let name = Role::Host.node_name(index);
        let is_down = |status: &Status| status.hosts.iter().any(|it| it.name.as_str() == name && !it.up);
        self.wait_until("the host to be missed", is_down)?;
        self.wait_for_containers("the takeover", |_| true)
    }

    /// Waits until all of `bytes` is in long-term storage, and the logs have no backlog.
    pub fn wait_until_tiered(&self, bytes: u64) -> Result<()> {
        let stored_bytes = || Ok::<u64, anyhow::Error>(self.objects()?.iter().map(|(_, bytes)| bytes).sum());
        wait_for("objects to be stored", || Ok((stored_bytes()? >= bytes).then_some(())))?;
        self.wait_for_containers("the backlog to drain", |all| all.iter().all(|it| it.backlog_bytes == 0))
    }
}

impl Drop for Site {
    /// A node that has died by itself usually explains a failure.
    fn drop(&mut self) {
        for node in &mut self.cluster.nodes {
            if let Ok(Some(status)) = node.process.ended() {
                eprintln!("{} had ended ({status}). It said:\n{}", node.name, node.last_words());
            }
        }
    }
}
