//! Looks at what the log servers really have, by reading it from them. It shares no logic with the ledger.
//!
//! No fault reaches the auditor's own links. Each answer is `Ok`, or says what is lacking.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{ContainerId, LedgerNumber, LogId, Lsn, NodeName};
use anabranch_registry::records::{JournalMark, Ledger, LogRecord, LogServerRecord, Member};
use anabranch_registry::{Backend, Registry};
use anabranch_wire::calls::log_server::{EntryInfo, GetReplicaStatus, Parts, Read, ReplicaStatus};
use anabranch_wire::rpc::{Peer, PeerSettings, Peers};

use crate::Cluster;
use crate::cluster::address_of;

const PATIENCE: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(500);

type Verdict<T = ()> = Result<T, String>;

pub struct Auditor {
    cluster: Arc<Cluster>,
    backend: Arc<dyn Backend>,
    peers: Peers,
}

impl Auditor {
    pub fn new(cluster: &Arc<Cluster>) -> Self {
        let peers = Peers::new(
            &cluster.world.env(),
            PeerSettings { cluster: Some(cluster.id), rpc_timeout: PATIENCE },
        );
        Self { cluster: cluster.clone(), backend: cluster.registry.sound_path(), peers }
    }

    /// Every ledger, open or closed, has as many copies as there are servers left for. But no zone of three has a
    /// majority of an open ledger's.
    pub async fn all_copies(&self) -> Verdict {
        let copies = self.cluster.shape.copies.min(self.cluster.surviving_log_servers().count());
        let shape = &self.cluster.shape;
        let most_in_a_zone = if self.zones_known().await? < 3 { shape.copies } else { shape.copies / 2 };
        let within_limits = |servers: Vec<NodeName>| {
            let mut by_zone = BTreeMap::<_, usize>::new();
            servers.iter().for_each(|it| *by_zone.entry(shape.zone_of(it.as_str())).or_default() += 1);
            by_zone.into_values().map(|count| count.min(most_in_a_zone)).sum::<usize>()
        };
        let possible = within_limits(self.cluster.surviving_log_servers().map(|it| it.name()).collect());
        for (log, record) in self.logs().await? {
            let members = record.ledgers.last().map_or(&[][..], |open| &open.members);
            if within_limits(members.iter().map(|it| it.server.clone()).collect()) < copies.min(possible) {
                return Err(format!("the open ledger of {log} has only {members:?}"));
            }
            if within_limits(members.iter().map(|it| it.server.clone()).collect()) < members.len() {
                return Err(format!("one zone has a quorum of the open ledger of {log}: {members:?}"));
            }
            for member in members {
                self.unrestarted(log, member).await?;
            }
            self.closed_ledgers_whole(log, &record, copies).await?;
        }
        Ok(())
    }

    /// No log server uses more than this.
    pub async fn room_freed(&self, most_used_bytes: u64) -> Verdict {
        for server in self.cluster.surviving_log_servers() {
            let room = self.survey(&server.name()).await?.room;
            if room.total_bytes - room.free_bytes > most_used_bytes {
                return Err(format!("{} is left with {room:?}", server.node));
            }
        }
        Ok(())
    }

    /// Waits until no entry is any the worse for what `victim` has lost so far.
    ///
    /// A roll that counted on the victim may still be on its way to the registry, so each log must first have
    /// gone on to another ledger.
    pub(crate) async fn wait_until_made_good(&self, victim: &NodeName) {
        let open = |record: &LogRecord| record.ledgers.last().map(|open| open.number);
        let mut first_seen = BTreeMap::new();
        'audit: loop {
            self.cluster.world.sleep(RETRY_AFTER).await;
            let Ok(logs) = self.logs().await else { continue };
            let moved_on =
                logs.iter().filter(|(log, now)| *first_seen.entry(*log).or_insert(open(now)) != open(now));
            if moved_on.count() < logs.len().max(1) {
                continue;
            }
            for (log, record) in &logs {
                let members = &record.ledgers.last().expect("it has moved on").members;
                if let Some(member) = members.iter().find(|member| member.server == *victim)
                    && self.unrestarted(*log, member).await.is_err()
                {
                    continue 'audit;
                }
                if self.closed_ledgers_whole(*log, record, self.cluster.shape.copies).await.is_err() {
                    continue 'audit;
                }
            }
            return;
        }
    }

    /// Whether every log server has run, and some log has a ledger.
    pub(crate) async fn is_in_use(&self) -> bool {
        let marks =
            Registry::new(&self.cluster.world.env(), self.backend.clone()).list::<JournalMark>().await;
        marks.is_ok_and(|marks| marks.entries.len() == self.cluster.log_servers.len())
            && self.logs().await.is_ok_and(|logs| logs.iter().any(|(_, log)| !log.ledgers.is_empty()))
    }

    /// Waits until `server` has been seen to note a new position this many times.
    pub(crate) async fn wait_for_marks(&self, server: &NodeName, times: usize) {
        let (registry, mut seen) =
            (Registry::new(&self.cluster.world.env(), self.backend.clone()), Vec::new());
        while seen.len() <= times {
            if let Ok(Some(mark)) = registry.get::<JournalMark>(server).await {
                seen.push((mark.value.identity, mark.value.position));
                seen.dedup();
            }
            self.cluster.world.sleep(RETRY_AFTER).await;
        }
    }

    /// The cluster cannot know of a zone whose only server was lost for good before it had registered.
    async fn zones_known(&self) -> Verdict<usize> {
        let registry = Registry::new(&self.cluster.world.env(), self.backend.clone());
        let registered = registry.list::<LogServerRecord>().await.map_err(|error| error.to_string())?.entries;
        let surviving = self.cluster.surviving_log_servers().map(|it| it.name());
        let names = registered.into_iter().map(|(_, it)| it.value.name).chain(surviving);
        Ok(BTreeSet::from_iter(names.map(|it| self.cluster.shape.zone_of(it.as_str()))).len())
    }

    async fn logs(&self) -> Verdict<Vec<(LogId, LogRecord)>> {
        let registry = Registry::new(&self.cluster.world.env(), self.backend.clone());
        let logs = registry.list::<LogRecord>().await.map_err(|error| error.to_string())?.entries;
        Ok(logs
            .into_iter()
            .map(|(log, record)| (log.parse().expect("it names a log"), record.value))
            .collect())
    }

    async fn unrestarted(&self, log: LogId, Member { server, identity }: &Member) -> Verdict {
        let is_bound = self.survey(server).await?.identity.boot == identity.boot;
        is_bound
            .then_some(())
            .ok_or(format!("the open ledger of {log} is bound to an earlier boot of {server}"))
    }

    async fn closed_ledgers_whole(&self, log: LogId, record: &LogRecord, copies: usize) -> Verdict {
        for (ledger, next) in record.ledgers.iter().zip(record.ledgers.iter().skip(1)) {
            let Ledger { number, first, members, stand_ins, .. } = ledger;
            let entries = *first.max(&record.start)..next.first;
            let mut whole = BTreeMap::new();
            for server in members.iter().map(|member| &member.server).chain(stand_ins) {
                whole.extend(
                    self.read(server, log, *number, entries.clone()).await.map(|copy| (server, copy)),
                );
            }
            let agree = whole.values().zip(whole.values().skip(1)).all(|(one, other)| one == other);
            assert!(agree, "the copies of ledger {number} of {log} differ");
            if whole.len() < copies && !entries.is_empty() {
                return Err(format!(
                    "only {:?} have all of {entries:?} of {log}, in {ledger:?}",
                    whole.keys()
                ));
            }
        }
        Ok(())
    }

    async fn read(
        &self,
        server: &NodeName,
        log: LogId,
        ledger: LedgerNumber,
        mut entries: Range<Lsn>,
    ) -> Option<Vec<EntryInfo>> {
        let mut copy = Vec::new();
        while !entries.is_empty() {
            let read =
                Read { log, ledger, entries: entries.clone(), parts: Parts::Whole, max_bytes: 1 << 20 };
            let some = self.peer(server).call(&read).await.ok()?;
            entries.start = some.last()?.lsn.next();
            copy.extend(some);
        }
        Some(copy)
    }

    /// Asks about a log that does not exist, since a server takes a survey for a sign of that log's owner.
    async fn survey(&self, server: &NodeName) -> Verdict<ReplicaStatus> {
        let survey = GetReplicaStatus::of(LogId::Container(ContainerId(u32::MAX)));
        self.peer(server).call(&survey).await.map_err(|error| error.to_string())
    }

    fn peer(&self, server: &NodeName) -> Peer {
        self.peers.get(&address_of(&self.cluster.world.node(server.as_str())))
    }
}
