//! `anabranch salvage`.
//!
//! A cluster that can only be read takes no cuts, and its controller and containers may disagree about which segments
//! there are and where they end. So each segment that either knows of is read by itself, as far as its container has it.
//! Every container is asked, since the segments that led to the others may have been forgotten.
//! A successor's id is higher than its predecessors', which keeps each key's events in order.

use std::collections::BTreeMap;

use anabranch_client::{ReadOptions, Start, StoredEvent, Stream};
use anabranch_model::{ContainerId, Error, LOSS_MARKER, Offset, Place, Position, Segment, StreamName};
use anabranch_wire::calls::events::Subscribe;
use anyhow::{Context, Result};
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
    settings.client.run(async |_, client, output| {
        let stream = client.stream(settings.stream.as_str()).await?;
        let format = settings.format.format(output.json);
        let show = |events: Vec<StoredEvent>| {
            let mut printed = Vec::new();
            events.iter().try_for_each(|event| format.append(event, &mut printed))?;
            print(&printed)
        };
        let compacted = stream.compacted_until().await?;
        if compacted.is_some() {
            let mut base =
                stream.reader(ReadOptions { until: compacted.clone(), ..ReadOptions::default() }).await?;
            while let Some(events) = base.next_batch().await.context("cannot salvage the compacted events")? {
                show(events)?;
            }
        }
        let compacted = compacted.map_or(Vec::new(), |cut| cut.places);
        let show = |mut events: Vec<StoredEvent>| {
            events.retain(|event| !event.is_before(&compacted));
            show(events)
        };
        let described = stream.describe().await?;
        let containers = (0..described.containers).map(ContainerId);
        let listings = join_all(containers.clone().map(|it| stream.segments_in(it))).await;
        let known =
            described.segments.iter().map(|it| &it.segment).chain(listings.iter().flatten().flatten());
        let mut unread = BTreeMap::from_iter(known.map(|&it| (it.id, it)));
        while let Some((id, segment)) = unread.pop_first() {
            let successors = read_segment(&stream, segment, show).await;
            let successors = successors.with_context(|| format!("cannot salvage segment {id}"))?;
            unread.extend(successors.into_iter().map(|it| (it.id, it)));
        }
        // Only now, so that a container that is beyond repair does not keep the rest from being printed.
        containers.zip(listings).try_for_each(|(container, listing)| {
            let warning = || format!("all else has been printed, but container {container} may have more");
            listing.map(drop).with_context(warning)
        })
    })
}

/// Gives the successors that its container knows of.
async fn read_segment(
    stream: &Stream,
    segment: Segment,
    show: impl Fn(Vec<StoredEvent>) -> Result<()>,
) -> Result<Vec<Segment>> {
    let at = |offset| Position {
        cluster: None,
        stream: stream.id(),
        places: vec![Place { range: segment.range, segment, offset }],
    };
    let open = |offset| {
        let (from, until) = (Start::At(at(offset)), Some(at(Subscribe::ALL_THAT_IS_LEFT)));
        stream.reader(ReadOptions { from, until, keys: segment.range, ..ReadOptions::default() })
    };
    let mut reader = open(Offset(0)).await?;
    loop {
        match reader.next_batch().await {
            Ok(Some(events)) => show(events)?,
            Ok(None) => break,
            Err(Error::Truncated { head, .. }) => reader = open(head).await?,
            Err(Error::EventsLost { offset, .. }) => {
                note(format!(
                    "events that were given up are missing at offset {offset} of segment {}",
                    segment.id
                ));
                reader = open(offset + LOSS_MARKER.len() as u64).await?;
            }
            Err(error) => return Err(error.into()),
        }
    }
    let places = reader.position().places.into_iter();
    Ok(places.map(|place| place.segment).filter(|next| next.id > segment.id).collect())
}
