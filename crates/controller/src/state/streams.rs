//! Streams, and every segment that they have had.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anabranch_model::{
    Autoscale, Epoch, Error, KeyRange, Offset, Result, Segment, SegmentId, StreamId, StreamMap, StreamName,
    StreamSettings, Timestamp,
};
use anabranch_wire::calls::control::{Attempt, CreateStream};
use anabranch_wire::calls::orders::Order;
use serde::{Deserialize, Serialize};

use super::retention::Retained;
use super::scale::Plan;
use super::{Change, Record, Site, State};
use crate::Limits;

#[derive(Default, Serialize, Deserialize)]
pub struct Streams {
    last_stream: StreamId,
    last_segment: SegmentId,
    names: BTreeMap<StreamName, StreamId>,
    streams: BTreeMap<StreamId, Stream>,
    segments: BTreeMap<SegmentId, SegmentLife>,
}

#[derive(Serialize, Deserialize)]
pub struct Stream {
    pub name: StreamName,
    pub settings: StreamSettings,
    /// What commits target.
    pub latest: Arc<StreamMap>,
    /// What clients are told: `latest`, or the epoch before it.
    pub published: Option<Arc<StreamMap>>,
    /// How many creations and seals of the latest epoch are not yet obeyed.
    pub(super) steps_left: usize,
    pub plan: Option<Plan>,
    /// When each epoch began, and who asked for it.
    pub epochs: Vec<(Timestamp, Option<Attempt>)>,
    /// Past and present, in order.
    pub segments: Vec<SegmentId>,
    pub cuts_under_way: usize,
    pub(super) sealed_bytes: u64,
    pub(super) retained: Retained,
}

#[derive(Serialize, Deserialize)]
pub struct SegmentLife {
    pub stream: StreamId,
    pub segment: Segment,
    pub created: Epoch,
    /// Where it has been truncated.
    pub start: Offset,
    pub seal: Option<Seal>,
}

#[derive(Serialize, Deserialize)]
pub struct Seal {
    /// The first epoch without the segment.
    pub epoch: Epoch,
    pub successors: Vec<Segment>,
    /// Known by the time that the epoch is published.
    pub length: Option<Offset>,
}

impl SegmentLife {
    pub fn final_length(&self) -> Option<Offset> {
        self.seal.as_ref()?.length
    }
}

impl Stream {
    pub fn id(&self) -> StreamId {
        self.latest.stream
    }

    pub fn is_published(&self) -> bool {
        self.steps_left == 0
    }

    pub fn may_scale(&self) -> bool {
        self.is_published() && self.plan.is_none()
    }

    pub fn made_epoch(&self, attempt: Attempt) -> bool {
        self.epochs.iter().rev().any(|&(_, by)| by == Some(attempt))
    }
}

impl Streams {
    pub fn get(&self, id: StreamId) -> Result<&Stream> {
        self.streams.get(&id).ok_or_else(|| Error::NotFound(format!("stream {id}")))
    }

    pub fn named(&self, name: &StreamName) -> Result<&Stream> {
        self.names.get(name).map(|id| &self.streams[id]).ok_or_else(|| Error::UnknownStream(name.clone()))
    }

    /// In the order of their names.
    pub fn iter(&self) -> impl Iterator<Item = &Stream> {
        self.names.values().map(|id| &self.streams[id])
    }

    pub fn segment(&self, id: SegmentId) -> Option<&SegmentLife> {
        self.segments.get(&id)
    }

    pub fn history<'a>(&'a self, stream: &'a Stream) -> impl Iterator<Item = &'a SegmentLife> {
        stream.segments.iter().map(|id| &self.segments[id])
    }

    pub fn last_segment(&self) -> SegmentId {
        self.last_segment
    }

    /// Whether it is in some epoch, or its stream is gone. One that is only planned cannot be verified or guarded yet.
    pub(super) fn was_enrolled(&self, id: SegmentId) -> bool {
        let mut planned = self.streams.values().flat_map(|it| &it.plan).flat_map(|plan| &plan.successors);
        self.segments.contains_key(&id)
            || ((1..=self.last_segment.0).contains(&id.0) && planned.all(|segment| segment.id != id))
    }

    /// Gives the ranges of the new stream's segments, or `None` for a repeat.
    pub fn admit_create(&self, request: &CreateStream, limits: &Limits) -> Result<Option<Vec<KeyRange>>> {
        if let Ok(existing) = self.named(&request.name) {
            let repeat = existing.epochs[0].1 == Some(request.attempt);
            return if repeat { Ok(None) } else { Err(Error::StreamExists(request.name.clone())) };
        }
        if self.streams.len() >= limits.streams {
            return Err(Error::Invalid(format!("there are {} streams already; delete one", limits.streams)));
        }
        require_segment_count(request.segments as usize, limits)?;
        require_valid(&request.settings, limits)?;
        Ok(Some(KeyRange::ALL.divide(request.segments).collect()))
    }

    pub fn admit_configure(&self, id: StreamId, settings: StreamSettings, limits: &Limits) -> Result<Record> {
        self.get(id)?;
        require_valid(&settings, limits)?;
        Ok(Record::ConfigureStream(id, settings))
    }

    pub fn admit_delete(&self, id: StreamId) -> Result<Option<Record>> {
        match self.get(id) {
            Ok(_) => Ok(Some(Record::DeleteStream(id))),
            Err(_) if (1..=self.last_stream.0).contains(&id.0) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Until then no receipt, position or cut can name them.
    pub(super) fn enrol(&mut self, stream: StreamId, created: Epoch, segments: &[Segment]) {
        let life = |segment| SegmentLife { stream, segment, created, start: Offset(0), seal: None };
        self.segments.extend(segments.iter().map(|&segment| (segment.id, life(segment))));
    }

    pub(super) fn stream_mut(&mut self, id: StreamId) -> &mut Stream {
        self.find_mut(id).expect("an admitted record names a stream that exists")
    }

    pub(super) fn find_mut(&mut self, id: StreamId) -> Option<&mut Stream> {
        self.streams.get_mut(&id)
    }

    pub(super) fn segment_mut(&mut self, id: SegmentId) -> Option<&mut SegmentLife> {
        self.segments.get_mut(&id)
    }
}

impl State {
    pub(super) fn create_stream(&mut self, request: CreateStream, sites: &[Site]) {
        let id = self.streams.last_stream.next();
        self.streams.last_stream = id;
        let segments = self.create_segments(id, sites);
        self.streams.enrol(id, Epoch(0), &segments);
        let stream = Stream {
            name: request.name.clone(),
            settings: request.settings,
            published: None,
            steps_left: segments.len(),
            plan: None,
            epochs: vec![(self.clock.wall, Some(request.attempt))],
            segments: segments.iter().map(|segment| segment.id).collect(),
            cuts_under_way: 0,
            sealed_bytes: 0,
            retained: Retained::from_the_start(segments.len()),
            latest: Arc::new(StreamMap { stream: id, epoch: Epoch(0), segments }),
        };
        self.streams.names.insert(request.name, id);
        self.streams.streams.insert(id, stream);
    }

    pub(super) fn create_segments(&mut self, stream: StreamId, sites: &[Site]) -> Vec<Segment> {
        let create = |&(range, container): &Site| {
            self.streams.last_segment = self.streams.last_segment.next();
            let segment = Segment { id: self.streams.last_segment, container, range };
            self.queues.push(container, Order::Create { stream, segment });
            segment
        };
        sites.iter().map(create).collect()
    }

    pub(super) fn delete_stream(&mut self, id: StreamId) {
        let stream = self.streams.streams.remove(&id).expect("only a stream that exists is deleted");
        self.streams.names.remove(&stream.name);
        let lives = stream.segments.iter().filter_map(|segment| self.streams.segments.remove(segment));
        let planned = stream.plan.into_iter().flat_map(|plan| plan.successors);
        let segments = lives.map(|life| life.segment).chain(planned);
        for container in segments.map(|segment| segment.container).collect::<BTreeSet<_>>() {
            self.queues.push(container, Order::Delete { stream: id });
        }
        self.groups.reading(id).iter().for_each(|group| self.delete_group(group));
        self.changes.push(Change::Stream(id));
    }
}

pub(super) fn require_segment_count(count: usize, limits: &Limits) -> Result<()> {
    if !(1..=limits.segments as usize).contains(&count) {
        return Err(Error::Invalid(format!("a stream has 1 to {} segments, not {count}", limits.segments)));
    }
    Ok(())
}

fn require_valid(settings: &StreamSettings, limits: &Limits) -> Result<()> {
    let Some(Autoscale { min_segments, max_segments, events_per_s, react_s }) = settings.autoscale else {
        return Ok(());
    };
    require_segment_count(min_segments as usize, limits)?;
    require_segment_count(max_segments as usize, limits)?;
    if min_segments > max_segments || !(events_per_s.is_finite() && events_per_s > 0.0) {
        return Err(Error::Invalid(
            "autoscaling needs a minimum within its maximum, and a rate above 0".into(),
        ));
    }
    if react_s > Autoscale::MAX_REACT_S {
        return Err(Error::Invalid(format!(
            "autoscaling reacts within {} s at most",
            Autoscale::MAX_REACT_S
        )));
    }
    Ok(())
}
