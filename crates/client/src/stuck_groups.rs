//! Freeing a group that one worker or one event holds up.

use anabranch_model::{Error, EventId, KeyHash, KeyRange, MemberName, Position, Result, StreamId};
use anabranch_wire::calls::control::{EvictMember, GetSegments, Membership, RequestId, SkipEvent};
use futures::future::OptionFuture;

use crate::{Client, ReadOptions, Start, StoredEvent, Stream};

/// A gateway may be making several searches for one caller.
const SEARCH_BUFFER_BYTES: u32 = 1 << 20;

/// What [`Client::skip_event`] has achieved.
#[derive(Debug)]
pub struct Skip<E = StoredEvent> {
    pub event: E,
    /// The group may be a sink's, whose database the store cannot see. The event is then passed over only if the sink had
    /// not been given it, so look in the database. Otherwise nothing that was made of the event is ever committed.
    pub may_be_stored: bool,
}

impl Client {
    /// Gives a worker's keys to the others at once, and aborts its open transaction. It rejoins when its stage next takes a
    /// step, so this frees a group from one that has hung, and does not stop one that is well.
    pub async fn evict_member(&self, group: &str, member: &str) -> Result<()> {
        let (name, group): (MemberName, _) = (member.parse()?, self.group(group).await?);
        let found = group.members.iter().find(|member| member.name == name);
        let missing = || Error::NotFound(format!("member {name} of group {}", group.name));
        let generation = found.ok_or_else(missing)?.generation;
        let member = Membership { group: group.name, member: name, generation };
        self.hosts.ask(&EvictMember { member }).await
    }

    /// Has a group pass over one event that it has not committed. The group's workers may be running.
    /// The one that holds the event's key is [evicted](Client::evict_member), so nothing that it made of the event commits.
    pub async fn skip_event(&self, group: &str, event: EventId) -> Result<Skip> {
        let Skip { event, may_be_stored } = self.skip_event_with_id(group, event, None).await?;
        Ok(Skip { event: event.expect("only a given id can be a repeat"), may_be_stored })
    }

    /// As [`Client::skip_event`]. A gateway's caller may bring its own id, as for [`Client::change`]. A repeat of that
    /// request gives no event once the group has passed it.
    pub async fn skip_event_with_id(
        &self,
        group: &str,
        event: EventId,
        id: Option<RequestId>,
    ) -> Result<Skip<Option<StoredEvent>>> {
        let group = self.group(group).await?;
        let skip = |stream, key_hash| {
            let group = &group.name;
            self.change(id, move |request_id| SkipEvent {
                request_id,
                group: group.clone(),
                stream,
                event,
                key_hash,
            })
        };
        for source in group.sources() {
            let stream = self.stream(source.stream.as_str()).await?;
            if let Some(found) = find_after(&stream, source.position, event).await? {
                let may_be_stored = skip(stream.id(), found.key_hash()).await?;
                return Ok(Skip { event: Some(found), may_be_stored });
            }
        }
        // No group reads this stream, so only a repeat can succeed.
        match OptionFuture::from(id.map(|_| skip(StreamId(u64::MAX), KeyHash(0)))).await {
            None | Some(Err(Error::Invalid(_))) => Err(Error::Invalid(format!(
                "group {} has no event {event} to read; it has passed that event, or the id is not of its sources",
                group.name
            ))),
            Some(repeat) => Ok(Skip { event: None, may_be_stored: repeat? }),
        }
    }
}

/// An id from outside may lie inside an event, so no read starts there.
async fn find_after(stream: &Stream, committed: Position, id: EventId) -> Result<Option<StoredEvent>> {
    let request = GetSegments { stream: stream.id(), through: stream.map().await?.epoch };
    let history = stream.hosts().query(&request).await?;
    let keys = match history.segments.iter().find(|segment| segment.id == id.segment) {
        Some(segment) => segment.range,
        // A compacted event may outlive its segment.
        None if committed.places.iter().any(|place| place.is_compacted()) => KeyRange::ALL,
        None => return Ok(None),
    };
    let (from, until) = (Start::At(committed), Some(stream.tail().await?));
    let mut reader = stream
        .reader(ReadOptions {
            from,
            until,
            until_or_later: true,
            keys,
            buffer_bytes: SEARCH_BUFFER_BYTES,
            ..ReadOptions::default()
        })
        .await?;
    while reader.position().places.iter().any(|place| place.next_id() <= id) {
        let Some(events) = reader.next_batch().await? else { break };
        if let Some(found) = events.into_iter().find(|event| event.id() == id) {
            return Ok(Some(found));
        }
    }
    Ok(None)
}
