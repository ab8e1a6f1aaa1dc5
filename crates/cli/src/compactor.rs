//! Runs a host's compactor on a thread of its own, so that no append waits behind it.

use anabranch_client::Compactor;
use anabranch_ledger::Node;
use anabranch_platform::Env;
use anabranch_tls::NodeCerts;
use anyhow::Result;

/// Its table of keys then takes under a tenth of the host's memory, even while it grows.
const MEMORY_BYTES_PER_KEY: u64 = 1024;

pub fn start(host: &Node, certs: Option<NodeCerts>, memory_bytes: u64) -> Result<()> {
    let max_keys = (memory_bytes / MEMORY_BYTES_PER_KEY) as usize;
    let compactor = Compactor { host: host.name.clone(), address: host.address.clone(), max_keys };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let run = move || runtime.block_on(async { compactor.run(Env::real().with_tls(certs)).await });
    std::thread::Builder::new().name("compactor".into()).spawn(run)?;
    Ok(())
}
