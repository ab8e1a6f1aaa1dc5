//! `anabranch-bench load`.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::Args;

use super::args::PartArgs;
use super::lead::lead;
use super::raise_file_limit;
use crate::certs::MachineCerts;
use crate::history::Part;
use crate::load::{self, Share};
use crate::store::{Address, Credentials, Entrance};
use crate::threads::block_on;

const SERVERS_START_WITHIN: Duration = Duration::from_secs(600);

#[derive(Args)]
pub struct Load {
    #[command(flatten)]
    part: PartArgs,

    /// Hosts for clients to start from. Each listens on its machine's first port
    #[arg(long, value_delimiter = ',', required = true, value_name = "HOST:PORT,...")]
    hosts: Vec<Address>,

    /// Among how many the load is shared. By default, `client_machines`
    #[arg(long)]
    parts: Option<u32>,

    /// For the first part: the earliest time 0, in seconds since 1970. By default, as soon as all are ready
    #[arg(long, default_value = "0", value_name = "SECONDS")]
    start_at: u64,
}

impl Load {
    pub fn run(self) -> Result<()> {
        let PartArgs { workload, index, director, history: folder, certs } = self.part;
        let workload = workload.read()?;
        let share = Share { index, parts: self.parts.unwrap_or(workload.client_machines) };
        ensure!(
            index < share.parts,
            "--index must be below the number of load parts, which is {}",
            share.parts
        );
        let sockets = load::sockets(&workload) / u64::from(share.parts);
        ensure!(
            sockets < raise_file_limit()?,
            "each part needs about {sockets} open files; use more --parts"
        );
        let credentials = match certs {
            Some(folder) => Some(credentials(&MachineCerts::find(&folder, None)?, &self.hosts)?),
            None => Credentials::from_environment()?,
        };
        let entrance = Entrance { hosts: self.hosts, credentials };
        let history = if index == 0 {
            let listener = std::net::TcpListener::bind(director.as_str());
            let listener = listener.with_context(|| format!("cannot listen on {director}"))?;
            let not_before = SystemTime::UNIX_EPOCH + Duration::from_secs(self.start_at);
            lead(&workload, share, entrance, &director, listener, workload.hosts, not_before)?
        } else {
            block_on(load::run(workload.clone(), share, entrance, &director))?
        };
        history.save(&workload, &folder.join(Part::Load(index).to_string()))
    }
}

fn credentials(certs: &MachineCerts, hosts: &[Address]) -> Result<Credentials> {
    let token = block_on(async {
        let token = tokio::time::timeout(SERVERS_START_WITHIN, certs.create_token(hosts)).await;
        token.with_context(|| format!("the store gave no token within {SERVERS_START_WITHIN:?}"))?
    })?;
    Ok(certs.node.credentials_for(token))
}
