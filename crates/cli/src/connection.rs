//! What every user's command has in common: a client, and a way to print.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::Duration;

use anabranch_client::{Client, Credentials, Settings};
use anabranch_model::{Address, Error};
use anabranch_platform::Env;
use anabranch_registry::Registry;
use anabranch_tls::{CA_FILE, NodeCerts, TOKEN_VARIABLE};
use anyhow::{Result, bail};
use clap::Args;
use futures::future::select_ok;
use tokio::runtime::Builder;

use crate::output::{Output, note};
use crate::units;

/// Where `anabranch up` puts its first hosts. The ports just above 7400 are other roles' in a deployment.
pub const DEFAULT_HOSTS: &str = "localhost:7400,localhost:7410,localhost:7420";
const DEFAULT_WAIT: Duration = Duration::from_secs(60);
const RECORD_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
#[command(next_help_heading = "Common options")]
pub struct ClientArgs {
    /// Any of the cluster's hosts
    #[arg(long, global = true, value_delimiter = ',', value_parser = units::item::<Address>, default_value = DEFAULT_HOSTS, value_name = "HOST:PORT,...")]
    connect: Vec<Address>,

    /// How long to wait for a cluster that is there, but cannot answer or take a write yet. By default 60s, and `node wait` has no limit
    #[arg(long, global = true, value_parser = units::duration, value_name = "DURATION")]
    pub wait: Option<Duration>,

    /// A secure cluster's ca.pem
    #[arg(long, global = true, value_name = "FILE")]
    ca: Option<PathBuf>,

    /// Holds the token for a secure cluster. The token itself can be put in ANABRANCH_TOKEN instead
    #[arg(long, global = true, value_name = "FILE")]
    token_file: Option<PathBuf>,

    /// Without a token, act as a node with these certificates. A node may do anything
    #[arg(long, global = true, value_name = "FOLDER")]
    certs: Option<PathBuf>,

    /// Use JSON, with one value on each line
    #[arg(long, global = true)]
    pub json: bool,

    #[arg(skip)]
    loaded_certs: OnceLock<NodeCerts>,
}

impl ClientArgs {
    pub fn run(&self, command: impl AsyncFnOnce(&Env, Client, Output) -> Result<()>) -> Result<()> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let outcome = runtime.block_on(async {
            let env = Env::real();
            let client = self.connect(&env).await?;
            command(&env, client, Output { json: self.json }).await
        });
        // A thread may be waiting for input that never comes.
        runtime.shutdown_background();
        outcome
    }

    pub async fn connect(&self, env: &Env) -> Result<Client> {
        let credentials = self.credentials()?;
        self.require_a_host(&env.with_tls(credentials.clone())).await?;
        let deadline = Some(self.patience());
        let settings = Settings {
            credentials,
            call_deadline: deadline,
            write_deadline: deadline,
            ..Settings::default()
        };
        Ok(Client::connect_with(env, &self.connect, settings).await.map_err(explain_silence)?)
    }

    pub fn patience(&self) -> Duration {
        self.wait.unwrap_or(DEFAULT_WAIT)
    }

    /// They follow their files, since a command may run for years.
    pub fn node_certs(&self) -> Result<Option<NodeCerts>> {
        if let (Some(folder), None) = (&self.certs, self.loaded_certs.get()) {
            let certs = NodeCerts::load(folder)?;
            self.loaded_certs.get_or_init(|| certs).keep_renewed(None)?;
        }
        Ok(self.loaded_certs.get().cloned())
    }

    /// For a command that goes to the registry itself, and so takes a node's certificates in a secure cluster.
    pub fn run_as_node(&self, command: impl AsyncFnOnce(&Env, Output) -> Result<()>) -> Result<()> {
        self.run_as_node_explaining(|| None, command)
    }

    /// If the command takes too long, `explain` can say that it is not the registry's fault.
    pub fn run_as_node_explaining(
        &self,
        explain: impl FnOnce() -> Option<String>,
        command: impl AsyncFnOnce(&Env, Output) -> Result<()>,
    ) -> Result<()> {
        let certs = self.node_certs()?;
        Builder::new_current_thread().enable_all().build()?.block_on(async {
            let env = Env::real().with_tls(certs);
            let outcome = env
                .timeout(self.wait.unwrap_or(DEFAULT_WAIT), command(&env, Output { json: self.json }))
                .await;
            let silence =
                "the registry has not answered. Check --registry, and --certs if the cluster is secure";
            let reason = || explain().unwrap_or(silence.into());
            outcome
                .ok_or_else(|| Error::Interrupted(format!("{}. It is safe to run this again", reason())))?
        })
    }

    fn credentials(&self) -> Result<Option<Credentials>> {
        let token = self.token_file.as_deref();
        if let (Some(_), None, None) = (&self.certs, &token, std::env::var_os(TOKEN_VARIABLE)) {
            return Ok(self.node_certs()?.map(|it| it.credentials()));
        }
        let ca = self.ca.clone().or_else(|| self.certs.as_ref().map(|certs| certs.join(CA_FILE)));
        Ok(Credentials::find_with_token_file(ca, token)?)
    }

    /// The client would wait for a host to come back. Someone at a terminal would rather be told.
    async fn require_a_host(&self, env: &Env) -> Result<()> {
        let addresses = self.connect.iter().map(Address::as_str).collect::<Vec<_>>().join(",");
        let reached = select_ok(self.connect.iter().map(|address| Box::pin(reach(env, address))));
        let reason = match env.timeout(self.wait.unwrap_or(DEFAULT_WAIT), reached).await {
            Some(Ok(_)) => return Ok(()),
            Some(Err(error)) if error.kind() == ErrorKind::InvalidData => {
                bail!("TLS failed ({error}). Check that the cluster is secure, and that --ca is its own")
            }
            Some(Err(error)) => error.to_string(),
            None => {
                return Err(
                    explain_silence(Error::Unavailable(format!("no host answers at {addresses}"))).into()
                );
            }
        };

        let advice = "Start a cluster with `anabranch up`, or name other hosts with --connect";
        Err(Error::Unavailable(format!("no host answers at {addresses}: {reason}. {advice}")).into())
    }
}

/// A frozen host accepts a connection, and never ends its handshake. The next try goes to another of the name's addresses.
async fn reach(env: &Env, address: &Address) -> std::io::Result<()> {
    let mut limit = Settings::default().patience;
    loop {
        if let Some(outcome) = env.timeout(limit, env.connect(address)).await {
            return outcome.map(drop);
        }
        limit *= 2;
    }
}

/// For a command that has gone straight to the registry, and has succeeded. No failure here may hide that.
pub async fn record_command(env: &Env, registry: &Registry, request: &str) {
    let name = ["SUDO_USER", "USER"].into_iter().find_map(|variable| std::env::var(variable).ok());
    let name = name.unwrap_or_else(|| format!("uid {}", rustix::process::getuid().as_raw()));
    let machine = std::fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default();
    let user = format!("{name}@{}", machine.trim());
    if env.timeout(RECORD_TIMEOUT, registry.record_command(request, &user)).await != Some(Ok(())) {
        note("the command has succeeded, but may be missing from the access log");
    }
}

/// A host takes connections as soon as it starts, but answers only once it has a cluster.
fn explain_silence(error: Error) -> Error {
    let advice = "A host's log says what it waits for, which in a new cluster is `anabranch init`";
    match error {
        Error::Unavailable(reason) => Error::Unavailable(format!("{reason}. {advice}")),
        error => error,
    }
}
