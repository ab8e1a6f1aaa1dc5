//! `anabranch read`.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::path::PathBuf;

use anabranch_client::{ReadOptions, Reader, Start, StoredEvent, Stream, parse_time};
use anabranch_model::{KeyShare, StreamName, Timestamp, Token};
use anabranch_platform::{text, whole_file};
use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use futures::FutureExt;

use crate::connection::ClientArgs;
use crate::event_format::FormatArgs;
use crate::output::{note, print};

const MAX_COUNTED_BATCH: u64 = 1024;

#[derive(Args)]
#[command(
    after_help = r#"Each key's events come in the order in which they were written. Different keys may come in any order.
Only --json shows headers and ids, and tells a tombstone from an empty event.

Examples:
  anabranch read payments --from tail --follow
  anabranch read payments --from "15m ago" --key card-17
  anabranch read payments --position-file payments.position
  anabranch read payments --from "$monday" --until "$(anabranch cut payments)"
  anabranch read payments --json | anabranch write copy --json"#
)]
pub struct Settings {
    /// The stream to read
    stream: StreamName,

    /// Where to start: head (the oldest events, and the default), tail (only new ones), a cut, a position, or a time such as 2027-01-08T18:00:00Z or "15m ago"
    #[arg(long, value_parser = place, value_name = "PLACE")]
    from: Option<Place>,

    /// Stop at this cut, rather than at one that is taken now
    #[arg(long, value_name = "CUT")]
    until: Option<Token>,

    /// Do not stop, but wait for new events
    #[arg(short, long, conflicts_with = "until")]
    follow: bool,

    /// Read only one of N equal shares of the keys, counting from 0. To change N, see `anabranch position`
    #[arg(long, default_value = "0/1", value_name = "I/N")]
    share: KeyShare,

    /// Read only the events of this key
    #[arg(long, conflicts_with = "share")]
    key: Option<String>,

    /// Print only the key's last event, or nothing if that is a tombstone
    #[arg(long, requires = "key", conflicts_with_all = ["from", "until", "follow", "count", "position_file", "share"])]
    latest: bool,

    /// Stop after this many events
    #[arg(short = 'n', long, value_name = "EVENTS")]
    count: Option<u64>,

    /// Note here what has been printed. If the file exists, go on from it rather than from --from
    #[arg(long, value_name = "FILE")]
    position_file: Option<PathBuf>,

    #[command(flatten)]
    format: FormatArgs,

    #[command(flatten)]
    client: ClientArgs,
}

#[derive(Clone)]
enum Place {
    Head,
    Tail,
    At(Token),
    Time(String),
}

fn place(text: &str) -> Result<Place> {
    match text {
        "head" => Ok(Place::Head),
        "tail" => Ok(Place::Tail),
        time if parse_time(time, Timestamp(0)).is_ok() => Ok(Place::Time(time.into())),
        token => token
            .parse()
            .map(Place::At)
            .map_err(|error| anyhow!("{error}, nor head or tail, nor a time such as 2027-01-08T18:00:00Z")),
    }
}

pub fn run(settings: &Settings) -> Result<()> {
    settings.client.run(async |env, client, output| {
        let stream = client.stream(settings.stream.as_str()).await?;
        let format = settings.format.format(output.json);
        let (mut left, mut printed) = (settings.count, Vec::new());
        if let Some(key) = settings.key.as_ref().filter(|_| settings.latest) {
            stream.latest(key).await?.iter().try_for_each(|event| format.append(event, &mut printed))?;
            return print(&printed);
        }
        let mut reader = stream.reader(settings.options(&stream, env.wall_clock()).await?).await?;
        settings.note_position(&reader)?;
        while let Some(events) = next(&mut reader, &mut left).await? {
            printed.clear();
            events.iter().try_for_each(|event| format.append(event, &mut printed))?;
            print(&printed)?;
            settings.note_position(&reader)?;
        }
        settings.note_position(&reader)
    })
}

/// Takes no more than is `left`, so that the reader's position is just after the last event printed.
async fn next(reader: &mut Reader, left: &mut Option<u64>) -> Result<Option<Vec<StoredEvent>>> {
    let Some(left) = left else { return Ok(reader.next_batch().await?) };
    let mut events = Vec::new();
    if *left > 0 {
        events.extend(reader.next_event().await?);
    }
    while (events.len() as u64) < MAX_COUNTED_BATCH.min(*left)
        && let Some(event) = reader.next_event().now_or_never().transpose()?.flatten()
    {
        events.push(event);
    }
    *left -= events.len() as u64;
    Ok(Some(events).filter(|events| !events.is_empty()))
}

impl Settings {
    async fn options(&self, stream: &Stream, now: Timestamp) -> Result<ReadOptions> {
        let key = self.key.clone().map(String::into_bytes);
        let (keys, noted) =
            (key.as_deref().map_or(self.share.keys(), |key| stream.keys_of(key)), self.noted_position()?);
        if let Some(noted) = &noted {
            let places = noted.position_in(stream.id(), stream.name())?.places;
            ensure!(
                places.iter().all(|place| keys.covers(place.range)),
                "the position file has keys of other shares, whose progress would be overwritten. Give each share a \
                 file of its own, from `anabranch position divide`"
            );
            if self.from.is_some() {
                note("going on from the position file. Delete it to start at --from again");
            }
        }
        let from = match noted.map(Place::At).or_else(|| self.from.clone()).unwrap_or(Place::Head) {
            Place::Head => Start::Head,
            Place::Tail => Start::At(stream.tail().await?),
            Place::Time(text) => Start::Time(parse_time(&text, now)?),
            Place::At(token) => Start::At(token.position_in(stream.id(), stream.name())?),
        };
        let until = match &self.until {
            Some(token) => Some(token.position_in(stream.id(), stream.name())?),
            None if self.follow => None,
            None => Some(stream.tail().await?),
        };
        Ok(ReadOptions {
            from,
            until,
            until_or_later: self.until.is_none(),
            keys,
            key,
            ..ReadOptions::default()
        })
    }

    fn noted_position(&self) -> Result<Option<Token>> {
        let may_exist = |path: &&PathBuf| !matches!(path.try_exists(), Ok(false));
        let Some(path) = self.position_file.as_ref().filter(may_exist) else { return Ok(None) };
        let token = text::read_file(path).map_err(anyhow::Error::from).and_then(|text| Ok(text.parse()?));
        token.map(Some).with_context(|| format!("cannot go on from {}", path.display()))
    }

    fn note_position(&self, reader: &Reader) -> Result<()> {
        let Some(path) = &self.position_file else { return Ok(()) };
        let token = Token::from(reader.position());
        sync_output().context("cannot sync the output")?;
        crate::paths::resolve(path)
            .and_then(|path| whole_file::replace(&path, format!("{token}\n").as_bytes(), 0o666))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

/// The position must not outlast a power cut without the events before it. A pipe or a terminal has nothing to sync.
fn sync_output() -> io::Result<()> {
    let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    if output.metadata()?.is_file() { output.sync_data() } else { Ok(()) }
}
