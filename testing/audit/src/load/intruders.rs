//! Other clients of a secure cluster, which try what they have no right to, and lose the rights that they had.
//!
//! The record never says that their events were given, so one that gets in is also caught by the final read.

use std::time::Duration;

use anabranch_client::{
    Client, Error, ReadOptions, Result, Right, ScalePlan, Secret, Start, StreamSettings, WorkerOptions,
};
use strum::VariantArray;

use super::actor::{Actor, Life, Temper};
use super::api::Api;
use crate::event::{EventId, Topic};
use crate::record::{Answer, Fact};
use crate::rights::{Deed, Guise};

/// So that a host that is away does not keep it from trying the others.
const LONGEST_TRY: Duration = Duration::from_secs(2);
const PREY: Topic = Topic::Payments;

pub struct Intruder {
    pub tokens: Vec<(Guise, Option<Secret>)>,
}

impl Actor for Intruder {
    fn name(&self) -> String {
        "intruder".into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let revoked = life.rng.choice(life.shared.revoked.lock().iter()).cloned();
        let mut guises = self.tokens.clone();
        guises.extend(revoked.map(|token| (Guise::Revoked, Some(token))));
        let (guise, token) = life.rng.choice(guises).expect("there are guises");
        let mut deeds = Deed::VARIANTS.to_vec();
        life.rng.shuffle(&mut deeds);
        for deed in deeds.into_iter().filter(|&deed| !(guise == Guise::Writer && guise.may(deed))) {
            let (began, host) = (life.now(), life.rng.usize(..life.shared.access.hosts.len()));
            let result = tokio::time::timeout(LONGEST_TRY, attempt(life, host, token.as_ref(), deed)).await;
            if tried(life, guise, deed, &result.unwrap_or(Err(Error::Interrupted(String::new())))) {
                life.progressed(began);
            }
            life.pause(10..60).await;
        }
        Ok(())
    }
}

/// Makes a token, uses it at every host, and revokes it. It makes no progress until every host has shut it out.
pub struct Revoker;

impl Actor for Revoker {
    fn name(&self) -> String {
        "revoker".into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let (shared, began) = (life.shared.clone(), life.now());
        let ways = (0..shared.access.hosts.len())
            .flat_map(|host| [Deed::Read, Deed::ReadOverHttp].map(|deed| (host, deed)));
        let token = shared.mint("leaver", &[Right::Read, Right::Write], &shared.prefix).await?;
        for (host, deed) in ways.clone() {
            tried(life, Guise::Reader, deed, &attempt(life, host, Some(&token), deed).await);
        }
        let client = shared.connect_as(Temper::Patient, &shared.access.hosts, Some(&token)).await?;
        let stream = client.stream(&PREY.name(&shared.prefix)).await?;
        let mut follower = stream.reader(ReadOptions { from: Start::Tail, ..ReadOptions::default() }).await?;
        follower.next_batch().await?;

        shared.administrator().await?.revoke_token(token.hash().id()).await?;
        while follower.next_batch().await.is_ok() {}
        for (host, deed) in ways {
            while !matches!(attempt(life, host, Some(&token), deed).await, Err(Error::Denied(_))) {
                life.pause(50..100).await;
            }
        }
        // A client that has connected may go to any host, so only a refusal to connect is known to be this host's own.
        for host in shared.access.hosts.chunks(1) {
            while !matches!(
                shared.connect_as(Temper::Patient, host, Some(&token)).await,
                Err(Error::Denied(_))
            ) {
                life.pause(50..100).await;
            }
        }
        shared.revoked.lock().push(token);
        let id = EventId::first_of(shared.new_author());
        let write = async { stream.writer().write(id.key().bytes(), id.payload()).await?.await };
        tried(life, Guise::Revoked, Deed::Write, &write.await);
        life.progressed(began);
        life.pause(0..1000).await;
        Ok(())
    }
}

/// Records an attempt, and tells whether it got a firm answer.
fn tried(life: &Life, guise: Guise, deed: Deed, result: &Result<()>) -> bool {
    let answer = result.as_ref().map_or_else(Answer::from, |()| Answer::Done);
    life.record(Fact::Tried { guise, deed, answer, at: life.now() });
    matches!(answer, Answer::Done | Answer::Refused)
}

async fn attempt(life: &Life, host: usize, token: Option<&Secret>, deed: Deed) -> Result<()> {
    let shared = &life.shared;
    let id = EventId::first_of(shared.new_author());
    let api = || Api::new(shared, PREY.name(&shared.prefix), token.cloned(), LONGEST_TRY);
    match deed {
        Deed::WriteOverHttp => api().append(host, &[id], "", false).await.map(drop),
        Deed::ReadOverHttp => api().get(host, "events?limit=1").await.map(drop),
        _ => {
            let client = shared.connect_as(Temper::Patient, &shared.access.hosts[host..=host], token).await?;
            attempt_with(life, &client, id, deed).await
        }
    }
}

async fn attempt_with(life: &Life, client: &Client, id: EventId, deed: Deed) -> Result<()> {
    let name = PREY.name(&life.shared.prefix);
    let stream = || client.stream(&name);
    let txn = life.shared.transactions.lock().front().copied();
    let txn = || txn.ok_or(Error::Unavailable("there is no transaction yet".into()));
    match deed {
        Deed::Write => stream().await?.writer().write(id.key().bytes(), id.payload()).await?.await,
        Deed::WriteInTransaction => {
            let (stream, mut own) = (stream().await?, client.begin(LONGEST_TRY).await?);
            own.write(&stream, id.key().bytes(), id.payload()).await?;
            own.commit().await.map(drop)
        }
        Deed::Read => stream().await?.reader(ReadOptions::default()).await?.next_batch().await.map(drop),
        Deed::Cut => stream().await?.tail().await.map(drop),
        Deed::JoinGroup => {
            // Until the load has joined it, it is anyone's.
            let group = Topic::Scored.name(&life.shared.prefix);
            life.client.group(&group).await.map_err(|error| Error::Unavailable(error.to_string()))?;
            stream().await?.worker(&group, WorkerOptions::default()).await.map(drop)
        }
        Deed::JoinTransaction => client.join_transaction(txn()?).await.map(drop),
        Deed::Commit => client.commit_expecting(txn()?, Some(1)).await.map(drop),
        Deed::Abort => client.abort(txn()?).await,
        Deed::AskOutcome => client.outcome(txn()?).await.map(drop),
        Deed::Scale => stream().await?.scale(ScalePlan::To(13)).await.map(drop),
        Deed::Configure => stream().await?.configure(StreamSettings::default()).await,
        Deed::Delete => stream().await?.delete().await,
        Deed::SeeStatus => client.status().await.map(drop),
        Deed::ListTokens => client.tokens().await.map(drop),
        Deed::WriteOverHttp | Deed::ReadOverHttp => unreachable!("those need no client"),
    }
}
