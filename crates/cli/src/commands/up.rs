//! `anabranch up`.

use std::convert::Infallible;
use std::io::{Write, stderr, stdout};
use std::net::TcpListener;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf, absolute};
use std::time::Duration;

use anabranch_client::{Client, Credentials, Grant, NodeRole, Principal, Right, Status};
use anabranch_model::Address;
use anabranch_platform::{Backoff, Env, RealDisk};
use anabranch_processes::{Cluster, Launcher, ONE_CONTAINER, Plan, Role};
use anabranch_registry::{FoundCluster, Security};
use anabranch_tls::{CA_FILE, NodeCerts, write_private};
use anabranch_wire::calls::orders::Phase;
use anyhow::{Context, Result, ensure};
use clap::Args;
use tokio::runtime::Builder;

use super::own_storage;
use super::restore::AssuranceArgs;
use super::up_security::EarlierStarts;
use crate::connection::DEFAULT_HOSTS;
use crate::node::run_until_stopped;
use crate::output::{LogFormat, joined, shell_word};

/// Also keeps a node that cannot start from being restarted in a tight loop.
const CHECK_EVERY: Duration = Duration::from_secs(1);
const ADMIN_TOKEN_FILE: &str = "admin.token";
/// The API and the status page are here when the hosts are at their usual addresses, unless these are taken.
const USUAL_HTTP: [(Role, &str); 2] = [(Role::Host, "127.0.0.1:7480"), (Role::Controller, "127.0.0.1:7481")];
/// The same goes for the first host's Kafka listener.
const USUAL_KAFKA: &str = "127.0.0.1:9092";

#[derive(Args)]
#[command(
    after_help = "Every node is a process of its own, and gets the same --config and logging as this command."
)]
pub struct Settings {
    /// How many hosts to run. Each has a log server beside it, and there are always at least three of those
    #[arg(long, default_value = "3")]
    hosts: NonZeroUsize,

    /// Where to keep all data and logs. Start from the same folder again, and everything is as it was
    #[arg(long, default_value = "anabranch-data", value_name = "FOLDER")]
    data_dir: PathBuf,

    /// Where the first hosts listen for clients. All other nodes take free ports
    #[arg(long, value_delimiter = ',', value_parser = crate::units::item::<Address>, default_value = DEFAULT_HOSTS, value_name = "HOST:PORT,...")]
    listen: Vec<Address>,

    /// Where the first hosts listen for Kafka's clients. By default the first is on port 9092, if that is free and --listen is
    /// as usual. All others take free ports
    #[arg(long, value_delimiter = ',', value_parser = crate::units::item::<Address>, value_name = "HOST:PORT,...")]
    kafka: Vec<Address>,

    /// Use TLS and tokens. The certificates and an administrator's token are made in the data folder
    // It keeps out whoever has no token. It is off because every client then needs one, and a trial on loopback does
    // not. Turn it on if anyone else can reach the machine (journal/security.md).
    #[arg(long)]
    secure: bool,

    /// Listen beyond loopback without --secure. Whoever can reach the hosts can then do anything
    // It saves the certificates, and the CPU that TLS takes. It is off so that no cluster is open by accident. Use it
    // only on a network where everyone is trusted (journal/security.md).
    #[arg(long, conflicts_with = "secure")]
    insecure: bool,

    /// Begin with a copy of the newest backup at this location, in a data folder that is new
    #[arg(long, value_name = "LOCATION")]
    from_backup: Option<String>,

    #[command(flatten)]
    assurances: AssuranceArgs,

    /// End a rolling upgrade of the folder, so that the last release refuses it. A folder of 0.3.0 or earlier needs none
    #[arg(long, alias = "finalize")]
    finalise: bool,

    /// Let --secure differ from the folder's last start. Whatever named writers then replay is stored again
    #[arg(long)]
    change_security: bool,

    #[arg(from_global)]
    config: Option<PathBuf>,

    #[arg(from_global)]
    log: String,

    #[arg(from_global)]
    log_format: LogFormat,
}

pub fn run(settings: &Settings) -> Result<()> {
    let folder = &settings.data_dir;
    let _lock =
        RealDisk::lock(folder).with_context(|| format!("cannot keep the data in {}", folder.display()))?;
    let earlier = EarlierStarts::of(folder);
    let mut cluster =
        settings.plan()?.start_with(|launcher, certs| settings.prepare(launcher, certs, earlier))?;
    if let Some(backups) = &settings.from_backup {
        ensure!(
            cluster.launcher.restore_command(backups).args(settings.assurances.flags()).status()?.success(),
            "the backup has not been restored"
        );
    }

    let (hosts, certs) = (cluster.addresses(Role::Host), cluster.certs.clone());
    let registry = cluster.launcher.registry.clone();
    let scheme = if settings.secure { "https" } else { "http" };
    let urls = [Role::Host, Role::Controller].map(|role| cluster.node(role, 0).http.clone());
    let urls = urls.map(|address| format!("{scheme}://{}", address.expect("the plan has HTTP")));
    let kafka = cluster.node(Role::Host, 0).kafka.clone();
    let greet = async |env| {
        let credentials = certs.as_deref().map(NodeCerts::load).transpose()?.map(|it| it.credentials());
        let client = wait_until_ready(env, &hosts, credentials).await?;
        remove_surplus_hosts(&client, hosts.len()).await?;
        let exports = match &certs {
            Some(certs) => provide_admin_token(&client, certs, &folder.join(ADMIN_TOKEN_FILE)).await?,
            None => String::new(),
        };
        drop(client);
        // No one need be reading.
        stdout()
            .write_all(settings.greeting(&hosts, &urls, kafka.as_ref(), &registry, &exports).as_bytes())
            .ok();
        std::future::pending::<Result<Infallible>>().await
    };
    let is_own =
        own_storage::is_within_its_parent(&folder.join(Role::FileStore.node_name(0))).unwrap_or(false);
    let claim = async |env: Env| -> Result<Infallible> {
        if !is_own {
            return std::future::pending().await;
        }
        let env = env.with_tls(certs.as_deref().map(NodeCerts::load).transpose()?);
        Ok(own_storage::keep_claimed(&registry.parse::<anabranch_registry::Location>()?.connect(&env)).await)
    };
    run_until_stopped(Builder::new_current_thread(), std::num::NonZeroUsize::MIN, async |env| {
        tokio::select! {
            biased;
            failed = keep_running(&env, &mut cluster) => failed,
            failed = greet(env.clone()) => failed,
            failed = claim(env.clone()) => failed,
        }
    })?;
    drop(cluster);
    report(&format!("Stopped. The data stays in {}.", folder.display()));
    Ok(())
}

impl Settings {
    /// Only the registry and the file store are running.
    fn prepare(&self, launcher: &Launcher, certs: Option<&Path>, earlier: EarlierStarts) -> Result<()> {
        let certs = certs.map(NodeCerts::load).transpose()?;
        Builder::new_current_thread().enable_all().build()?.block_on(async {
            let env = Env::real().with_tls(certs);
            let registry = launcher.registry.parse::<anabranch_registry::Location>()?.connect(&env);
            let exists = !matches!(FoundCluster::in_registry(&registry).await?, FoundCluster::None);
            if exists && !self.change_security {
                earlier.require_same(&registry, &self.data_dir, self.secure).await?;
            }
            super::upgrade::upgrade_if_released(&env, &registry, launcher, self.finalise).await?;
            if exists && self.change_security {
                registry.find_cluster().await?;
                Security::set(&registry, self.secure).await?;
            }
            Ok(())
        })
    }

    fn listens_as_usual(&self) -> bool {
        joined(&self.listen, ",") == DEFAULT_HOSTS
    }

    /// Fills in the port if 0 was asked for.
    fn try_out(&self, wanted: &Address, flag: &str) -> Result<Address> {
        let address = TcpListener::bind(wanted.as_str()).and_then(|listener| listener.local_addr());
        let address =
            address.with_context(|| format!("cannot listen on {wanted}; choose another port with {flag}"))?;
        ensure!(
            self.secure || self.insecure || address.ip().is_loopback(),
            "{address} is open to other machines; give --secure, or else --insecure"
        );
        Ok(address.to_string().parse()?)
    }

    fn plan(&self) -> Result<Plan> {
        let first_hosts =
            self.listen.iter().take(self.hosts.get()).map(|wanted| self.try_out(wanted, "--listen"));
        let mut flags =
            vec![format!("--log={}", self.log), format!("--log-format={:?}", self.log_format).to_lowercase()];
        let is_usable = |address| self.listens_as_usual() && TcpListener::bind(address).is_ok();
        let http = USUAL_HTTP.into_iter().filter(|(_, address)| is_usable(*address));
        let kafka = match &self.kafka[..] {
            [] => Vec::from_iter(is_usable(USUAL_KAFKA).then(|| USUAL_KAFKA.parse()).transpose()?),
            given => given.iter().map(|wanted| self.try_out(wanted, "--kafka")).collect::<Result<_>>()?,
        };
        flags.extend(self.config.iter().map(|path| format!("--config={}", path.display())));
        flags.extend(self.insecure.then(|| "--insecure".into()));
        let mut flags = std::collections::BTreeMap::from(Role::ALL.map(|role| (role, flags.clone())));
        // The folder has the whole cluster, so its registry is the right one wherever that has been moved.
        flags
            .entry(Role::Host)
            .or_default()
            .extend(["--accept-moved-log-servers".into(), ONE_CONTAINER.into()]);
        flags.entry(Role::LogServer).or_default().push("--moved-from=127.0.0.1".into());
        Ok(Plan {
            secure: self.secure,
            skips_init: self.from_backup.is_some(),
            hosts: self.hosts.get(),
            first_hosts: first_hosts.collect::<Result<_>>()?,
            http: Some(http.map(|(role, address)| Ok((role, address.parse()?))).collect::<Result<_>>()?),
            kafka: Some(kafka),
            flags,
            ..Plan::new(std::env::current_exe()?, &self.data_dir)
        })
    }

    fn greeting(
        &self,
        hosts: &[Address],
        [api, page]: &[String; 2],
        kafka: Option<&Address>,
        registry: &str,
        exports: &str,
    ) -> String {
        let (address, export) = match self.listens_as_usual() {
            true => (joined(self.listen.iter().take(hosts.len()), ","), String::new()),
            false => (
                joined(hosts.iter().take(self.listen.len()), ","),
                format!("  export ANABRANCH_CONNECT={}\n", joined(hosts, ",")),
            ),
        };
        let kafka =
            kafka.map(|address| format!("Kafka's clients connect to {address}\n")).unwrap_or_default();
        let program = shell_word(std::env::args_os().next().unwrap_or_else(|| "anabranch".into()));
        format!(
            "Anabranch is ready at {address}\nIts HTTP API is at {api}/v1/streams, and its status page at {page}\n\
             {kafka}Its data and logs are in {}, and its registry is at {registry}. Ctrl-C stops it. In another terminal, try:\n\n\
             {export}{exports}  {program} stream create greetings\n  echo hello | {program} write greetings\n  \
             {program} read greetings\n  {program} status\n\n",
            self.data_dir.display()
        )
    }
}

async fn wait_until_ready(env: Env, hosts: &[Address], credentials: Option<Credentials>) -> Result<Client> {
    let patient = anabranch_client::Settings { credentials, call_deadline: None, ..Default::default() };
    let client = Client::connect_with(&env, hosts, patient).await?;
    let ready = |status: Status| {
        let up: Vec<_> = status.hosts.iter().filter(|host| host.up).collect();
        let phases: Vec<_> =
            up.iter().flat_map(|host| &host.containers).map(|report| &report.phase).collect();
        let taking_over = phases.iter().any(|phase| matches!(phase, Phase::TakingOver(_)));
        up.len() >= hosts.len() && phases.contains(&&Phase::Serving) && !taking_over
    };
    let mut backoff = Backoff::default();
    while !ready(client.status().await?) {
        backoff.wait(&env).await;
    }
    Ok(client)
}

/// A host of an earlier, larger run has no data, and the cluster would never be whole without it.
async fn remove_surplus_hosts(client: &Client, wanted: usize) -> Result<()> {
    for host in client.status().await?.hosts {
        if is_surplus(host.name.as_str(), wanted) {
            client.remove_node(NodeRole::Host, host.name.as_str(), |_| {}).await?;
        }
    }
    Ok(())
}

/// A host of another name was added by hand.
fn is_surplus(host: &str, wanted: usize) -> bool {
    let index = host.rsplit('-').next().and_then(|it| it.parse().ok());
    index.is_some_and(|index| index >= wanted && Role::Host.node_name(index) == host)
}

/// Makes one unless the file is there already, and tells a shell how to use it.
async fn provide_admin_token(client: &Client, certs: &Path, file: &Path) -> Result<String> {
    if !file.try_exists().with_context(|| format!("cannot look for {}", file.display()))? {
        let grants = vec![Grant { right: Right::Admin, prefix: String::new() }];
        let token = client.create_token(Principal { client: "admin".parse()?, grants }).await?;
        write_private(file, &format!("{}\n", token.reveal()))?;
    }
    let (ca, file) = (absolute(certs.join(CA_FILE))?, absolute(file)?);
    Ok(format!(
        "  export ANABRANCH_CA={}\n  export ANABRANCH_TOKEN_FILE={}\n",
        shell_word(ca),
        shell_word(file)
    ))
}

async fn keep_running(env: &Env, cluster: &mut Cluster) -> Result<Infallible> {
    loop {
        env.sleep(CHECK_EVERY).await;
        for node in &mut cluster.nodes {
            if let Some(status) = node.process.ended()? {
                let (name, log) = (&node.name, node.log.display());
                report(&format!("{name} ended ({status}), and is being restarted. See {log}"));
                node.process.restart()?;
            }
        }
    }
}

/// The cluster runs on even if no one is reading.
fn report(news: &str) {
    writeln!(stderr(), "{news}").ok();
}

#[test]
fn only_hosts_that_up_has_named_are_surplus() {
    assert_eq!(
        ["host-1", "host-2", "extra", "extra-2"].map(|it| is_surplus(it, 2)),
        [false, true, false, false]
    );
}
