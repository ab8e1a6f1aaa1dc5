//! Asks the hosts before anyone is told that a group has caught up.
//!
//! The leader knows segments' lengths from reports that may be half a second old. So a lag of 0 waits for reports that
//! were asked for after the call arrived, and is unknown without them. Calls that arrive together share those reports,
//! and nothing is logged.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::{
    Address, ContainerId, EventId, NodeName, Offset, OwnerEpoch, Place, Position, Segment, SegmentId, codec,
};
use anabranch_platform::Task;
use anabranch_wire::calls::control::GroupDescription;
use anabranch_wire::calls::orders::{Phase, Report};
use anabranch_wire::rpc::{Call, Responder};
use futures::StreamExt;
use futures::future::join_all;
use tokio::sync::mpsc;

use super::monitor::REPORT_WINDOW_BYTES;
use super::{ControllerContext, Leader};
use crate::state::State;

pub struct LagCheck {
    queries: mpsc::UnboundedSender<Query>,
    _task: Task,
}

struct Query {
    hosts: BTreeSet<(NodeName, Address)>,
    answer: Box<dyn FnOnce(&Lengths) + Send>,
}

/// Each with the epoch of the owner that reported it.
type Lengths = BTreeMap<SegmentId, (OwnerEpoch, Offset)>;

/// A segment that may still grow, and the least epoch of an owner that knows all that it has acknowledged.
type OpenSegment = (Segment, OwnerEpoch);

impl LagCheck {
    pub fn start(context: &ControllerContext, epoch: OwnerEpoch) -> Self {
        let (queries, waiting) = mpsc::unbounded_channel();
        Self { queries, _task: context.env.spawn(serve(context.clone(), epoch, waiting)) }
    }
}

/// Answers with `groups`, whose lags are by the last reports, once those of 0 have been checked.
pub fn answer<C: Call>(
    leader: &mut Leader,
    mut responder: Responder<C>,
    mut groups: Vec<GroupDescription>,
    reply: fn(Vec<GroupDescription>) -> C::Reply,
) {
    let (state, mut sources) = (leader.state(), BTreeMap::new());
    for source in groups.iter().filter(|group| group.lag_bytes == 0).flat_map(GroupDescription::sources) {
        let stream = source.position.stream;
        sources.entry(stream).or_insert_with(|| {
            (open_segments(state, &source.position), leader.hosts.meter.lag.mean_event_bytes(stream))
        });
    }
    if sources.is_empty() {
        return leader.journal.answer_freshly(responder, Ok(reply(groups)));
    }
    let containers = sources.values().flat_map(|(open, _)| open).map(|(segment, _)| segment.container);
    let hosts = BTreeSet::from_iter(containers).into_iter().filter_map(|it| host_of(state, it)).collect();
    let open_bytes: usize = sources.values().map(|(open, _)| size_of_val(&open[..])).sum();
    responder.charge_more(codec::encoded_bytes(&groups) + open_bytes);
    let answer = Box::new(move |lengths: &Lengths| {
        for group in groups.iter_mut().filter(|group| group.lag_bytes == 0) {
            for (at, source) in group.sources().iter().enumerate() {
                let (open, mean_event_bytes) = &sources[&source.position.stream];
                let unread = unread_bytes(&source.position, open, lengths);
                add_lag(group, at, unread, *mean_event_bytes);
            }
        }
        responder.reply(&reply(groups));
    });
    let queries = leader.lag_check.queries.clone();
    leader.journal.when_confirmed(move || drop(queries.send(Query { hosts, answer })));
}

fn open_segments(state: &State, position: &Position) -> Vec<OpenSegment> {
    let stream = state.streams.get(position.stream).expect("a stream outlives its groups");
    let mapped = stream.published.iter().chain([&stream.latest]).flat_map(|map| &map.segments);
    let distinct = BTreeMap::from_iter(mapped.map(|segment| (segment.id, *segment)));
    let is_open =
        |it: &Segment| state.streams.segment(it.id).is_some_and(|life| life.final_length().is_none());
    let epoch = |container| state.placement.seats.get(&container).map(|it| it.epoch).unwrap_or_default();
    distinct.into_values().filter(is_open).map(|segment| (segment, epoch(segment.container))).collect()
}

/// Unless it is down.
fn host_of(state: &State, container: ContainerId) -> Option<(NodeName, Address)> {
    let host = &state.placement.seats.get(&container)?.host;
    Some((host.clone(), state.placement.hosts.get(host)?.clone()))
}

/// What the open segments have past a position. `None` if any has not been reported.
fn unread_bytes(position: &Position, open: &[OpenSegment], lengths: &Lengths) -> Option<u64> {
    let mut bytes = 0.0;
    for &(segment, least_epoch) in open {
        let &(_, length) = lengths.get(&segment.id).filter(|(epoch, _)| *epoch >= least_epoch)?;
        let end = EventId { segment: segment.id, offset: length };
        for place in
            Place::overlapping(&position.places, segment.range).iter().filter(|it| it.next_id() < end)
        {
            let read = if place.segment.id == segment.id { place.offset } else { Offset(0) };
            bytes += (length.0 - read.0) as f64 * crate::state::share(place.range, segment);
        }
    }
    Some(bytes.ceil() as u64)
}

/// `source` counts from the group's first.
fn add_lag(
    group: &mut GroupDescription,
    source: usize,
    unread_bytes: Option<u64>,
    mean_event_bytes: Option<f64>,
) {
    let Some(bytes) = unread_bytes else {
        (group.is_lag_unknown, group.lag_bytes, group.lag_events) = (true, group.lag_bytes.max(1), None);
        return;
    };
    if bytes > 0 {
        group.lag_bytes += bytes;
        source.checked_sub(1).into_iter().for_each(|other| group.other_sources[other].lag_bytes += bytes);
        let events = mean_event_bytes.map(|mean| crate::policy::events_in(bytes, mean));
        group.lag_events = group.lag_events.zip(events).map(|(before, events)| before + events);
    }
}

async fn serve(context: ControllerContext, epoch: OwnerEpoch, mut waiting: mpsc::UnboundedReceiver<Query>) {
    let mut queries = Vec::new();
    while waiting.recv_many(&mut queries, usize::MAX).await > 0 {
        let hosts = BTreeSet::from_iter(queries.iter().flat_map(|query| &query.hosts));
        let reported = join_all(hosts.into_iter().map(|host| lengths_at(&context, epoch, host))).await;
        let mut reported = Vec::from_iter(reported.into_iter().flatten().flatten());
        // The latest owner's comes last, and so stays.
        reported.sort_unstable();
        let lengths = Lengths::from_iter(reported);
        queries.drain(..).for_each(|query| (query.answer)(&lengths));
        // However many ask, a host makes few reports.
        context.env.sleep(context.settings.tick / 10).await;
    }
}

async fn lengths_at(
    context: &ControllerContext,
    epoch: OwnerEpoch,
    (name, address): &(NodeName, Address),
) -> Option<Lengths> {
    let leader = (epoch, context.logs.address().clone(), context.logs.boot());
    let request = Report { interval_ms: u32::MAX, leader, recent_leaders: Default::default() };
    let mut reports = context.peers.node(name, address).subscribe(&request, REPORT_WINDOW_BYTES);
    let (report, _) = context.env.timeout(context.settings.rpc_timeout, reports.next()).await??.ok()?;
    let serving = report.containers.iter().filter(|container| container.phase == Phase::Serving);
    Some(
        serving
            .flat_map(|it| it.segments.iter().map(|open| (open.segment, (it.epoch, open.length))))
            .collect(),
    )
}
