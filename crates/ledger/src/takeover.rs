//! Ends the last owner's ledger and opens the next.
//!
//! Fence its members; find where it ends (`absence`); copy to a quorum the entries that may lack one, so that they
//! are as safe as acknowledged ones; then close it and open a new ledger in one write to the registry. No step
//! waits for more servers than it needs.

use std::ops::Range;
use std::time::Duration;

use anabranch_model::{Error, LogId, Lsn, NodeName, OwnerEpoch, Result};
use anabranch_registry::records::{JournalMark, Ledger, LogRecord, Member};
use anabranch_wire::calls::health::Component;
use anabranch_wire::calls::log_server::{Entry, Fence, Parts, Superseded, Survey, Tail, Urgency};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use crate::absence::Evidence;
use crate::copier::Copier;
use crate::ownership::Ownership;
use crate::ranges::missing;
use crate::read::LedgerRead;
use crate::selection::{choose, on_distinct_machines};
use crate::settings::quorum;
use crate::survey::Answers;
use crate::vigil::Vigil;
use crate::{LogClient, Stopped};

const RETRY_AFTER: Duration = Duration::from_millis(100);
/// Servers are surveyed while the old ledger is being ended, and again if that takes this long. An older answer
/// would be safe too, but a member that has gone or restarted since costs a roll.
const ANSWERS_KEPT: Duration = Duration::from_millis(250);
/// A server that takes this long over its copies is tried again, with whatever others have come up since.
const WRITE_BACK_PATIENCES: u32 = 10;

/// Gives the survey by which the new ledger's members were chosen.
pub(crate) async fn open_next_ledger(
    client: &LogClient,
    log: LogId,
    ownership: &mut Ownership,
    waiting: &(dyn Fn(String) + Sync),
) -> Result<Answers, Stopped> {
    let record = ownership.record().clone();
    let takeover = Takeover { client, log, epoch: record.owner.epoch, record: &record, waiting };
    let (copies, began) = (client.settings.copies, client.env.now());
    let survey = takeover.survey(quorum(copies)).map(Ok);
    let ((first, stand_ins), answers) = futures::try_join!(takeover.settle(), survey)?;
    let recent = (client.env.now() < began + ANSWERS_KEPT).then_some(answers);
    let (members, answers) = takeover.choose_members(recent).await;
    require_current_registry(client, &answers).await?;
    let next =
        Ledger { number: ownership.next_ledger_number(), first, copies, members, stand_ins: Vec::new() };
    let close_and_open = |record: &mut LogRecord| {
        if let Some(closed) = record.ledgers.last_mut() {
            closed.stand_ins = stand_ins;
        }
        record.ledgers.push(next);
    };
    ownership.update(close_and_open).await?;
    Ok(answers)
}

/// A stale registry would have the log end where an older ledger did. Each server that has answered is a witness.
///
/// The answers need only be later than the claim. A registry that loses the claim refuses the next write.
async fn require_current_registry(client: &LogClient, answers: &Answers) -> Result<()> {
    let marks = client.registry.list_patiently::<JournalMark>().await?.entries;
    answers.iter().try_for_each(|(server, holdings)| {
        let found = marks.iter().find(|(name, _)| name == server.as_str()).map(|(_, mark)| mark.value);
        JournalMark::require(found, server, holdings.mark)
    })
}

struct Takeover<'a> {
    client: &'a LogClient,
    log: LogId,
    epoch: OwnerEpoch,
    record: &'a LogRecord,
    waiting: &'a (dyn Fn(String) + Sync),
}

impl Takeover<'_> {
    /// Gives the open ledger's end, once all before it is on a quorum, and the stand-ins that it took.
    async fn settle(&self) -> Result<(Lsn, Vec<NodeName>), Stopped> {
        let Some(ledger) = self.record.ledgers.last() else { return Ok((Lsn(0), Vec::new())) };
        let LogClient { env, settings, .. } = self.client;
        self.client.roster_known().await;
        let mut evidence = Evidence::new(ledger, self.record.checkpoint);
        let fence =
            |server: NodeName, delay| async move { (self.fence(ledger, &server, delay).await, server) };
        let mut fences: FuturesUnordered<_> =
            ledger.members.iter().map(|member| fence(member.server.clone(), None)).collect();
        let mut vigil = Vigil::new(settings, env.now());
        loop {
            let (answer, server) = fences.next().await.expect("every member is asked again and again");
            match answer {
                Ok(Ok(tail)) => {
                    vigil.note_answer(&server, env.now());
                    evidence.add(server.clone(), tail);
                }
                Ok(Err(Superseded)) => return Err(Stopped::Superseded(self.epoch.next())),
                Err(error) => {
                    tracing::debug!(log = %self.log, %server, %error, "cannot fence");
                    if vigil.note_failure(&server, env.now()) {
                        evidence.give_up_on(&server);
                    }
                }
            }
            fences.push(fence(server, Some(RETRY_AFTER)));

            let believe = vigil.note_believable(evidence.believed_end().is_some());
            let Some(unsettled) = evidence.unsettled(believe) else {
                (self.waiting)(format!("proof of where the log ends: {}", evidence.describe()));
                continue;
            };
            match self.write_back(ledger, &evidence, unsettled.clone()).await {
                Ok(stand_ins) => {
                    env.count(if believe { "takeover_believed" } else { "takeover_certain" });
                    return Ok((unsettled.end, stand_ins));
                }
                Err(error) => (self.waiting)(format!("a quorum for the log's last entries: {error}")),
            }
        }
    }

    async fn fence(
        &self,
        ledger: &Ledger,
        server: &NodeName,
        delay: Option<Duration>,
    ) -> Result<Result<Tail, Superseded>> {
        if let Some(delay) = delay {
            self.client.env.sleep(delay).await;
        }
        let fence = Fence { log: self.log, owner: self.epoch, ledger: ledger.number };
        let sent = self.client.env.now();
        let answer = self.client.prompt_peer(server)?.call(&fence).await;
        self.client.links.record(&Component::LogServer(server.clone()), sent, answer.is_ok());
        match answer? {
            Ok(tail) if !self.client.is_current(server, tail.identity) => {
                Err(Error::Unavailable("it is not the server that the registry names".into()))
            }
            answer => Ok(answer),
        }
    }

    /// Sees that a quorum has `entries`. Gives the servers that were sent them and are not members.
    async fn write_back(
        &self,
        ledger: &Ledger,
        evidence: &Evidence<'_>,
        entries: Range<Lsn>,
    ) -> Result<Vec<NodeName>> {
        let LogClient { env, settings, .. } = self.client;
        let has_all = |server: &NodeName| {
            evidence.tail(server).is_some_and(|tail| missing(entries.clone(), tail.held.clone()).is_empty())
        };
        let needed = quorum(ledger.copies);
        if entries.is_empty() || ledger.servers().filter(|server| has_all(server)).count() >= needed {
            return Ok(Vec::new());
        }
        env.count("takeover_wrote_back");
        let (copies, answers) =
            futures::join!(self.read(ledger, evidence, entries.clone()), self.survey(needed));
        let copies = copies?;

        let is_member = |server: &NodeName| ledger.servers().any(|member| member == server);
        let mut targets = self.client.candidates(&answers);
        targets.sort_by_key(|target| !is_member(&target.member.server));
        let mut targets = on_distinct_machines(targets, |target| target.machine.clone());
        targets.truncate(ledger.copies);

        let copier = Copier {
            client: self.client,
            log: self.log,
            owner: self.epoch,
            ledger: ledger.number,
            acknowledged: entries.start,
            urgency: Urgency::Relief,
        };
        let give = |member: Member| {
            let (copier, copies, has_all) = (&copier, &copies, &has_all);
            async move { has_all(&member.server) || copier.send(&member, copies).await.is_ok() }
        };
        let sends: FuturesUnordered<_> = targets.iter().map(|target| give(target.member.clone())).collect();
        let successes = sends.filter(|stored| std::future::ready(*stored)).take(needed).count();
        if env.timeout(settings.patience * WRITE_BACK_PATIENCES, successes).await != Some(needed) {
            return Err(Error::Unavailable("too few log servers took copies".into()));
        }
        Ok(targets
            .into_iter()
            .map(|target| target.member.server)
            .filter(|server| !is_member(server))
            .collect())
    }

    async fn read(
        &self,
        ledger: &Ledger,
        evidence: &Evidence<'_>,
        entries: Range<Lsn>,
    ) -> Result<Vec<Entry>> {
        let mut servers: Vec<_> = ledger.servers().cloned().collect();
        servers.sort_by_key(|server| std::cmp::Reverse(evidence.tail(server).map(|tail| tail.end)));
        let source = LedgerRead { client: self.client, log: self.log, ledger: ledger.number, servers };
        let mut read = Vec::new();
        while (read.len() as u64) < entries.end - entries.start {
            read.extend(
                source.read(entries.start + read.len() as u64..entries.end, Parts::Whole, u64::MAX).await?,
            );
        }
        Ok(read)
    }

    /// Waits until a quorum can be had. Gives the next ledger's members, and the survey by which they were chosen.
    async fn choose_members(&self, mut recent: Option<Answers>) -> (Vec<Member>, Answers) {
        let copies = self.client.settings.copies;
        let needed = quorum(copies);
        loop {
            let answers = match recent.take() {
                Some(answers) => answers,
                None => self.survey(needed).await,
            };
            if let Some(chosen) = choose(self.client.candidates(&answers), copies) {
                return (chosen.into_iter().map(|candidate| candidate.member).collect(), answers);
            }
            (self.waiting)(format!("log servers on {needed} machines; {} have answered", answers.len()));
            self.client.env.sleep(RETRY_AFTER).await;
        }
    }

    async fn survey(&self, enough: usize) -> Answers {
        self.client.roster_known().await;
        let (start, snapshot_bytes) = (self.record.log_start(), self.record.snapshot_bytes);
        self.client.survey_all(Survey { start, snapshot_bytes, ..Survey::of(self.log) }, enough).await
    }
}
