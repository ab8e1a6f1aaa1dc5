//! Short exchanges whose every answer the documents decide. Their clients never give up, so no fault excuses another.

use std::time::Duration;

use anabranch_client::{
    Error, ErrorKind, MAX_PAYLOAD_BYTES, ReadOptions, Result, ScalePlan, Sequence, Start, Stream,
    StreamSettings, TxnStatus, WorkerOptions,
};
use strum::VariantArray;

use super::actor::{Actor, Life, Temper};
use crate::record::Rule;

const AMPLE_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, VariantArray)]
pub enum Contract {
    Generations,
    LargeEvents,
    Participants,
    Scales,
    Administrators,
    Groups,
    Reads,
}

impl Actor for Contract {
    fn name(&self) -> String {
        format!("contract on {self:?}")
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let (began, name) =
            (life.now(), format!("{}-contract-{}", life.shared.prefix, life.shared.new_author().0));
        let stream = life.client.create_stream(&name, life.rng.u32(1..5), StreamSettings::default()).await?;
        let other = life.shared.connect(Temper::Patient).await?.stream(&name).await?;
        match self {
            Self::Generations => generations(life, &stream, &other).await,
            Self::LargeEvents => large_events(life, &stream).await,
            Self::Participants => participants(life, &stream).await,
            Self::Scales => scales(life, &stream, &other).await,
            Self::Administrators => administrators(life, &stream, &other).await,
            Self::Groups => groups(life, &stream).await,
            Self::Reads => reads(life, &name).await,
        }?;
        stream.delete_with(anabranch_client::Force::Yes).await?;
        life.progressed(began);
        life.pause(0..500).await;
        Ok(())
    }
}

fn compare<T: std::fmt::Debug>(life: &Life, rule: Rule, what: &str, expected: T, found: T) {
    life.shared.recorder.compare(rule, what, expected, found);
}

fn kind<T>(answer: Result<T>) -> Result<(), ErrorKind> {
    answer.map(drop).map_err(|error| error.kind())
}

/// The first byte of each event up to a cut, sorted.
async fn contents(stream: &Stream) -> Result<Vec<u8>> {
    let options = ReadOptions { until: Some(stream.tail().await?), ..ReadOptions::default() };
    let (mut reader, mut found) = (stream.reader(options).await?, Vec::new());
    while let Some(events) = reader.next_batch().await? {
        found.extend(events.iter().map(|event| event.payload()[0]));
    }
    found.sort_unstable();
    Ok(found)
}

async fn generations(life: &mut Life, stream: &Stream, other: &Stream) -> Result<()> {
    let (rule, mut used) = (Rule::Generations, Vec::new());
    for round in 0..3 {
        let mut writer = stream.named_writer("till").await?;
        let generation = writer.generation();
        compare(life, rule, "whether a generation is used again", false, used.contains(&generation));
        used.push(generation);
        writer.write(Sequence(1), [round], [round]).await?.await?;
        compare(life, rule, "a second opening", generation, other.named_writer("till").await?.generation());
        other.forget_writer("till").await?;
        if life.rng.bool() {
            other.named_writer("till").await?;
        }
        let late = async { writer.write(Sequence(2), [life.rng.u8(..)], [99]).await?.await }.await;
        compare(life, rule, "whether a forgotten writer's event is acknowledged", false, late.is_ok());
        let resumed = stream.resume_writer("till", generation).await.map(drop);
        compare(life, rule, "resuming a forgotten writer", Err(Error::WriterForgotten), resumed);
    }
    compare(life, rule, "what is stored", vec![0, 1, 2], contents(stream).await?);
    Ok(())
}

/// An event is stored or refused, and never left waiting. One of 1 MiB fits in any log that the audit has.
async fn large_events(life: &mut Life, stream: &Stream) -> Result<()> {
    let mut stored = Vec::new();
    for (tag, bytes) in
        (0..).zip([1 << 20, life.rng.usize(1 << 20..=MAX_PAYLOAD_BYTES), MAX_PAYLOAD_BYTES + 1])
    {
        let answer = kind(async { stream.writer().write([tag], vec![tag; bytes]).await?.await }.await);
        let fits = bytes == 1 << 20 || bytes <= MAX_PAYLOAD_BYTES && answer.is_ok();
        let expected = if fits { Ok(()) } else { Err(ErrorKind::Refused) };
        compare(life, Rule::LargeEvents, &format!("the answer to {bytes} bytes"), expected, answer);
        stored.extend(answer.is_ok().then_some(tag));
    }
    compare(life, Rule::LargeEvents, "what is stored", stored, contents(stream).await?);
    life.pause(1000..3000).await;
    Ok(())
}

/// One participant asks for the commit while another is still writing.
async fn participants(life: &mut Life, stream: &Stream) -> Result<()> {
    let (client, rule) = (life.client.clone(), Rule::CommitWaitsForAll);
    let mut own = client.begin(AMPLE_TIMEOUT).await?;
    let (txn, mut partner) = (own.id(), client.join_transaction(own.id()).await?);
    own.write(stream, [0], [0]).await?;
    let finish = async {
        let mut status = client.outcome(txn).await?;
        while status == TxnStatus::Open {
            life.pause(10..50).await;
            status = client.outcome(txn).await?;
        }
        compare(life, rule, "the status while a part is missing", TxnStatus::Preparing, status);
        compare(life, rule, "a late join", Err(ErrorKind::Refused), kind(client.join_transaction(txn).await));
        compare(life, rule, "what is stored meanwhile", Vec::new(), contents(stream).await?);
        partner.write(stream, [1], [1]).await?;
        partner.hand_in().await
    };
    let (number, ()) = tokio::try_join!(own.commit(), finish)?;
    compare(
        life,
        Rule::OutcomeStands,
        "an abort after the commit",
        Err(ErrorKind::Refused),
        kind(client.abort(txn).await),
    );
    compare(life, Rule::OutcomeStands, "the commit's number", number, own.wait_until_readable().await?);
    compare(life, rule, "what is stored", vec![0, 1], contents(stream).await?);
    let next = client.begin(Duration::from_secs(1)).await?.id();
    compare(life, Rule::OutcomeStands, "whether an id is used again", false, next == txn);
    Ok(())
}

/// The scales are awaited while the transaction is open, so one that waited for it would make no progress.
async fn scales(life: &mut Life, stream: &Stream, other: &Stream) -> Result<()> {
    let mut transaction = life.client.begin(AMPLE_TIMEOUT).await?;
    for round in 0..3 {
        for number in round * 10..round * 10 + 10 {
            transaction.write(stream, [number], [number]).await?;
        }
        if life.rng.bool() {
            transaction.flush().await?;
        }
        other.scale(ScalePlan::To(life.rng.u32(1..9))).await?;
    }
    compare(life, Rule::ScalesSpareTransactions, "the commit", Ok(()), transaction.commit().await.map(drop));
    compare(
        life,
        Rule::ScalesSpareTransactions,
        "what is stored",
        Vec::from_iter(0..30),
        contents(stream).await?,
    );
    Ok(())
}

/// Two administrators change different settings at once, and both changes must stay.
async fn administrators(life: &Life, stream: &Stream, other: &Stream) -> Result<()> {
    let (age, bytes) = (Some(Duration::from_secs(86_400)), Some(1 << 30));
    let answers = tokio::join!(
        stream.change_settings(|mut settings| {
            settings.retention.age = age;
            Ok::<_, Error>(settings)
        }),
        other.change_settings(|mut settings| {
            settings.retention.bytes = bytes;
            Ok::<_, Error>(settings)
        })
    );
    compare(life, Rule::RacingAdministrators, "the answers", (Ok(()), Ok(())), answers);
    let retention = stream.describe().await?.summary.settings.retention;
    compare(life, Rule::RacingAdministrators, "the settings", (age, bytes), (retention.age, retention.bytes));
    Ok(())
}

async fn groups(life: &Life, stream: &Stream) -> Result<()> {
    let (group, mut writer) = (stream.name().to_string(), stream.writer());
    writer.write("key", [0]).await?.await?;
    let options = |start| WorkerOptions { start, member_timeout: AMPLE_TIMEOUT, ..WorkerOptions::default() };
    for (start, first) in [(Start::Head, 0), (Start::Tail, 2), (Start::Head, 0)] {
        let tag = if matches!(start, Start::Tail) { 2 } else { 1 };
        let mut worker = stream.worker(&group, options(start)).await?;
        let deleted = kind(life.client.delete_group(&group).await);
        compare(life, Rule::Groups, "deleting a group that has a member", Err(ErrorKind::Refused), deleted);
        writer.write("key", [tag]).await?.await?;
        let tags: Vec<_> = worker.next_batch().await?.into_iter().map(|event| event.payload()[0]).collect();
        compare(life, Rule::Groups, "a new group's first event", Some(&first), tags.first());
        worker.finish_batch();
        worker.leave().await?;
        compare(
            life,
            Rule::Groups,
            "deleting an empty group",
            Ok(()),
            life.client.delete_group(&group).await,
        );
    }
    Ok(())
}

/// The one contract with deadlines, since it is about errors.
async fn reads(life: &mut Life, name: &str) -> Result<()> {
    let Ok(client) = life.shared.connect(Temper::Hasty).await else { return Ok(()) };
    let Ok(stream) = client.stream(name).await else { return Ok(()) };
    for _ in 0..10 {
        let (described, head, status, streams) =
            tokio::join!(stream.describe(), stream.head(), client.status(), client.streams());
        for error in [described.err(), head.err(), status.err(), streams.err()].into_iter().flatten() {
            let what = format!("whether \"{error}\" is of the unknown kind");
            compare(life, Rule::ReadsAreNeverUnknown, &what, false, error.kind() == ErrorKind::Unknown);
        }
        life.pause(50..200).await;
    }
    Ok(())
}
