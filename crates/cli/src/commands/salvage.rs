//! `anabranch salvage`.
//!
//! A cluster that can only be read takes no cuts, and its controller and containers may disagree about which segments
//! there are and where they end. So each segment that either knows of is read by itself, as far as its container has it.
//! Every container is asked, since the segments that led to the others may have been forgotten.
//! Nothing in a segment shows that a commit has yet to reach it, so the leader is asked that before any is read.
//! A successor's id is higher than its predecessors', which keeps each key's events in order.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anabranch_client::{ReadOptions, Reader, Start, StoredEvent, Stream};
use anabranch_model::{ContainerId, Error, LOSS_MARKER, Offset, Place, Position, Segment, StreamName};
use anabranch_platform::{Backoff, Env};
use anabranch_wire::calls::control::Lack;
use anabranch_wire::calls::events::Subscribe;
use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures::future::join_all;

use crate::connection::ClientArgs;
use crate::event_format::FormatArgs;
use crate::output::{note, print};

#[derive(Args)]
#[command(
    after_help = r#"Each key's events come in the order in which they were written, but some may be missing.
See "Salvaging a cluster" in the runbook.

Example:
  anabranch salvage payments --json > payments.json &&
    anabranch write payments --json --connect new-host:7400 < payments.json"#
)]
pub struct Settings {
    /// The stream to read
    stream: StreamName,

    #[command(flatten)]
    format: FormatArgs,

    #[command(flatten)]
    client: ClientArgs,
}

pub fn run(settings: &Settings) -> Result<()> {
    settings.client.run(async |env, client, output| {
        let stream = client.stream(settings.stream.as_str()).await?;
        // Only a leader that knows the cluster to be read-only refuses a cut, and says which commits are lacking.
        match stream.tail().await {
            Ok(_) => bail!("the cluster is not read-only; use `anabranch read`"),
            Err(error) if !error.is_refusal() => return Err(error.into()),
            Err(_) => {}
        }
        let format = settings.format.format(output.json);
        let show = |events: Vec<StoredEvent>| {
            let mut printed = Vec::new();
            events.iter().try_for_each(|event| format.append(event, &mut printed))?;
            print(&printed)
        };
        let (compacted, mut gaps) = (stream.compacted_until().await?, Gaps::default());
        let cut = compacted.as_ref().map_or(&[][..], |it| &it.places);
        for part in cut {
            let options =
                ReadOptions { until: compacted.clone(), keys: part.range, ..ReadOptions::default() };
            if let Err(error) = show_all(&mut stream.reader(options).await?, show).await? {
                gaps.note(format!("compacted events are missing: {error}"));
            }
        }
        let show = |mut events: Vec<StoredEvent>| {
            events.retain(|event| !event.is_before(cut));
            show(events)
        };
        let (described, head) = (stream.describe().await?, stream.head().await?);
        let is_meant = |truncation: Place| {
            let mut bounds =
                [cut, &head.places].into_iter().flat_map(|it| Place::overlapping(it, truncation.range));
            bounds.any(|it| !it.is_compacted() && truncation.next_id() <= it.next_id())
        };
        let mut unread = BTreeMap::from_iter(described.segments.iter().map(|it| (it.segment.id, it.segment)));
        let (containers, mut silent) = ((0..described.containers).map(ContainerId), BTreeSet::new());
        let listings = join_all(containers.clone().map(|it| stream.segments_in(it))).await;
        for (container, listing) in containers.zip(listings) {
            match listing {
                Ok(segments) => unread.extend(segments.into_iter().map(|it| (it.id, it))),
                Err(error) => {
                    gaps.note(format!("container {container} may have more: {error}"));
                    silent.insert(container);
                }
            }
        }
        for (container, lack) in await_merges(env, &stream, &silent, settings.client.patience()).await? {
            let what = match lack {
                Lack::Report => "has not said whether it has merged every commit",
                Lack::Merge => "has yet to merge a commit; `anabranch status` says what it waits for",
                Lack::Orders => "has gone back in time, and may have lost events",
            };
            gaps.note(format!("container {container} {what}"));
        }
        while let Some((_, segment)) = unread.pop_first() {
            if !silent.contains(&segment.container) {
                let successors = read_segment(&stream, segment, show, is_meant, &mut gaps).await?;
                unread.extend(successors.into_iter().map(|it| (it.id, it)));
            }
        }
        ensure!(gaps.0.is_empty(), "the salvage is incomplete, as said above; all else has been printed");
        Ok(())
    })
}

/// Gives the containers that still lack commits when `patience` has run out, but for those that are known to be `silent`.
async fn await_merges(
    env: &Env,
    stream: &Stream,
    silent: &BTreeSet<ContainerId>,
    patience: Duration,
) -> Result<Vec<(ContainerId, Lack)>> {
    let (began, mut backoff) = (env.now(), Backoff::default());
    loop {
        let mut lacking = stream.describe().await?.lacking;
        lacking.retain(|(container, _)| !silent.contains(container));
        if lacking.is_empty() || env.now() - began >= patience {
            return Ok(lacking);
        }
        backoff.wait(env).await;
    }
}

/// What could not be salvaged. It fails the command only at the end, so that it keeps nothing else from being printed.
#[derive(Default)]
struct Gaps(BTreeSet<String>);

impl Gaps {
    fn note(&mut self, gap: String) {
        if self.0.insert(gap.clone()) {
            note(gap);
        }
    }
}

/// The inner error is the reader's.
async fn show_all(
    reader: &mut Reader,
    show: impl Fn(Vec<StoredEvent>) -> Result<()>,
) -> Result<Result<(), Error>> {
    loop {
        match reader.next_batch().await {
            Ok(Some(events)) => show(events)?,
            end => return Ok(end.map(drop)),
        }
    }
}

/// Gives the successors that its container knows of. A truncation `is_meant` if retention or compaction explains it.
async fn read_segment(
    stream: &Stream,
    segment: Segment,
    show: impl Fn(Vec<StoredEvent>) -> Result<()>,
    is_meant: impl Fn(Place) -> bool,
    gaps: &mut Gaps,
) -> Result<Vec<Segment>> {
    let (id, place) = (segment.id, |offset| Place { range: segment.range, segment, offset });
    let at = |offset| Position { cluster: None, stream: stream.id(), places: vec![place(offset)] };
    let (mut from, mut until) = (Offset(0), Subscribe::ALL_THAT_IS_LEFT);
    loop {
        let options = ReadOptions {
            from: Start::At(at(from)),
            until: Some(at(until)),
            keys: segment.range,
            ..ReadOptions::default()
        };
        let mut reader = stream.reader(options).await?;
        let (end, places) = (show_all(&mut reader, &show).await?, reader.position().places);
        let is_at_damage =
            std::mem::replace(&mut until, Subscribe::ALL_THAT_IS_LEFT) == Subscribe::PAST_DAMAGE;
        match end {
            Ok(()) => return Ok(places.iter().map(|it| it.segment).filter(|next| next.id > id).collect()),
            Err(Error::Truncated { head, .. }) => {
                if !is_at_damage && !is_meant(place(head)) {
                    gaps.note(format!("segment {id} has lost its events before offset {head}, to a compaction or a truncation that the controller has forgotten"));
                }
                from = head;
            }
            Err(Error::EventsLost { offset, .. }) => {
                note(format!("events that were given up are missing at offset {offset} of segment {id}"));
                from = offset + LOSS_MARKER.len() as u64;
            }
            Err(error @ Error::Invalid(_)) if !is_at_damage => {
                return Err(error).context(format!("cannot salvage segment {id}"));
            }
            Err(error) => {
                gaps.note(format!("events of segment {id} are missing: {error}"));
                if is_at_damage || !matches!(error, Error::Unreadable(_) | Error::Damaged(_)) {
                    return Ok(Vec::new());
                }
                (from, until) = (places[0].offset, Subscribe::PAST_DAMAGE);
            }
        }
    }
}
