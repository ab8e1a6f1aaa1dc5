//! What every user's command has in common: a client, and a way to print.

use std::time::Duration;

use anabranch_client::{Client, Settings};
use anabranch_model::Address;
use anabranch_platform::Env;
use anyhow::{Result, anyhow};
use clap::Args;
use futures::future::select_ok;
use tokio::runtime::Builder;

use crate::output::Output;
use crate::units;

/// Where `anabranch up` puts its first host.
pub const DEFAULT_ADDRESS: &str = "localhost:7400";

#[derive(Args)]
#[command(next_help_heading = "Common options")]
pub struct ClientArgs {
    /// Any of the cluster's hosts
    #[arg(long, global = true, value_delimiter = ',', default_value = DEFAULT_ADDRESS, value_name = "HOST:PORT,...")]
    connect: Vec<Address>,

    /// How long to wait for a cluster that is there, but cannot answer or take a write yet
    #[arg(long, global = true, value_parser = units::duration, default_value = "60s", value_name = "DURATION")]
    wait: Duration,

    /// Use JSON, with one value on each line
    #[arg(long, global = true)]
    pub json: bool,
}

impl ClientArgs {
    pub fn run(&self, command: impl AsyncFnOnce(&Env, Client, Output) -> Result<()>) -> Result<()> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let outcome = runtime.block_on(async {
            let env = Env::real();
            self.require_a_host(&env).await?;
            let deadline = Some(self.wait);
            let settings =
                Settings { call_deadline: deadline, write_deadline: deadline, ..Settings::default() };
            let client = Client::connect_with(&env, &self.connect, settings).await?;
            command(&env, client, Output { json: self.json }).await
        });
        // A thread may be waiting for input that never comes.
        runtime.shutdown_background();
        outcome
    }

    /// The client would wait for a host to come back. Someone at a terminal would rather be told.
    async fn require_a_host(&self, env: &Env) -> Result<()> {
        let reached = select_ok(self.connect.iter().map(|address| Box::pin(env.connect(address))));
        let reason = match env.timeout(self.wait, reached).await {
            Some(Ok(_)) => return Ok(()),
            Some(Err(error)) => error.to_string(),
            None => "no answer".into(),
        };
        let addresses = self.connect.iter().map(Address::as_str).collect::<Vec<_>>().join(",");
        Err(anyhow!(
            "no cluster is running at {addresses}: {reason}. Start one with `anabranch up`, or name one with --connect"
        ))
    }
}
