//! Runs a host's Kafka listener on a thread of its own, so that no append waits behind it.

use std::net::IpAddr;

use anabranch_kafka::{Security, Tls};
use anabranch_model::{Address, Secret};
use anabranch_platform::{Env, Socket, nap};
use anabranch_registry::Registry;
use anabranch_tls::NodeCerts;
use anabranch_wire::calls::events::ListenerInbox;
use anyhow::{Context, Result};
use clap::Args;
use futures::future::BoxFuture;
use tokio::sync::oneshot;

use crate::node::{NodeArgs, bind};

/// The listener has one part in so many of its host's memory.
const MEMORY_SHARE: u64 = 8;

struct Certificates(NodeCerts);

impl Tls for Certificates {
    fn accept(&self, socket: Socket) -> BoxFuture<'_, std::io::Result<Socket>> {
        Box::pin(self.0.accept_https(socket))
    }

    fn as_bearer(&self, env: &Env, token: Secret) -> Env {
        env.with_tls(Some(self.0.credentials_for(token)))
    }
}

#[derive(Args)]
pub struct KafkaArgs {
    /// Where to serve Kafka's clients. It takes an eighth of --memory. With --certs, they use TLS and SASL
    #[arg(long, value_name = "HOST:PORT")]
    kafka: Option<Address>,

    /// Where Kafka's clients reach this host, if not where it listens for them
    #[arg(long, requires = "kafka", value_name = "HOST:PORT")]
    kafka_advertise: Option<Address>,
}

impl KafkaArgs {
    /// What it takes of the host's.
    pub fn memory_bytes(&self, host_bytes: u64) -> u64 {
        self.kafka.as_ref().map_or(0, |_| host_bytes / MEMORY_SHARE)
    }

    /// Gives the address that clients are told, if there is a listener. `host` is that of the host itself.
    pub async fn start(
        &self,
        (host_env, registry): (&Env, &Registry),
        node: &NodeArgs,
        host: &Address,
        host_bytes: u64,
    ) -> Result<Option<(Address, ListenerInbox)>> {
        let Some(wanted) = self.kafka.clone() else { return Ok(None) };
        let (host_env, certs) = (host_env.clone(), node.certs().cloned());
        let security = certs.clone().map(|certs| Security::new(&host_env, registry, Certificates(certs)));
        let ((listening, bound), (serve, allowed)) = (oneshot::channel(), oneshot::channel());
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        nap::when_busy(&mut runtime);
        let runtime = runtime.enable_all().build()?;
        let run =
            async move {
                let (env, express) = Env::real_with_express();
                let env = env.with_tls(certs).reporting_with(&host_env);
                let listener = bind(&env, "kafka", &wanted).await;
                let address = listener.as_ref().map(|it| it.address());
                listening
                    .send(address.map_err(|error| {
                        anyhow::anyhow!("cannot serve Kafka's clients on {wanted}: {error}")
                    }))
                    .ok();
                if let (Ok(listener), Ok(settings)) = (listener, allowed.await) {
                    let Err(error) = tokio::select! {
                        biased;
                        () = express => unreachable!("it lasts as long as the env"),
                        stopped = anabranch_kafka::run(env, listener, settings, security) => stopped,
                    };
                    tracing::error!(%error, "the Kafka listener has stopped");
                }
            };
        std::thread::Builder::new().name("kafka".into()).spawn(move || runtime.block_on(run))?;
        let bound = bound.await.context("the Kafka listener did not start")??;
        node.require_safe(&bound)?;
        let advertised = self.advertised(&bound, host)?;
        tracing::info!(address = %bound, %advertised, "serving Kafka's clients");
        let defaults = anabranch_kafka::Settings::new(host.clone(), advertised.clone());
        let inbox = defaults.inbox.clone();
        serve
            .send(anabranch_kafka::Settings {
                memory_bytes: self.memory_bytes(host_bytes) as usize,
                ..defaults
            })
            .ok();
        Ok(Some((advertised, inbox)))
    }

    /// A listener on every interface is reached by the same name as its host.
    fn advertised(&self, bound: &Address, host: &Address) -> Result<Address> {
        let split = |address: &'_ Address| {
            address.as_str().rsplit_once(':').map(|(host, port)| (host.to_owned(), port.to_owned()))
        };
        let given = self.kafka_advertise.as_ref().unwrap_or(bound);
        let is_anywhere = given.host().parse().is_ok_and(|ip: IpAddr| ip.is_unspecified());
        let name = split(if is_anywhere { host } else { given }).map(|(name, _)| name);
        let port =
            [given, bound].into_iter().filter_map(split).map(|(_, port)| port).find(|port| port != "0");
        Ok(format!("{}:{}", name.unwrap_or_default(), port.unwrap_or_default()).parse()?)
    }
}
