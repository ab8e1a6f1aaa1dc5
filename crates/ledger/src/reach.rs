//! How much a process reaches of what a takeover of a log needs.
//!
//! An owner and those that might replace it measure this in the same way. So trouble that all of them share, such as
//! a slow registry or a server that is gone, makes none of them look better than another.

use std::pin::pin;

use anabranch_model::{Error, LogId, Lsn, NodeName, Result};
use anabranch_registry::records::{Ledger, LogRecord};
use anabranch_wire::calls::health::{Component, Reach};
use anabranch_wire::calls::log_server::GetAcknowledged;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;

use crate::LogClient;
use crate::settings::quorum;

/// A server that has just returned must answer this many times, so that the owner has had time to find it too.
const STEADY_ROUNDS: usize = 3;

impl LogClient {
    /// Whether all that a takeover of `log` needs answers: the registry, most keepers, and a quorum of its servers.
    pub async fn reaches(&self, log: LogId) -> bool {
        let (found, has_keepers) = futures::join!(find_acknowledged(self, log), self.reaches_keepers());
        found.is_ok() && has_keepers
    }

    /// With `believe_after`, a takeover can do without them.
    async fn reaches_keepers(&self) -> bool {
        self.settings.believe_after.is_some() || self.keepers.answer(|it| self.prompt_peer(it)).await
    }

    pub async fn reaches_promptly(&self, log: LogId) -> bool {
        self.env.timeout(self.settings.rpc_timeout / 4, self.reaches(log)).await == Some(true)
    }

    /// Keeps telling `report` whether `log` is within reach. Answers that come late are allowed for from then on.
    pub async fn watch_reach(&self, log: LogId, report: impl Fn(bool)) -> std::convert::Infallible {
        let mut allowed = self.settings.rpc_timeout / 4;
        loop {
            self.env.sleep(self.settings.rpc_timeout / 10).await;
            let (began, mut probe) = (self.env.now(), pin!(self.reaches(log)));
            let found = match self.env.timeout(allowed, &mut probe).await {
                Some(found) => found,
                None => {
                    report(false);
                    probe.await
                }
            };
            if found {
                allowed = allowed.max(2 * (self.env.now() - began));
            }
            report(found);
        }
    }

    /// Asks every member of the open ledger, and waits for each to answer or fail.
    pub async fn reach(&self, log: LogId) -> Reach {
        let Ok(record) = self.registry.get::<LogRecord>(&log).await else { return Reach::NONE };
        let Some(open) = record.as_ref().and_then(|it| it.value.ledgers.last()) else { return Reach::ALL };
        let members = join_all(open.members.iter().map(|member| ask(self, log, open, &member.server)));
        let (answers, enough, has_keepers) =
            futures::join!(members, ask_quorum(self, log, open), self.reaches_keepers());
        Reach::new(enough.is_ok() && has_keepers && !self.cannot_write(), answers.iter().map(Result::is_ok))
    }

    /// The members of the open ledger that fail to answer. None is named without the registry.
    pub async fn members_out_of_reach(&self, log: LogId) -> Vec<NodeName> {
        let record = self.registry.get::<LogRecord>(&log).await.ok().flatten();
        let Some(open) = record.as_ref().and_then(|it| it.value.ledgers.last()) else { return Vec::new() };
        let answers = join_all(open.servers().map(|server| ask(self, log, open, server))).await;
        open.servers().zip(answers).filter(|(_, answer)| answer.is_err()).map(|it| it.0.clone()).collect()
    }

    /// What has been within reach throughout a second or more.
    pub async fn steady_reach(&self, log: LogId) -> Reach {
        let mut steady = Reach::ALL;
        for _ in 0..STEADY_ROUNDS {
            self.env.sleep(self.settings.rpc_timeout / 2).await;
            steady = steady.intersection(self.reach(log).await);
        }
        steady
    }
}

/// The log's record, how far it is known to be acknowledged, and the servers that said so. `None` if it has no ledger.
pub(crate) async fn find_acknowledged(
    client: &LogClient,
    log: LogId,
) -> Result<Option<(LogRecord, Lsn, Vec<NodeName>)>> {
    if client.cannot_write() {
        return Err(Error::Unavailable("the registry does not answer writes".into()));
    }
    let Some(record) = client.registry.get::<LogRecord>(&log).await?.map(|it| it.value) else {
        return Ok(None);
    };
    let Some(open) = record.ledgers.last() else { return Ok(None) };
    let (acknowledged, servers) = ask_quorum(client, log, open).await?;
    let end = acknowledged.max(open.first).max(record.checkpoint);
    Ok(Some((record, end, servers)))
}

/// How far the first quorum of servers to answer has been told that `ledger` is acknowledged, and the members among them.
///
/// A ledger that is short of members is fenced with as many fewer answers. Other servers then make up the quorum.
async fn ask_quorum(client: &LogClient, log: LogId, ledger: &Ledger) -> Result<(Lsn, Vec<NodeName>)> {
    let is_member = |server: &NodeName| ledger.members.iter().any(|member| member.server == *server);
    let vacancies = ledger.copies - ledger.members.len();
    // While a zone is down every ledger is short, so only the nearest are asked.
    let nearest = if vacancies > 0 { client.nearest_servers() } else { Vec::new() };
    let others = nearest.iter().filter(|server| !is_member(server));
    let servers = ledger.members.iter().map(|member| &member.server).chain(others);
    let mut answers = FuturesUnordered::new();
    for server in servers {
        answers.push(async move { (ask(client, log, ledger, server).await, server) });
    }
    let (mut acknowledged, mut members, mut spares) = (Lsn(0), Vec::new(), 0);
    while members.len() + spares.min(vacancies) < quorum(ledger.copies) {
        let too_few = || Error::Unavailable(format!("too few of the servers of log {log} answer"));
        match answers.next().await.ok_or_else(too_few)? {
            (Ok(lsn), server) if is_member(server) => {
                acknowledged = acknowledged.max(lsn);
                members.push(server.clone());
            }
            (answer, _) => spares += usize::from(answer.is_ok()),
        }
    }
    Ok((acknowledged, members))
}

async fn ask(client: &LogClient, log: LogId, ledger: &Ledger, server: &NodeName) -> Result<Lsn> {
    let (sent, request) = (client.env.now(), GetAcknowledged { log, ledger: ledger.number });
    let answer = client.prompt_peer(server)?.call(&request).await;
    client.links.record(&Component::LogServer(server.clone()), sent, answer.is_ok());
    answer
}
