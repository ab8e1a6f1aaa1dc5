//! What every role has in common: a runtime, a listener, and a way to stop.

use std::io::Write;
use std::net::IpAddr;
use std::num::NonZeroUsize;

use anabranch_http::{Guard, Router};
use anabranch_model::{Address, Zone};
use anabranch_platform::{Env, Listener, MOST_THREADS, nap};
use anabranch_registry::{Location, Registry};
use anabranch_tls::NodeCerts;
use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};

use crate::restart;

#[derive(Args)]
pub struct NodeArgs {
    /// Where to listen. Port 0 takes any free port
    #[arg(long, default_value = "127.0.0.1:0", value_name = "HOST:PORT")]
    listen: Address,

    /// Where other nodes reach this one, if not where it listens. Port 0 stands for the port that it listens on
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<Address>,

    /// Where to serve HTTP: /healthz, /readyz and /metrics, and also a host's API or a controller's status page
    #[arg(long, value_name = "HOST:PORT")]
    http: Option<Address>,

    /// More names by which HTTP clients reach this node, such as a load balancer's. Without --certs it answers only
    /// to these, to those in --http, --listen and --advertise, to localhost and to IP addresses
    #[arg(long, value_delimiter = ',', value_parser = crate::units::item::<String>, value_name = "NAME,...")]
    http_name: Vec<String>,

    /// This machine's folder from `anabranch certs`. With it, all traffic is TLS, and clients need tokens
    // It is off because the certificates must be made first, and a node without them keeps to loopback. Give it to any
    // cluster that others can reach (journal/security.md).
    #[arg(long, global = true, value_name = "FOLDER", value_parser = |folder: &str| NodeCerts::load(folder.as_ref()))]
    certs: Option<NodeCerts>,

    /// Listen beyond loopback without --certs. Whoever can reach the node can then do anything
    // It saves the certificates, and the CPU that TLS takes. It is off so that no cluster is open by accident. Use it
    // only on a network where everyone is trusted (journal/security.md).
    #[arg(long)]
    insecure: bool,

    /// The most threads that serve requests. By default a host has one for each core, up to 32 and to one for every
    /// 500MB of --memory, and a controller has two. Both use more than one only while they need them. Other roles have one
    #[arg(long)]
    threads: Option<NonZeroUsize>,
}

impl NodeArgs {
    /// Runs `role` until it ends or the process is told to stop.
    ///
    /// Nothing is flushed on the way out: a node must survive a crash anyway, so stopping is the same thing.
    pub fn run<T>(&self, role: impl AsyncFnOnce(Env) -> Result<T>) -> Result<()> {
        let runtime = match self.threads.map_or(1, NonZeroUsize::get) {
            1 => {
                let mut runtime = Builder::new_current_thread();
                nap::when_busy(&mut runtime);
                runtime
            }
            threads => {
                let mut runtime = Builder::new_multi_thread();
                runtime.worker_threads(threads);
                runtime
            }
        };
        self.run_on(runtime, NonZeroUsize::MIN, role)
    }

    /// For a role that has [shards](Env::shard), and is told how many threads there are for them. By default it gets a thread for each core, up to `most_threads`.
    pub fn run_on_cores<T>(
        &self,
        most_threads: NonZeroUsize,
        role: impl AsyncFnOnce(Env, usize) -> Result<T>,
    ) -> Result<()> {
        let cores = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        let mut runtime = Builder::new_current_thread();
        nap::when_busy(&mut runtime);
        let threads = self.threads.unwrap_or(cores.min(most_threads));
        ensure!(threads.get() <= MOST_THREADS, "a node can have at most {MOST_THREADS} --threads");
        self.run_on(runtime, threads, async |env| role(env, threads.get()).await)
    }

    /// For a role whose tasks spend their time in brief writes to a disk. It takes no naps, and `role` should spawn its work.
    pub fn run_with_standby<T>(&self, role: impl AsyncFnOnce(Env) -> Result<T>) -> Result<()> {
        if self.threads > Some(NonZeroUsize::MIN) {
            return self.run(role);
        }
        raise_descriptor_limit();
        let runtime =
            anabranch_platform::run_with_standby(Builder::new_current_thread().enable_all().build()?)?;
        runtime.block_on(until_stopped(NonZeroUsize::MIN, async |env| {
            role(env.with_tls(self.certs.clone())).await
        }))
    }

    fn run_on<T>(
        &self,
        runtime: Builder,
        threads: NonZeroUsize,
        role: impl AsyncFnOnce(Env) -> Result<T>,
    ) -> Result<()> {
        raise_descriptor_limit();
        run_until_stopped(runtime, threads, async |env| role(env.with_tls(self.certs.clone())).await)
    }

    pub fn certs(&self) -> Option<&NodeCerts> {
        self.certs.as_ref()
    }

    /// Takes the address that a listener got, since a name might stand for any.
    pub fn require_safe(&self, bound: &Address) -> Result<()> {
        ensure!(
            self.certs.is_some()
                || self.insecure
                || bound.host().parse().is_ok_and(|ip: IpAddr| ip.is_loopback()),
            "{bound} is open to other machines; give --certs (see `anabranch certs`), or else --insecure"
        );
        Ok(())
    }

    pub async fn listen(&self, env: &Env) -> Result<Box<dyn Listener>> {
        let listener = bind(env, "listen", &self.listen)
            .await
            .with_context(|| format!("cannot listen on {}", self.listen))?;
        self.require_safe(&listener.address())?;
        if let Some(certs) = &self.certs {
            // The registry and the file store advertise nothing, and so may listen at a name that they lack.
            certs.keep_renewed(self.advertised(&*listener).ok().map(|address| address.host().into()))?;
        }
        Ok(listener)
    }

    /// Serves `routes` for as long as the process runs, if --http is given.
    pub async fn serve_http(&self, env: &Env, registry: Option<&Registry>, routes: Router) -> Result<()> {
        let Some(address) = &self.http else { return Ok(()) };
        let listener =
            bind(env, "http", address).await.with_context(|| format!("cannot serve HTTP on {address}"))?;
        self.require_safe(&listener.address())?;
        let guard = self.certs().map(|certs| Guard::new(env, certs, registry));
        let routes = match guard {
            Some(_) => routes,
            None => {
                let names =
                    [address, &self.listen].into_iter().chain(&self.advertise).map(|it| it.host().into());
                anabranch_http::refuse_web_pages(routes, names.chain(self.http_name.clone()).collect())
            }
        };
        tracing::info!(address = %listener.address(), "serving HTTP");
        env.spawn(anabranch_http::serve(env.clone(), listener, guard, routes)).detach();
        Ok(())
    }

    /// The address to give other nodes.
    pub fn advertised(&self, listener: &dyn Listener) -> Result<Address> {
        let bound = listener.address();
        let split = |address: &'_ Address| {
            let (host, port) = address.as_str().rsplit_once(':').expect("an address is host:port");
            (host.to_owned(), port.to_owned())
        };
        let is_certified =
            |host: &str| self.certs.as_ref().is_none_or(|it| it.names(host.trim_matches(['[', ']'])));
        let own = if is_certified(bound.host()) { &bound } else { &self.listen };
        let (host, port) = split(self.advertise.as_ref().unwrap_or(own));
        if ["0.0.0.0", "[::]"].contains(&host.as_str()) {
            bail!("other nodes cannot reach this one at {host}; give its name or address with --advertise");
        }
        if !is_certified(&host) {
            bail!(
                "other nodes would reach this one at {host}, which its certificate does not name; give --advertise a name that it has, or renew it with `anabranch certs`"
            );
        }
        Ok(format!("{host}:{}", if port == "0" { split(&bound).1 } else { port }).parse()?)
    }
}

/// Runs `work` until it ends, or until Ctrl-C or SIGTERM. [`Env::real_with_threads`] explains `threads`.
pub(crate) fn run_until_stopped<T>(
    mut runtime: Builder,
    threads: NonZeroUsize,
    work: impl AsyncFnOnce(Env) -> Result<T>,
) -> Result<()> {
    let runtime = runtime.enable_all().build()?;
    let outcome = runtime.block_on(until_stopped(threads, work));
    match threads.get() {
        1 => runtime.shutdown_background(),
        // The other threads run on until the process ends, and must not find the tasks that they await gone.
        _ => std::mem::forget(runtime),
    }
    outcome
}

async fn until_stopped<T>(threads: NonZeroUsize, work: impl AsyncFnOnce(Env) -> Result<T>) -> Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let (env, express) = Env::real_with_threads(threads)?;
    tokio::select! {
        biased;
        ended = work(env.clone()) => ended.map(drop),
        () = express => unreachable!("it lasts as long as the env"),
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    }
}

pub(crate) async fn bind(env: &Env, flag: &str, wanted: &Address) -> std::io::Result<Box<dyn Listener>> {
    let listener = env.listen(restart::former_address(flag).as_ref().unwrap_or(wanted)).await?;
    restart::keep_address(flag, &listener.address());
    Ok(listener)
}

pub(crate) fn raise_descriptor_limit() {
    if let Err(error) = anabranch_platform::raise_descriptor_limit(u64::MAX) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// Tells whoever started the node that it is serving, and where. It is the only line on stdout.
pub fn announce(address: &Address) {
    if !restart::has_happened() {
        // No one need be reading.
        writeln!(std::io::stdout(), "listening on {address}").ok();
    }
}

#[derive(Args)]
pub struct RegistryArgs {
    /// The registry: host:port for the embedded one, or etcd://host:port,host:port,host:port[/prefix]. Write a member as ZONE=host:port, and the nodes of that zone use it
    #[arg(long, value_name = "LOCATION")]
    registry: Location,
}

impl RegistryArgs {
    pub fn connect(&self, env: &Env) -> Registry {
        self.registry.connect(env)
    }

    pub fn connect_from(&self, env: &Env, zone: Option<&Zone>) -> Registry {
        self.registry.connect_from(env, zone)
    }
}

/// Runs a node until it ends, or until an upgrade that it had no part in has been finalised.
pub async fn while_current<T>(registry: &Registry, node: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        biased;
        ended = node => ended,
        error = registry.follow_level() => Err(error.into()),
    }
}
