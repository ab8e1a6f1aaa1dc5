//! More hosts, writers or appends than a storm has, and writers that give up.

use std::time::Duration;

use anabranch_client::{Error, Settings, Writer};
use anyhow::Result;
use futures::future::{join_all, try_join_all};

use super::probe::{RUNTIME, claim};
use super::rig::Rig;
use crate::cluster::{End, Role};
use crate::record::{Claim, Rule};
use crate::schedule::Harm;

/// Up to half of twelve hosts fail at once, with a log server, and every other time with the leader.
pub fn many_hosts(rig: &mut Rig) -> Result<()> {
    let (mut hosts, servers) = (rig.all(&[Role::Host]), rig.all(&[Role::LogServer]));
    for round in 0..9 {
        rig.rng.shuffle(&mut hosts);
        let mut struck = hosts[..rig.rng.usize(1..=hosts.len() / 2)].to_vec();
        struck.extend(rig.rng.choice(&servers));
        if round % 2 == 0 {
            struck.push(rig.leader()?);
        }
        let mut others = rig.everything();
        others.retain(|node| !struck.contains(node));
        match round % 3 {
            0 => rig.kill(&struck),
            1 => rig.freeze(&struck),
            _ => rig.cut(&struck, &others),
        }?;
        rig.pass_ms(4000)?;
        if round % 3 == 2 { rig.mend() } else { rig.start(&struck) }?;
        rig.progress()?;
    }
    rig.recover()
}

/// Writers with short deadlines meet outages. Each must stop at its first failure, and tell the truth of every event.
pub fn failed_writers(rig: &mut Rig) -> Result<()> {
    let (stream, mut claims) = (rig.create(&rig.client()?, "probe", 6)?, Vec::new());
    for round in 0..6 {
        let mut writers = Vec::new();
        for number in 0..12 {
            let write_deadline = Some(Duration::from_millis(rig.rng.u64(200..1500)));
            let settings = Settings { write_deadline, datagrams: number % 2 == 0, ..Settings::default() };
            let writer = rig.must("opening", async {
                Ok(rig.connect(None, None, settings).await?.stream("probe").await?.writer())
            })?;
            writers.push(RUNTIME.spawn(write_until_it_fails(writer, format!("{round}-{number}"))));
        }
        rig.pass_ms(1000)?;
        let role = [Role::LogServer, Role::Host][round % 2];
        let nodes = &rig.three(role)[..2 + round % 2];
        if round % 3 == 0 { rig.kill(nodes) } else { rig.freeze(nodes) }?;
        let failed = rig.must("writers' giving up", async { Ok(join_all(writers).await) })?;
        rig.start(nodes)?;
        rig.progress()?;
        for (number, failed) in failed.into_iter().enumerate() {
            let ((mut writer, said), tag) = (failed?, format!("{round}-{number}-late"));
            let late = rig.must("a late write's answer", async {
                Ok(async { writer.write("key", &tag).await?.await }.await)
            })?;
            let what = "whether a writer that has failed takes another event, once the cluster is well";
            rig.recorder().compare(Rule::FailedWritersStop, what, false, late.is_ok());
            claims.extend(said.into_iter().chain([claim(tag, &late, 1)]));
        }
    }
    rig.recover()?;
    rig.judge(&stream, claims)
}

async fn write_until_it_fails(mut writer: Writer, name: String) -> (Writer, Vec<(String, Claim)>) {
    let mut answers = Vec::new();
    for number in 0_u32.. {
        let tag = format!("{name}-{number}");
        let ack = writer.write((number % 60).to_le_bytes(), &tag).await;
        let has_failed = ack.is_err();
        answers.push(async move { claim(tag, &async { ack?.await }.await, 1) });
        if has_failed {
            break;
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    (writer, join_all(answers).await)
}

/// One host's answers to 50,000 writers are lost. It then pauses for 20 s, is replaced, and wakes.
pub fn many_writers(rig: &mut Rig) -> Result<()> {
    let ([host, ..], mut claims) = (rig.three(Role::Host), Vec::new());
    let stream = rig.create(&rig.client()?, "probe", 6)?;
    let mut writers: Vec<_> = (0..50_000).map(|_| stream.writer()).collect();
    let no_answers = Harm::Cut { from: vec![End::Node(host)], to: vec![End::Clients], both_ways: false };
    for phase in ["before", "during", "after"] {
        let writes = RUNTIME.spawn(async move {
            let mut acks = Vec::new();
            for (number, writer) in writers.iter_mut().enumerate() {
                acks.push(writer.write(number.to_le_bytes(), format!("{phase} {number}")).await?);
            }
            try_join_all(acks).await.map(|_| writers)
        });
        if phase == "during" {
            rig.inflict(&no_answers)?;
            rig.pass_ms(200)?;
            rig.freeze(&[host])?;
            rig.mend()?;
            rig.pass_ms(20_000)?;
            rig.start(&[host])?;
        }
        writers = rig.must("the writes", async { writes.await.expect("they do not panic") })?;
        claims.extend((0..writers.len()).map(|number| claim(format!("{phase} {number}"), &Ok(()), 1)));
    }
    rig.recover()?;
    rig.judge(&stream, claims)
}

/// With no registry, one container takes more appends than a host with so little memory can list one by one.
pub fn small_appends(rig: &mut Rig) -> Result<()> {
    const WRITERS: u64 = 2000;
    const ROUNDS: u64 = 350;
    let (stream, etcd) = (rig.create(&rig.client()?, "probe", 128)?, rig.all(&[Role::Etcd]));
    let mut writers: Vec<_> = (0..WRITERS).map(|_| stream.writer()).collect();
    for round in 0..ROUNDS {
        if round == 1 {
            rig.kill(&etcd)?;
        }
        let writes = writers
            .iter_mut()
            .enumerate()
            .map(async |(key, writer)| writer.write(key.to_le_bytes(), "event").await?.await);
        rig.must(&format!("the appends after the first {}", round * WRITERS), try_join_all(writes))?;
    }
    rig.start(&etcd)?;
    rig.recover()?;
    rig.judge(&stream, [claim("event".into(), &Ok(()), WRITERS * ROUNDS)])
}

/// Writers offer more than the log takes, for as long as it takes another to write a few large events.
pub fn large_event(rig: &mut Rig) -> Result<()> {
    const LARGE_EVENTS: u64 = 3;
    let (client, tag) = (rig.client()?, "x".repeat(4_000_000));
    let (busy, stream) = (rig.create(&client, "busy", 6)?, rig.create(&client, "probe", 1)?);
    let mut writer = rig.must("opening", rig.client()?.stream("probe"))?.writer();
    rig.inflict(&Harm::Storage(vec!["--write-cap=10MB".into()]))?;
    let crowd = RUNTIME.spawn(try_join_all((0..12).map(|key| saturate(busy.writer(), key))));
    let written = (0..LARGE_EVENTS).try_for_each(|_| {
        rig.pass_ms(10_000)?;
        rig.must("a large event", async { writer.write("key", &tag).await?.await })
    });
    if crowd.is_finished() {
        return rig.stalled(format!("writers with no deadline ended: {:?}", RUNTIME.block_on(crowd)));
    }
    crowd.abort();
    written?;
    rig.mend_storage()?;
    rig.recover()?;
    rig.judge(&stream, [(tag, claim("large events".into(), &Ok(()), LARGE_EVENTS).1)])
}

async fn saturate(mut writer: Writer, key: u8) -> Result<(), Error> {
    loop {
        for _ in 0..32 {
            writer.write([key], [0; 16_000]).await?;
        }
        writer.flush().await?;
    }
}
