//! `anabranch write`.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use anabranch_client::{Client, Stream, Transaction, WriteCounts, Writer};
use anabranch_model::{
    CommitNumber, Error, ErrorKind, Event, GenerationInStream, PartName, Sequence, StreamName, TxnId,
};
use anabranch_platform::Env;
use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::BytesMut;
use clap::Args;
use futures::FutureExt;
use serde_json::json;

use crate::connection::ClientArgs;
use crate::event_format::{Format, FormatArgs};
use crate::exit::PartlyDone;
use crate::import::{CannotCompare, Import, InputChanged, UsedNumbers};
use crate::input::{Input, Place};
use crate::keyed::KeyedArgs;
use crate::output::Output;
use crate::units;

/// Clap does not require --writer beside these, since it conflicts with them.
const TRANSACTIONAL: [&str; 3] = ["atomic", "txn", "part"];

#[derive(Args)]
#[command(
    after_help = r#"Lines may end in LF or CRLF. A byte order mark is dropped, and UTF-16 that has one is stored as UTF-8. Empty lines
at the end are ignored, and so are all blank lines with --json or --key-separator. Any other encoding is refused, and so are
zero bytes and lines that end in CR alone. --zero and --raw take any bytes, and keep every one.

--key-separator splits a line at the first separator. It does not parse CSV: quotes and spaces are kept, and a header is an event.

--csv takes commas, semicolons, tabs or bars, as the header has them. Blank rows are left out, and so are repeats of a header of several
columns, with a note. Spaces round a key or a column's name are dropped. With --csv or --key-field, --json is only the form of the answer.

With --json, each line is an object: {"key": "k", "data": "text"}. `data` may be any JSON value but
null. For bytes that are not text there are `key_base64` and `data_base64`. `time_us` and `sequence` are optional.
So are `"headers": [{"name": "n", "value": "text"}]`, and `"tombstone": true` in place of `data`.

Examples:
  echo hello | anabranch write greetings
  anabranch write payments --csv --key-column card --atomic < payments.csv
  anabranch write payments --key-field card.id < payments.jsonl
  anabranch write payments --key-separator , --writer import-1 --resume < payments.txt
  anabranch write photos --key cat --raw < cat.jpg"#
)]
pub struct Settings {
    /// The stream to write to, which `anabranch stream create` has made
    stream: StreamName,

    /// The key of events that bring none. Events with the same key are read in the order written
    #[arg(long, default_value = "", hide_default_value = true)]
    key: String,

    /// A header for every event. Give it once for each
    #[arg(long, value_parser = header, value_name = "NAME=VALUE")]
    header: Vec<(String, Vec<u8>)>,

    /// Each line is a key, which gets a tombstone. A compacted stream then removes the key
    #[arg(long, conflicts_with_all = ["key", "key_separator", "json"])]
    tombstones: bool,

    #[command(flatten)]
    format: FormatArgs,

    #[command(flatten)]
    keyed: KeyedArgs,

    /// Number the events under this name, so that the command can be run again with --resume
    #[arg(long, group = "way", value_name = "NAME")]
    writer: Option<String>,

    /// Write only in this use of the name, as `anabranch writer open` printed it. A name that a restore has locked needs it
    #[arg(long, requires = "writer", conflicts_with_all = TRANSACTIONAL)]
    generation: Option<GenerationInStream>,

    /// Skip what the writer has stored. It is refused unless the input begins with all that the last run sent, apart from times. Without this, used numbers are an error
    // It finishes an interrupted run without repeats. It is off because a name that is used again by mistake should be
    // an error. Use it to run the same input again (journal/wrong-answers.md).
    #[arg(long, requires = "writer", conflicts_with_all = TRANSACTIONAL)]
    resume: bool,

    /// With --resume, also skip used numbers whose events cannot be compared with the input. A line that differs is then lost
    // It lets a run begin in the middle of an earlier input. It is off because an input that is out by one line then
    // loses that line unnoticed. Use it when the start of the input is gone and the numbers are certain
    // (journal/review-wrong-answers.md).
    #[arg(long, requires = "resume", conflicts_with_all = TRANSACTIONAL)]
    unchecked: bool,

    /// The number of the writer's first event here. Each later one is numbered one higher
    #[arg(long, requires = "writer", conflicts_with_all = TRANSACTIONAL, value_parser = clap::value_parser!(u64).range(1..), value_name = "NUMBER")]
    first_sequence: Option<u64>,

    /// Store all of the input or none of it, in a transaction that commits when the input ends
    #[arg(long, group = "way")]
    atomic: bool,

    /// How long the input may take with --atomic
    #[arg(long, value_parser = units::duration, default_value = "10m", value_name = "DURATION")]
    timeout: Duration,

    /// Write into a transaction from `anabranch txn begin`. If this fails with 1, it cannot commit. After any other failure, abort it. A commit does that for you if this part is missing or was written twice
    #[arg(long, group = "way", value_name = "ID")]
    txn: Option<u64>,

    /// Which part of the transaction this is, for `anabranch txn commit --parts`. A second write of a part aborts the transaction. Two writes to one stream need names even for `txn commit --writes`
    #[arg(long, requires = "txn", conflicts_with_all = ["atomic", "writer"], value_name = "NAME")]
    part: Option<PartName>,

    #[command(flatten)]
    client: ClientArgs,
}

impl Settings {
    fn format(&self) -> Format<'_> {
        self.format.format(self.client.json && !self.keyed.is_given())
    }
}

fn header(text: &str) -> Result<(String, Vec<u8>)> {
    let (name, value) = text.split_once('=').context("write a header like trace=4bf9")?;
    Ok((name.into(), value.into()))
}

pub fn run(settings: &Settings) -> Result<()> {
    let Some(txn) = settings.txn.map(TxnId) else {
        return settings
            .client
            .run(async |env, client, output| write(env, &client, settings, None, output).await);
    };
    let cannot_commit = Cell::new(false);
    let outcome = settings.client.run(async |env, client, output| {
        // Joining comes first, since the transaction cannot commit without a participant that it knows of.
        let written = match client.join_transaction(txn).await {
            Ok(part) => write(env, &client, settings, Some(part), output).await,
            Err(error) => Err(error.into()),
        };
        // A part that is handed in, or may be, is whole. What else fails must not be left out of a commit.
        if written.as_ref().is_err_and(|error| !error.is::<PartlyDone>()) {
            cannot_commit.set(matches!(client.abort(txn).await, Ok(()) | Err(Error::NotFound(_))));
        }
        written
    });
    outcome.map_err(|error| match cannot_commit.get() {
        // This drops the error's own kind, since running the command again cannot help.
        true => anyhow!("transaction {txn} cannot commit: {error:#}"),
        false if error.is::<PartlyDone>() => error,
        false => {
            error.context(PartlyDone(format!("transaction {txn} may commit without this write, so abort it")))
        }
    })
}

async fn write(
    env: &Env,
    client: &Client,
    settings: &Settings,
    part: Option<Transaction>,
    output: Output,
) -> Result<()> {
    let stream = client.stream(settings.stream.as_str()).await?;
    // A line's own key wins over the flag's, even if it is empty.
    let may_lack_keys = settings.key.is_empty() || settings.format().has_keys();
    let needs_keys = may_lack_keys && stream.describe().await?.summary.compaction.is_some();
    if let Some((part, name)) = part.as_ref().zip(settings.part.as_ref()) {
        part.name_part(name.as_str()).await.with_context(|| format!("beginning part {name}"))?;
    }
    let mut sink = Sink::open(client, stream, part, settings).await?;
    let mut events = 0;
    if let Err(error) = copy(env, settings, needs_keys, &mut sink, &mut events).await {
        if error.is::<InputChanged>() || error.is::<CannotCompare>() {
            return Err(sink.explain(error));
        }
        let stopped = format!("stopped at event {} ({})", events + 1, sink.give_up().await);
        return Err(match events > 0 && !matches!(sink, Sink::Transaction { .. }) {
            true => error.context(PartlyDone(stopped)),
            false => error.context(stopped),
        });
    }
    let commit = sink.finish().await.map_err(|error| sink.explain(error))?;
    let WriteCounts { stored, skipped } = sink.counts(events);
    let mut text = format!("wrote {stored} event{}", if stored == 1 { "" } else { "s" });
    text.extend(commit.map(|commit| format!(", as commit {commit}")));
    text.extend(settings.writer.as_ref().map(|_| format!(", and skipped {skipped} as stored already")));
    if let uncounted @ 1.. = events - stored - skipped {
        bail!(PartlyDone(format!(
            "{text}; {uncounted} more are saved, but other writers with the same name may have stored them first"
        )));
    }
    if skipped > 0 && !settings.resume {
        bail!(PartlyDone(format!("{text}; another writer is using the same name and numbers")));
    }
    output.confirm(&json!({ "stored": stored, "skipped": skipped, "commit": commit }), text)
}

async fn copy(
    env: &Env,
    settings: &Settings,
    needs_keys: bool,
    sink: &mut Sink,
    events: &mut u64,
) -> Result<()> {
    let (format, mut keyed) = (settings.format(), settings.keyed.parser());
    let (mut input, mut buffer) = (Input::stdin(&format), BytesMut::new());
    let mut last = Sequence(settings.first_sequence.unwrap_or(1) - 1);
    while let Some((record, Place { line, first_blank_row })) = sink.wait_for(input.next()).await? {
        if let Sink::Named(import) = sink {
            import.first_blank_row = first_blank_row;
        }
        let given = match &mut keyed {
            Some(keyed) => keyed.parse(record, line)?,
            None => Some(format.parse(record).with_context(|| format!("line {line}"))?),
        };
        let Some(mut given) = given else { continue };
        ensure!(given.sequence.is_none() || settings.writer.is_some(), "`sequence` needs --writer");
        last = given
            .sequence
            .or(last.0.checked_add(1).map(Sequence))
            .context("sequence numbers have run out")?;
        if settings.tombstones {
            (given.key, given.is_tombstone) = (Some(std::mem::take(&mut given.payload)), true);
        }
        given.headers.extend(settings.header.iter().cloned());
        let event = given
            .encode(&mut buffer, settings.key.as_bytes(), env.wall_clock())
            .with_context(|| format!("line {line}"))?;
        ensure!(
            !(needs_keys && event.key().is_empty()),
            "line {line} has no key, so this compacted stream would keep it for ever; {}",
            if given.key.is_some() { "put one in the line" } else { "give --key-separator or --key" }
        );
        sink.write(last, event).await?;
        *events += 1;
    }
    keyed.map_or(Ok(()), |keyed| keyed.finish())
}

enum Sink {
    Plain(Writer),
    Named(Box<Import>),
    Transaction { transaction: Box<Transaction>, stream: Stream, ours: bool },
}

impl Sink {
    async fn open(
        client: &Client,
        stream: Stream,
        part: Option<Transaction>,
        settings: &Settings,
    ) -> Result<Self> {
        let (transaction, ours) = match (&settings.writer, part) {
            (_, Some(part)) => (part, false),
            (Some(name), _) => {
                let used = match (settings.resume, settings.unchecked) {
                    (false, _) => UsedNumbers::Refuse,
                    (true, false) => UsedNumbers::SkipIfSame,
                    (true, true) => UsedNumbers::SkipUnlessChanged,
                };
                let first = Sequence(settings.first_sequence.unwrap_or(1));
                let writer = match settings.generation {
                    Some(generation) => stream.resume_writer(name, generation).await?,
                    None => stream.named_writer(name).await?,
                };
                return Ok(Self::Named(Import::open(writer, used, first).await?.into()));
            }
            _ if settings.atomic => (client.begin(settings.timeout).await?, true),
            _ => return Ok(Self::Plain(stream.writer())),
        };
        Ok(Self::Transaction { transaction: transaction.into(), stream, ours })
    }

    /// Sends what it has gathered, unless more `input` is at hand.
    async fn wait_for<T>(&mut self, input: impl Future<Output = Result<T>>) -> Result<T> {
        let Self::Named(import) = self else { return input.await };
        let mut input = pin!(tokio::task::unconstrained(input));
        if let Some(ready) = input.as_mut().now_or_never() {
            return ready;
        }
        import.send_batch().await?;
        input.await
    }

    async fn write(&mut self, sequence: Sequence, event: Event) -> Result<()> {
        match self {
            Self::Plain(writer) => drop(writer.write_event(event).await?),
            Self::Named(import) => import.write(sequence, event).await?,
            Self::Transaction { transaction, stream, .. } => transaction.write_event(stream, &event).await?,
        }
        Ok(())
    }

    /// An import's errors speak only of its latest batch.
    fn explain(&self, error: anyhow::Error) -> anyhow::Error {
        match self {
            Self::Named(import) if import.may_have_stored() => {
                error.context(PartlyDone("some of the events may be stored".into()))
            }
            _ => error,
        }
    }

    async fn finish(&mut self) -> Result<Option<CommitNumber>> {
        match self {
            Self::Plain(writer) => writer.flush().await?,
            Self::Named(import) => import.finish().await?,
            Self::Transaction { transaction, ours: false, .. } => match transaction.hand_in().await {
                Err(error) if error.kind() == ErrorKind::Unknown => {
                    let advice =
                        format!("this may be part of transaction {}, so abort that", transaction.id());
                    return Err(error).context(PartlyDone(advice));
                }
                handed_in => handed_in?,
            },
            Self::Transaction { transaction, ours: true, .. } => {
                let txn = transaction.id();
                return transaction
                    .commit()
                    .await
                    .map(Some)
                    .with_context(|| format!("committing transaction {txn}"));
            }
        }
        Ok(None)
    }

    /// Of these `events`, once it has finished.
    fn counts(&self, events: u64) -> WriteCounts {
        match self {
            Self::Named(import) => import.counts(),
            Self::Plain(_) | Self::Transaction { .. } => WriteCounts { stored: events, skipped: 0 },
        }
    }

    /// Says what became of the events so far.
    async fn give_up(&mut self) -> &'static str {
        if let Self::Transaction { transaction, .. } = self {
            // If this fails too, the transaction times out: it cannot commit without our receipt.
            transaction.abort().await.ok();
            return "nothing of the transaction is stored";
        }
        match self.finish().await {
            Ok(_) => "all before it are stored",
            Err(_) => "any of those before it may be stored, now or later",
        }
    }
}
