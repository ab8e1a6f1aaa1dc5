//! A cluster, and clients of it with chosen rights.

use std::time::Duration;

use anabranch_client::{Client, Grant, Principal, Right, Secret, Settings, Stream};
use anabranch_model::Address;
use anabranch_platform::{Backoff, Env};
use anabranch_processes::{Cluster, Plan, Role};
use anabranch_tls::NodeCerts;
use anyhow::{Context, Result};
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_anabranch");
pub const HUNG_AFTER: Duration = Duration::from_secs(600);
pub const AN_HOUR: Duration = Duration::from_secs(3600);

pub struct Rig {
    pub cluster: Cluster,
    /// Without TLS.
    pub env: Env,
    pub certs: Option<NodeCerts>,
    /// May do anything.
    pub root: Client,
}

impl Rig {
    pub fn secure(test: impl AsyncFnOnce(&mut Self) -> Result<()>) -> Result<()> {
        Self::run(|plan| Plan { secure: true, ..plan }, test)
    }

    /// Starts `test` once every host has a container, and ends by checking that no node has died.
    pub fn run(
        adjust: impl FnOnce(Plan) -> Plan,
        test: impl AsyncFnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        anabranch_platform::raise_descriptor_limit(u64::MAX)?;
        let folder = TempDir::new()?;
        let plan = Plan::new(BINARY, folder.path()).flag(Role::LogServer, "--budget=512MiB");
        let cluster = adjust(plan.flag(Role::Host, "--memory=200MB")).start()?;
        tokio::runtime::Runtime::new()?.block_on(async {
            let (env, certs) = (Env::real(), cluster.certs.as_deref().map(NodeCerts::load).transpose()?);
            let root = connect(&env.with_tls(certs.clone()), &cluster.addresses(Role::Host)).await?;
            let mut rig = Self { cluster, env: env.clone(), certs, root };
            let mut backoff = Backoff::default();
            while rig.root.routes().await?.hosts.iter().filter(|(_, has)| !has.is_empty()).count() < 3 {
                backoff.wait(&env).await;
            }
            let outcome = env.timeout(HUNG_AFTER, test(&mut rig)).await.context("the test hung");
            for node in &mut rig.cluster.nodes {
                assert_eq!(node.process.ended()?, None, "{} died:\n{}", node.name, node.last_words());
            }
            outcome?
        })
    }

    pub fn hosts(&self) -> Vec<Address> {
        self.cluster.addresses(Role::Host)
    }

    /// A shell in the cluster's folder, whose `anabranch` may do anything.
    pub fn shell(&self, script: &str) -> std::process::Command {
        let mut shell = anabranch_processes::runbook::shell(BINARY.as_ref(), script);
        shell
            .current_dir(&self.cluster.launcher.folder)
            .envs(self.cluster.certs.iter().map(|it| ("ANABRANCH_CERTS", it)));
        shell
            .env("ANABRANCH_CONNECT", self.cluster.hosts())
            .env("ANABRANCH_REGISTRY", &self.cluster.launcher.registry);
        shell
    }

    pub async fn stream(&self, name: &str) -> Result<Stream> {
        Ok(self.root.create_stream(name, 1, Default::default()).await?)
    }

    pub async fn token(&self, client: &str, grants: &[(Right, &str)]) -> Result<Secret> {
        let grants = grants.iter().map(|&(right, prefix)| Grant { right, prefix: prefix.into() }).collect();
        Ok(self.root.create_token(Principal { client: client.parse()?, grants }).await?)
    }

    /// Its connections show `token`.
    pub fn bearing(&self, token: &Secret) -> Env {
        self.env.with_tls(self.certs.as_ref().map(|certs| certs.credentials_for(token.clone())))
    }

    pub async fn client(&self, name: &str, grants: &[(Right, &str)]) -> Result<Client> {
        connect(&self.bearing(&self.token(name, grants).await?), &self.hosts()).await
    }
}

pub async fn connect(env: &Env, hosts: &[Address]) -> Result<Client> {
    Ok(Client::connect_with(env, hosts, Settings { call_deadline: None, ..Settings::default() }).await?)
}

/// The payloads of all that is in the stream now.
pub async fn contents(client: &Client, stream: &str) -> Result<Vec<String>> {
    let stream = client.stream(stream).await?;
    let until = client.cut(&[&stream]).await?.positions.pop();
    let mut reader = stream.reader(anabranch_client::ReadOptions { until, ..Default::default() }).await?;
    let mut payloads = Vec::new();
    while let Some(events) = reader.next_batch().await? {
        payloads.extend(events.iter().map(|event| String::from_utf8_lossy(event.payload()).into_owned()));
    }
    Ok(payloads)
}
