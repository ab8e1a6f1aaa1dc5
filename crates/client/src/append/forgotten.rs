//! Gets a writer that comes back after a long time the answers that its old segments would have given.
//!
//! A segment that is not found has been deleted with its stream, or forgotten. Its container still has the marks of a
//! forgotten one, and gives them to whoever names a segment of the same stream that it has.

use anabranch_model::{ContainerId, Error, Result};
use anabranch_wire::calls::events::{GetFinalMarks, Outcome, Source, Written};

use super::{InFlightAppend, Named, SegmentMapCache};
use crate::transport::{Need, Wait};

/// Whether a reply to these appends says that something is not found.
pub fn is_missing(tickets: &[InFlightAppend], reply: &Result<Written>) -> bool {
    let is_missing = |outcome| matches!(outcome, &Outcome::Failed(Error::NotFound(_)));
    match reply {
        _ if !matches!(tickets[0].append.source, Source::Writer(_)) => false,
        Ok(Written { outcomes, .. }) => outcomes.len() == tickets.len() && outcomes.iter().any(is_missing),
        Err(error) => matches!(error, Error::NotFound(_)),
    }
}

/// Replaces each outcome of that kind, unless the stream has been deleted.
pub async fn settle(
    map_cache: &SegmentMapCache,
    named: Option<&Named>,
    tickets: &[InFlightAppend],
    reply: Result<Written>,
) -> Result<Written> {
    let mut outcomes =
        reply.map_or_else(|error| vec![Outcome::Failed(error); tickets.len()], |it| it.outcomes);
    let missing =
        tickets.iter().zip(&mut outcomes).filter(|(_, it)| matches!(it, Outcome::Failed(Error::NotFound(_))));
    let (asked, missing): (Vec<_>, Vec<_>) = missing.unzip();
    let found =
        ask(map_cache, named, tickets[0].append.container, &asked).await.unwrap_or_else(|error| Written {
            outcomes: vec![Outcome::Failed(error.without_effect()); asked.len()],
            stamp: map_cache.hosts.clock().stamp(map_cache.hosts.env.now()),
            later_stamps: Vec::new(),
        });
    missing.into_iter().zip(found.outcomes).for_each(|(outcome, found)| *outcome = found);
    Ok(Written { outcomes, ..found })
}

async fn ask(
    map_cache: &SegmentMapCache,
    named: Option<&Named>,
    container: ContainerId,
    tickets: &[&InFlightAppend],
) -> Result<Written> {
    let (hosts, anchor) = (&map_cache.hosts, map_cache.anchor_in(container).await?);
    if let Some(named) = named {
        named.register(container, anchor).await?;
    }
    let appends = tickets.iter().filter_map(|InFlightAppend { append, .. }| match append.source {
        Source::Writer(events) => Some((append.segment, events)),
        _ => None,
    });
    let route = hosts.route(Need::Relay(container))?;
    let (no_relay, caller, appends) = (route.direct, Default::default(), appends.collect());
    let request = GetFinalMarks { no_relay, container, anchor, caller, appends };
    let written = hosts.await_reply(&route, Wait::Suspicious, route.peer.call(&request)).await?;
    hosts.env.count("client_wrote_to_forgotten_segment");
    Ok(written)
}
