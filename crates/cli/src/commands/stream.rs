//! `anabranch stream`.

use std::time::Duration;

use anabranch_client::{
    Client, Force, FoundLoss, Loss, ScalePlan, SegmentDescription, Stream, StreamDescription, StreamSummary,
};
use anabranch_http::json::{active_segments, description, summary};
use anabranch_model::{
    Autoscale, Compaction, Epoch, KeyRange, Retention, SegmentId, StreamName, StreamSettings,
};
use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use serde_json::json;

use super::top_keys;
use crate::connection::ClientArgs;
use crate::exit::{PartlyDone, after_change};
use crate::output::{Output, joined, size, table, time};
use crate::units;

const HEADING: &str = "STREAM\tSEGMENTS\tEPOCH\tSIZE\tEVENTS/S\tRETAINS\tAUTOSCALE";
const DEFAULT_SEGMENT_EVENTS_PER_S: u32 = 5000;

#[derive(Args)]
pub struct Settings {
    #[command(subcommand)]
    action: Action,

    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Subcommand)]
enum Action {
    /// Creates a stream
    Create {
        stream: StreamName,
        /// How many segments share its keys at first [default: the least of --autoscale, or else 4]
        #[arg(long)]
        segments: Option<u32>,
        /// Make it a topic with so many partitions, which Kafka's clients can use too. By default each has a segment, up to 16
        #[arg(long)]
        partitions: Option<u32>,
        #[command(flatten)]
        changes: Changes,
    },
    /// Lists the streams
    List,
    /// Shows a stream and its present segments
    #[command(alias = "show")]
    Describe { stream: StreamName },
    /// Shows the scales that a stream has been through, but for those whose segments retention has emptied
    Epochs { stream: StreamName },
    /// Names the keys that have the most events, in a sample of the latest. It needs the right to read
    TopKeys {
        stream: StreamName,
        /// How many keys to show
        #[arg(short = 'n', long, default_value = "10")]
        count: usize,
        /// How much to read
        #[arg(long, default_value = "16MB", value_parser = sample_bytes, value_name = "BYTES")]
        sample: u64,
    },
    /// Changes a stream's retention, compaction or automatic scaling. What is not given stays as it is
    Configure {
        stream: StreamName,
        #[command(flatten)]
        changes: Changes,
        /// Shorten retention, or start compaction, even if a reader group would lose events
        #[arg(long)]
        force: bool,
    },
    /// Splits or merges segments. Writers, readers and open transactions carry on
    Scale {
        stream: StreamName,
        /// How many segments it should have
        #[arg(required_unless_present = "seal", conflicts_with_all = ["seal", "into"])]
        segments: Option<u32>,
        /// Replace exactly these segments, as `describe` numbers them
        #[arg(long, requires = "into", value_delimiter = ',', value_name = "SEGMENT,...")]
        seal: Vec<u64>,
        /// Their successors' keys, such as 0..40000000,40000000..80000000, without gaps or overlaps
        #[arg(long, requires = "seal", value_parser = key_range, value_delimiter = ',', value_name = "RANGE,...")]
        into: Vec<KeyRange>,
    },
    /// Finds a stream's lost events, and lets every reader pass over them from now on, FOR GOOD
    ///
    /// It reads the whole stream. Try to restore damaged objects first. See "Accepting a loss" in the runbook.
    AcceptLoss {
        stream: StreamName,
        /// Only list what is lost
        #[arg(long)]
        dry_run: bool,
    },
    /// Deletes a stream, its events and its reader groups, for good
    Delete {
        stream: StreamName,
        /// Even if one of those groups has workers, state, another source or unread events
        #[arg(long)]
        force: bool,
    },
}

#[derive(Args)]
struct Changes {
    /// Let events go once they are this old, such as 7d, or never: off
    #[arg(long, value_parser = or_off(units::duration), value_name = "DURATION")]
    retain_for: Option<OrOff<Duration>>,

    /// Let the oldest events go beyond this size, such as 100GB, or never: off
    #[arg(long, value_parser = or_off(units::bytes), value_name = "BYTES")]
    retain_bytes: Option<OrOff<u64>>,

    /// Keep only each key's latest event, in place of any retention limit. Events without a key are all kept
    // It bounds a stream by its keys, and not by its age. It is off because it deletes events. Use it for a stream that
    // is a table of latest values (journal/compaction.md).
    #[arg(long, conflicts_with = "no_compact")]
    compact: bool,

    /// Keep all that is written from now on
    #[arg(long)]
    no_compact: bool,

    /// How long a compacted stream keeps a tombstone, for readers that are behind [default: 1day]
    #[arg(long, value_parser = units::duration, value_name = "DURATION")]
    keep_tombstones: Option<Duration>,

    /// Follow the load with between so many segments, such as 16..256, or do not: off
    #[arg(long, value_parser = or_off(segment_bounds), value_name = "MIN..MAX")]
    autoscale: Option<OrOff<(u32, u32)>>,

    /// The events a second that automatic scaling aims to give each segment [default: 5000]
    #[arg(long, value_name = "EVENTS")]
    segment_rate: Option<u32>,

    /// How soon automatic scaling follows a rise. Make two thirds of it a multiple of any stage's commit interval [default: 15s]
    #[arg(long, value_parser = units::duration, value_name = "DURATION")]
    react_within: Option<Duration>,
}

type OrOff<T> = Option<T>;

fn or_off<T>(parse: fn(&str) -> Result<T, String>) -> impl Fn(&str) -> Result<OrOff<T>, String> + Clone {
    move |text| (text != "off").then(|| parse(text)).transpose()
}

fn segment_bounds(text: &str) -> Result<(u32, u32), String> {
    let bounds = text.split_once("..").and_then(|(min, max)| min.parse().ok().zip(max.parse().ok()));
    bounds.ok_or_else(|| "write the least and the most segments, like 16..256".into())
}

/// Every key in the sample is kept in memory.
fn sample_bytes(text: &str) -> Result<u64, String> {
    let bytes = units::bytes(text)?;
    (1000..=1_000_000_000).contains(&bytes).then_some(bytes).ok_or_else(|| "give 1kB to 1GB".into())
}

fn key_range(text: &str) -> Result<KeyRange> {
    let hash = |digits| u64::from_str_radix(digits, 16).ok();
    let range = text.split_once("..").and_then(|(start, end)| KeyRange::new(hash(start)?, hash(end)?));
    range.context("write a range of key hashes in hexadecimal, within 0..100000000")
}

impl Changes {
    /// What to set, if they say anything of compaction. `settings` are those that the stream will have.
    fn compaction(
        &self,
        present: Option<Compaction>,
        settings: StreamSettings,
    ) -> Result<Option<OrOff<Compaction>>> {
        let wanted = present.or(self.compact.then(Compaction::default)).filter(|_| !self.no_compact);
        ensure!(
            wanted.is_some() || self.keep_tombstones.is_none(),
            "--keep-tombstones is for a stream with --compact"
        );
        ensure!(
            !self.compact || settings.retention == Retention::default(),
            "a compacted stream cannot have a retention limit"
        );
        let wanted = self.keep_tombstones.map(|keep_tombstones| Compaction { keep_tombstones }).or(wanted);
        Ok((wanted != present).then_some(wanted))
    }

    fn apply(&self, mut settings: StreamSettings) -> Result<StreamSettings> {
        settings.retention.age = self.retain_for.unwrap_or(settings.retention.age);
        settings.retention.bytes = self.retain_bytes.unwrap_or(settings.retention.bytes);
        if let Some(bounds) = self.autoscale {
            let defaults = (DEFAULT_SEGMENT_EVENTS_PER_S.into(), Autoscale::DEFAULT_REACT_S);
            let (events_per_s, react_s) =
                settings.autoscale.map_or(defaults, |old| (old.events_per_s, old.react_s));
            settings.autoscale = bounds.map(|(min_segments, max_segments)| Autoscale {
                min_segments,
                max_segments,
                events_per_s,
                react_s,
            });
        }
        if let Some(autoscale) = &mut settings.autoscale {
            autoscale.events_per_s = self.segment_rate.map_or(autoscale.events_per_s, f64::from);
            autoscale.react_s =
                self.react_within.map_or(Ok(autoscale.react_s), |it| it.as_secs().try_into())?;
        } else if self.segment_rate.is_some() || self.react_within.is_some() {
            bail!("--segment-rate and --react-within are for a stream with --autoscale");
        }
        Ok(settings)
    }
}

pub fn run(settings: &Settings) -> Result<()> {
    settings.client.run(async |_, client, output| act(&settings.action, &client, output).await)
}

async fn act(action: &Action, client: &Client, output: Output) -> Result<()> {
    let open = async |name: &StreamName| client.stream(name.as_str()).await;
    let changed = match action {
        Action::List => return output.list(&client.streams().await?, summary, HEADING, summary_row),
        Action::Describe { stream } => return describe(&open(stream).await?.describe().await?, output),
        Action::Epochs { stream } => return epochs(&open(stream).await?.describe().await?, output),
        Action::TopKeys { stream, count, sample } => {
            return top_keys::show(&open(stream).await?, *count, *sample, output).await;
        }
        Action::AcceptLoss { stream, dry_run } => {
            return accept_loss(client, &open(stream).await?, *dry_run, output).await;
        }
        Action::Delete { stream, force } => {
            open(stream).await?.delete_with((*force).into()).await?;
            return output.confirm(&json!({ "deleted": stream }), format!("deleted {stream}"));
        }
        Action::Create { stream, segments, partitions, changes } => {
            let settings = changes.apply(StreamSettings::default())?;
            let segments = segments.or(settings.autoscale.map(|autoscale| autoscale.min_segments));
            let compaction = changes.compaction(None, settings)?;
            let stream = match *partitions {
                Some(partitions) => {
                    client.create_topic(stream.as_str(), partitions, segments, settings).await?
                }
                None => client.create_stream(stream.as_str(), segments.unwrap_or(4), settings).await?,
            };
            if let Some(compaction) = compaction {
                let advice = "the stream is created, but may not be compacted; use `anabranch stream configure --compact`";
                stream.set_compaction(compaction).await.context(PartlyDone(advice.into()))?;
            }
            stream
        }
        Action::Configure { stream, changes, force } => {
            let stream = open(stream).await?;
            configure(&stream, changes, (*force).into()).await?;
            stream
        }
        Action::Scale { stream, segments, seal, into } => {
            let replace = || ScalePlan::Replace {
                seal: seal.iter().copied().map(SegmentId).collect(),
                ranges: into.clone(),
            };
            let stream = open(stream).await?;
            stream.scale(segments.map_or_else(replace, ScalePlan::To)).await?;
            stream
        }
    };
    let description = after_change(changed.describe().await.map_err(Into::into))?;
    after_change(output.list(&[description.summary], summary, HEADING, summary_row))
}

async fn accept_loss(client: &Client, stream: &Stream, is_dry_run: bool, output: Output) -> Result<()> {
    let found =
        stream.find_losses().await.context("cannot tell what is lost, so nothing has been accepted")?;
    let json = |FoundLoss { loss: Loss { segment, from, to }, error, .. }: &FoundLoss| json!({ "segment": segment, "from": from, "to": to, "reason": error.to_string(), "accepted": !is_dry_run });
    let row = |FoundLoss { loss: Loss { segment, from, to }, error, .. }: &FoundLoss| {
        format!("{segment}\t{from}..{to}\t{}\t{error}", if is_dry_run { "no" } else { "yes" })
    };
    let list = || output.list(&found, json, "SEGMENT\tOFFSETS\tACCEPTED\tREASON", row);
    if is_dry_run {
        return list();
    }
    let advice = "some of the losses may have been accepted; run the command again";
    match anabranch_kafka::accept_losses(client, stream, &found).await {
        Err(error) if error.is_refusal() => Err(error.into()),
        accepted => accepted.context(PartlyDone(advice.into())).and_then(|()| after_change(list())),
    }
}

/// Compaction is a request of its own, and comes second, since it needs any retention limit to be gone.
async fn configure(stream: &Stream, changes: &Changes, force: Force) -> Result<()> {
    let present = stream.describe().await?.summary;
    let wanted = changes.apply(present.settings)?;
    let compaction = changes.compaction(present.compaction, wanted)?;
    stream.change_settings_with(|settings| changes.apply(settings), force).await?;
    if compaction.is_none() {
        return Ok(());
    }
    let change = |current| changes.compaction(current, wanted).map(|new| new.unwrap_or(current));
    match stream.change_compaction(change, force).await {
        set if wanted == present.settings => set,
        set => set.context(PartlyDone("the other settings have been changed".into())),
    }
}

fn describe(stream: &StreamDescription, output: Output) -> Result<()> {
    let rows =
        active_segments(stream).into_iter().map(|SegmentDescription { segment, created, length, .. }| {
            format!("{}\t{}\t{}\t{created}\t{}", segment.id, segment.range, segment.container, size(length.0))
        });
    let rows = table("SEGMENT\tKEYS\tCONTAINER\tSINCE EPOCH\tLENGTH", rows);
    let summary = table(HEADING, [summary_row(&stream.summary)]);
    let stored = stream.summary.stored_bytes.map_or("not known yet".into(), |bytes| size(bytes).to_string());
    let topic = stream
        .summary
        .partitions
        .map(|count| format!("A topic with {count} partitions\n"))
        .unwrap_or_default();
    output.show(&description(stream), format!("{summary}\n\n{topic}In long-term storage: {stored}\n\n{rows}"))
}

fn epochs(stream: &StreamDescription, output: Output) -> Result<()> {
    let ids = |wanted: &dyn Fn(&SegmentDescription) -> bool| -> Vec<_> {
        stream
            .segments
            .iter()
            .filter(|segment| wanted(segment))
            .map(|described| described.segment.id)
            .collect()
    };
    let mut segments = ids(&|segment| segment.created < stream.first_epoch).len();
    let epochs = (stream.first_epoch.0..).map(Epoch).zip(&stream.epochs).map(|(epoch, &began)| {
        let (sealed, created) = (ids(&|segment| segment.sealed == Some(epoch)), ids(&|segment| segment.created == epoch));
        segments = segments + created.len() - sealed.len();
        let row = format!("{epoch}\t{}\t{segments}\t{}\t{}", time(began), runs(&sealed), runs(&created));
        (json!({ "epoch": epoch, "began_us": began, "segments": segments, "sealed": sealed, "created": created }), row)
    });
    let heading = "EPOCH\tBEGAN\tSEGMENTS\tSEALED\tCREATED";
    output.list(&epochs.collect::<Vec<_>>(), |(json, _)| json.clone(), heading, |(_, row)| row.clone())
}

/// `1-4,7`.
fn runs(ids: &[SegmentId]) -> String {
    let runs = ids.chunk_by(|id, next| id.next() == *next).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => joined(run, ""),
    });
    joined(runs, ",")
}

fn summary_row(stream: &StreamSummary) -> String {
    let StreamSummary { name, segments, epoch, bytes, events_per_s, settings, .. } = stream;
    let age = settings.retention.age.map(|age| humantime::format_duration(age).to_string());
    let limits: Vec<_> =
        age.into_iter().chain(settings.retention.bytes.map(|bytes| size(bytes).to_string())).collect();
    let unlimited = if stream.compaction.is_some() { "each key's latest" } else { "everything" };
    let retains = if limits.is_empty() { unlimited.into() } else { limits.join(" or ") };
    let autoscale = settings.autoscale.map_or(
        "off".into(),
        |Autoscale { min_segments, max_segments, events_per_s, .. }| {
            format!("{min_segments}..{max_segments} at {events_per_s}/s")
        },
    );
    format!("{name}\t{segments}\t{epoch}\t{}\t{events_per_s:.0}\t{retains}\t{autoscale}", size(*bytes))
}
