//! Commits that meet a fault at one particular step.

use std::time::Duration;

use anabranch_client::{Error, ReadOptions, ScalePlan, Settings, Stream, Transaction};
use anyhow::Result;
use futures::future::try_join_all;

use super::probe::{A_WHILE, EVENTS, RUNTIME, claim, within, write};
use super::rig::Rig;
use crate::chore::Step;
use crate::cluster::{BUDGET_BYTES, End, Role, ShortObjects};
use crate::load::STALLED_AFTER;
use crate::record::{Claim, Claimant, Fact, Rule};
use crate::schedule::Harm;

const AMPLE_TIMEOUT: Duration = Duration::from_secs(600);

/// Appends are held up on their way through other hosts, and are overtaken by copies that go straight to the owner.
/// They arrive after the commit. Once its outcome is forgotten, the application flushes and commits again.
pub fn late_appends(rig: &mut Rig) -> Result<()> {
    let (client, hosts) = (rig.client()?, rig.all(&[Role::Host]));
    let container = rig.must("a map", rig.create(&client, "probe", 1)?.map())?.segments[0].container;
    let status = rig.must("the status", client.status())?;
    let owner = status.hosts.iter().find(|host| host.containers.iter().any(|it| it.container == container));
    let owner = rig.named(&owner.expect("the container has an owner").name.to_string());
    let others: Vec<_> = hosts.into_iter().filter(|&host| host != owner).collect();
    let from_clients = |hosts: &[usize]| Harm::Cut {
        from: vec![End::Clients],
        to: hosts.iter().copied().map(End::Node).collect(),
        both_ways: false,
    };

    rig.inflict(&from_clients(&[owner]))?;
    let mut applications = Vec::new();
    for number in 0..24 {
        let patience = Duration::from_secs(10);
        let settings =
            Settings { patience, transaction_linger: Duration::from_millis(1), ..Settings::default() };
        let client = rig.must("connecting", rig.connect(Some(others[number % 2]), None, settings))?;
        let (stream, mut transaction) = rig.must("a transaction", async {
            Ok((client.stream("probe").await?, client.begin(AMPLE_TIMEOUT).await?))
        })?;
        applications.push(RUNTIME.spawn(async move {
            for _ in 0..300 + 20 * number {
                transaction.write(&stream, "key", [0; 2000]).await?;
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            transaction.commit().await.map(|_| transaction)
        }));
    }
    rig.pass_ms(1500)?;
    rig.storm.inflict(1, &from_clients(&others))?;
    rig.mend()?;
    rig.pass_ms(9000)?;
    rig.storm.heal(1, &from_clients(&others))?;
    let applications = applications.into_iter().map(async |it| it.await.expect("it does not panic"));
    let mut committed = rig.must("the commits", try_join_all(applications))?;
    rig.pass_ms(25_000)?;
    for transaction in &mut committed {
        let flushed = within(A_WHILE, transaction.flush()).err();
        let aborts = [flushed, within(A_WHILE, transaction.commit()).err()].into_iter().flatten();
        let abort = aborts.into_iter().find(|error| matches!(error, Error::Aborted { .. }));
        rig.recorder().compare(Rule::OutcomeStands, "the error after a commit", None, abort);
    }
    Ok(())
}

/// Open transactions whose events are only in long-term storage, and must be pulled, since their streams have scaled.
fn to_be_pulled(rig: &mut Rig, count: usize) -> Result<Vec<(Stream, Transaction)>> {
    let (client, mut open) = (rig.client()?, Vec::new());
    for number in 0..count {
        let stream = rig.create(&client, &format!("probe-{number}"), 1)?;
        let work = async {
            let mut transaction = client.begin(AMPLE_TIMEOUT).await?;
            for key in 0..EVENTS {
                transaction.write(&stream, key.to_le_bytes(), [0; 4000]).await?;
            }
            transaction.flush().await?;
            stream.scale(ScalePlan::To(6)).await.map(|_| transaction)
        };
        let transaction = rig.must("a transaction", work)?;
        open.push((stream, transaction));
    }
    // So that their objects hold nothing else.
    rig.pass_ms(5000)?;
    // Enough for the logs to be truncated, so that the hosts do not replay the events into their caches.
    let filler = rig.create(&client, "filler", 6)?;
    rig.must("writes", async {
        let mut writer = filler.writer();
        for key in 0..600_u32 {
            writer.write(key.to_le_bytes(), [0; 100_000]).await?;
        }
        writer.flush().await
    })?;
    rig.pass_ms(6000)?;
    rig.recover()?;
    rig.operate(&[Step::Wait])?;
    Ok(open)
}

/// How many events a reader gets before it has to wait, or gets an error.
fn read(stream: &Stream, limit: Duration, most: u64) -> (u64, Result<(), Error>) {
    let mut found = 0;
    let ended = within(limit, async {
        let mut reader = stream.reader(ReadOptions::default()).await?;
        while found < most {
            found += reader.next_batch().await?.map_or(0, |events| events.len() as u64);
        }
        Ok(())
    });
    (found, ended)
}

fn require_whole(rig: &Rig, stream: &Stream) -> Result<()> {
    rig.must("a cut after the commit", stream.tail())?;
    let claim = Claim { by: Claimant::Probe, stored: EVENTS..=EVENTS, words: "a commit succeeded".into() };
    rig.recorder().add(Fact::Claimed { claim, found: read(stream, STALLED_AFTER, EVENTS).0 });
    Ok(())
}

/// Pulls fail while storage is out, and so turn to a third host, which goes for good.
pub fn lost_relay(rig: &mut Rig) -> Result<()> {
    let ([third, ..], mut open) = (rig.three(Role::Host), to_be_pulled(rig, 12)?);
    rig.fail_storage()?;
    rig.must("the commits", try_join_all(open.iter_mut().map(|(_, transaction)| transaction.commit())))?;
    rig.pass_ms(2000)?;
    rig.kill(&[third])?;
    rig.pass_ms(5000)?;
    rig.mend_storage()?;
    open.iter().try_for_each(|(stream, _)| require_whole(rig, stream))
}

/// The objects of two commits are damaged before they are pulled. The operator gives one up, and restores the other's.
pub fn lost_piece(rig: &mut Rig) -> Result<()> {
    let (mut open, mut objects) = (to_be_pulled(rig, 2)?, ShortObjects::default());
    rig.note("short objects");
    objects.shorten_all_in(&rig.storm.cluster.storage());
    rig.must("the commits", try_join_all(open.iter_mut().map(|(_, transaction)| transaction.commit())))?;
    rig.pass_ms(5000)?;
    rig.must("a commit and a cut of another stream, while those merges wait", async {
        let client = rig.connect(None, None, Settings::default()).await?;
        let (other, mut transaction) = (client.stream("filler").await?, client.begin(AMPLE_TIMEOUT).await?);
        for key in 0..EVENTS {
            transaction.write(&other, key.to_le_bytes(), "event").await?;
        }
        transaction.commit().await?;
        transaction.wait_until_readable().await?;
        other.tail().await
    })?;
    let ((stream, given_up), (restored, _)) = (&open[0], &open[1]);
    let (txn, cluster) = (given_up.id().to_string(), &rig.storm.cluster);
    // Each command covers only the pieces that are known to be unreadable by then.
    for _ in 0..20 {
        cluster.ask(&["txn", "give-up", &txn])?;
        if within(Duration::from_secs(1), given_up.wait_until_readable()).is_ok() {
            break;
        }
    }
    drop(objects);
    require_whole(rig, restored)?;
    rig.must("a later write", write(stream.clone(), "later"))?;
    for _ in 0..2 {
        let (found, ended) = read(stream, STALLED_AFTER, 2 * EVENTS);
        if ended.is_ok() {
            rig.storm.say("NOT TESTED: nothing was lost".into());
        }
        let what =
            format!("whether a reader that got {found} events and {ended:?} has all or knows of the loss");
        rig.recorder().compare(
            Rule::LossIsReported,
            &what,
            true,
            matches!(ended, Ok(()) | Err(Error::Damaged(_) | Error::EventsLost { .. })),
        );
        rig.recover()?;
    }
    Ok(())
}

/// No container can be served: two hosts are dead, and the third cannot reach the log servers. A commit must be answered.
pub fn without_hosts(rig: &mut Rig) -> Result<()> {
    for round in 0..3 {
        let [one, other, last] = rig.three(Role::Host);
        let client = rig.client_at(last, None)?;
        let stream = rig.create(&client, &format!("probe-{round}"), 6)?;
        let mut transaction = rig.must("a transaction", async {
            let mut transaction = client.begin(AMPLE_TIMEOUT).await?;
            for key in 0..EVENTS {
                transaction.write(&stream, key.to_le_bytes(), "event").await?;
            }
            transaction.flush().await.map(|()| transaction)
        })?;
        rig.cut(&[last], &rig.all(&[Role::LogServer]))?;
        rig.kill(&[one, other])?;
        rig.pass_ms(3000)?;
        rig.must("a commit while no container is served", transaction.commit())?;
        rig.restart(&rig.all(&[Role::Controller]))?;
        rig.mend()?;
        rig.start(&[one, other])?;
        require_whole(rig, &stream)?;
        rig.progress()?;
    }
    rig.recover()
}

/// A transaction holds events that no longer fit once the budgets are lowered, and a scale moves their keys.
pub fn lowered_budget(rig: &mut Rig) -> Result<()> {
    const LARGE_EVENTS: u64 = 4;
    let (client, servers, tag) = (rig.client()?, rig.all(&[Role::LogServer]), "x".repeat(8_000_000));
    let stream = rig.create(&client, "probe", 1)?;
    let mut transaction = rig.must("a transaction", async {
        let mut transaction = client.begin(AMPLE_TIMEOUT).await?;
        for key in 0..LARGE_EVENTS {
            transaction.write(&stream, key.to_le_bytes(), &tag).await?;
        }
        transaction.flush().await.map(|()| transaction)
    })?;
    rig.kill(&servers)?;
    rig.storm.cluster.budget_bytes = BUDGET_BYTES;
    servers.iter().try_for_each(|&server| rig.storm.cluster.relaunch(server))?;
    rig.progress()?;
    rig.must("a scale", stream.scale(ScalePlan::To(6)))?;
    rig.must("the commit", transaction.commit())?;
    let [host, ..] = rig.three(Role::Host);
    rig.restart(&[host])?;
    rig.must("the merges", transaction.wait_until_readable())?;
    rig.recover()?;
    let (_, committed) = claim("large events".into(), &Ok(()), LARGE_EVENTS);
    rig.judge(&stream, [(tag, committed)])
}

/// A host dies within moments of a commit to 300 segments, and of a scale that seals them.
pub fn wide(rig: &mut Rig) -> Result<()> {
    const KEYS: u64 = 3000;
    let (client, mut claims) = (rig.client()?, Vec::new());
    let stream = rig.create(&client, "probe", 300)?;
    for round in 0..12 {
        let ([host, ..], tag) = (rig.three(Role::Host), format!("commit {round}"));
        let mut transaction = rig.must("a transaction", async {
            let mut transaction = client.begin(AMPLE_TIMEOUT).await?;
            for key in 0..KEYS {
                transaction.write(&stream, key.to_le_bytes(), &tag).await?;
            }
            transaction.flush().await.map(|()| transaction)
        })?;
        let (scaled, [commit_ms, scale_ms, kill_ms]) = (stream.clone(), [0; 3].map(|_| rig.rng.u64(..30)));
        let commit = RUNTIME.spawn(async move {
            tokio::time::sleep(Duration::from_millis(commit_ms)).await;
            transaction.commit().await
        });
        let scale = RUNTIME.spawn(async move {
            tokio::time::sleep(Duration::from_millis(scale_ms)).await;
            scaled.scale(ScalePlan::To(301 - round % 2)).await
        });
        std::thread::sleep(Duration::from_millis(10 + kill_ms));
        rig.kill(&[host])?;
        rig.must("the commit", async { commit.await.expect("it does not panic") })?;
        rig.must("the scale", async { scale.await.expect("it does not panic") })?;
        claims.push(claim(tag, &Ok(()), KEYS));
        rig.start(&[host])?;
        rig.pass_ms(2000)?;
    }
    rig.recover()?;
    rig.judge(&stream, claims)
}
