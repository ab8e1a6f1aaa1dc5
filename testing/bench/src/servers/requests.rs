//! Counts the requests that this machine's registry and file store get, from their metrics pages.

use std::fs;
use std::time::Duration;

use anabranch_tls::CA_FILE;
use anyhow::Result;
use futures::future::join_all;
use tokio::sync::oneshot;

use crate::certs::MachineCerts;
use crate::history::{Notes, Program};
use crate::store::Address;

/// Looking costs the servers CPU. What a server counted since the last look is lost if it crashes.
const LOOK_EVERY: Duration = Duration::from_secs(10);
const ANSWER_WITHIN: Duration = Duration::from_secs(5);

/// A count of requests on one server's page.
pub struct Counter {
    program: Program,
    url: String,
    metric: &'static str,
    last: Option<u64>,
    total: u64,
}

impl Counter {
    pub fn of_node(program: Program, http: &Address, is_secure: bool) -> Self {
        let url = format!("{}://{http}/metrics", if is_secure { "https" } else { "http" });
        Self { program, url, metric: "anabranch_requests_served_total", last: None, total: 0 }
    }

    pub fn of_etcd(http: &Address) -> Self {
        Self { metric: "grpc_server_msg_received_total", ..Self::of_node(Program::Registry, http, false) }
    }

    async fn look(&mut self, client: &reqwest::Client) -> Result<()> {
        let page = client.get(&self.url).send().await?.error_for_status()?.text().await?;
        self.record(&page);
        Ok(())
    }

    /// A count that has fallen began again at a restart.
    fn record(&mut self, page: &str) {
        let values = page.lines().filter(|line| line.starts_with(self.metric));
        let count =
            values.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum::<f64>() as u64;
        self.total += self.last.replace(count).map_or(0, |last| count.checked_sub(last).unwrap_or(count));
    }
}

pub fn http_client(certs: Option<MachineCerts>) -> Result<reqwest::Client> {
    #[expect(
        deprecated,
        reason = "the provider with post-quantum key exchange needs more than a C compiler"
    )]
    rustls::crypto::ring::default_provider().install_default().ok();
    let authority = certs.map(|certs| fs::read(certs.folder.join(CA_FILE))).transpose()?;
    let authority = reqwest::Certificate::from_pem_bundle(&authority.unwrap_or_default())?;
    Ok(reqwest::Client::builder().no_proxy().timeout(ANSWER_WITHIN).tls_certs_only(authority).build()?)
}

/// Counts from now until the sender of `stop` is dropped.
pub async fn count(
    mut counters: Vec<Counter>,
    certs: Option<MachineCerts>,
    mut stop: oneshot::Receiver<()>,
) -> Result<Notes> {
    let client = http_client(certs)?;
    // A server that a fault has stopped gives no answer, and is counted at a later look.
    let mut is_last = false;
    loop {
        join_all(counters.iter_mut().map(|counter| counter.look(&client))).await;
        if is_last {
            break;
        }
        is_last = tokio::time::timeout(LOOK_EVERY, &mut stop).await.is_ok();
    }
    let total = |program| counters.iter().filter(|it| it.program == program).map(|it| it.total).sum();
    Ok(Notes {
        registry_requests: total(Program::Registry),
        storage_requests: total(Program::FileStore),
        ..Notes::default()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_are_summed_over_labels_and_lives_from_the_first_look() {
        let mut counter = Counter::of_etcd(&"localhost:1".parse().unwrap());
        for (ranges, puts) in [("100", "5"), ("1.1e+03", "7"), ("30", "0")] {
            let metric = counter.metric;
            counter.record(&format!(
                "# TYPE {metric} 9\n{metric}{{a}} {ranges}\nother 9\n{metric}{{b}} {puts}\n"
            ));
        }
        assert_eq!(counter.total, 1032);
    }
}
