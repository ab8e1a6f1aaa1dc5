//! Cutting positions up by key, and putting them together.

use std::cmp::min_by_key;
use std::sync::Arc;

use anabranch_model::{Cut, Error, EventId, KeyRange, Place, Position, Result, StreamId, Token};
use anabranch_wire::calls::control::{Ancestor, GetAncestors, StreamSummary, TakeCut};

use crate::transport::Hosts;
use crate::{Client, GroupDescription, Stream};

/// For a position that is given out, and so may be kept and brought to another cluster.
pub fn name_cluster(position: &mut Position, hosts: &Hosts) {
    position.cluster = Some(hosts.cluster());
}

pub fn name_cluster_in_group(group: &mut GroupDescription, hosts: &Hosts) {
    name_cluster(&mut group.position, hosts);
    group.start.iter_mut().for_each(|start| name_cluster(start, hosts));
    group.other_sources.iter_mut().for_each(|source| name_cluster(&mut source.position, hosts));
}

/// One cut of all these streams.
pub async fn cut(hosts: &Arc<Hosts>, streams: &[&Stream]) -> Result<Cut> {
    for stream in streams {
        hosts.require_cluster("that stream", stream.hosts().cluster())?;
    }
    let mut cut = hosts
        .query(&TakeCut { streams: streams.iter().map(|it| it.id()).collect(), keys: KeyRange::ALL })
        .await?;
    cut.positions.iter_mut().for_each(|it| name_cluster(it, hosts));
    Ok(cut)
}

/// Checks a position that came from outside.
pub async fn require_usable(position: &Position, stream: &Stream) -> Result<()> {
    let is_foreign = position.cluster.is_some_and(|it| it != stream.hosts().cluster());
    let ancestors = if is_foreign { ancestors_of(stream).await? } else { Vec::new() };
    require_usable_given(&ancestors, position, stream)
}

/// The clusters from whose backups the stream has come.
pub async fn ancestors_of(stream: &Stream) -> Result<Vec<Ancestor>> {
    stream.hosts().query(&GetAncestors { stream: stream.id() }).await
}

pub fn require_usable_given(ancestors: &[Ancestor], position: &Position, stream: &Stream) -> Result<()> {
    require_usable_in(ancestors, position, stream.hosts(), stream.id())
}

fn require_usable_in(
    ancestors: &[Ancestor],
    position: &Position,
    hosts: &Hosts,
    stream: StreamId,
) -> Result<()> {
    let ancestor = ancestors.iter().find(|it| Some(it.cluster) == position.cluster);
    if let Some(cluster) = position.cluster.filter(|_| ancestor.is_none()) {
        hosts.require_cluster("that cut or position", cluster)?;
    }
    require_valid(position, stream)?;
    match ancestor.filter(|it| !position.places.iter().all(|place| it.shares(place))) {
        Some(Ancestor { cluster, .. }) => Err(Error::Invalid(format!(
            "that cut or position is of cluster {cluster}, and lies beyond the backup from which this cluster was \
             restored. Undo what was done with the lost events, and rewind it with `anabranch position rewind`, a client's \
             `rewind_position`, or `rewind=true` over HTTP. Starting at the backup's cut would skip its unread events"
        ))),
        None if ancestor.is_some() && position.places.iter().any(is_within_a_base) => Err(Error::Invalid(
            "that position is from before this cluster was restored, and lies among compacted events. Its reader may \
             have passed over an event for the sake of a later one that is lost, so start again from the head"
                .into(),
        )),
        None => Ok(()),
    }
}

/// A place does not say which base that was.
fn is_within_a_base(place: &Place) -> bool {
    place.is_compacted() && place.next_id() > EventId::default()
}

impl Client {
    /// Checks a position from before a restore or a move, and gives the same as one of this cluster. It can then be
    /// [joined](Position::join) with positions that were saved here.
    pub async fn renew_position(&self, mut position: Position) -> Result<Position> {
        if position.cluster.is_some_and(|it| it != self.hosts.cluster()) {
            let ancestors = self.hosts.query(&GetAncestors { stream: position.stream }).await?;
            require_usable_in(&ancestors, &position, &self.hosts, position.stream)?;
            name_cluster(&mut position, &self.hosts);
        }
        Ok(position)
    }

    /// Takes a position back from beyond the backup that this cluster was restored from. Each key goes on from the position
    /// or from the backup's cut, whichever is earlier, so a reader skips and repeats nothing that the cluster has.
    /// Any other position is only [renewed](Self::renew_position).
    pub async fn rewind_position(&self, mut position: Position) -> Result<Position> {
        require_valid(&position, position.stream)?;
        let ancestors = self.hosts.query(&GetAncestors { stream: position.stream }).await?;
        if let Some(ancestor) = ancestors.iter().find(|it| Some(it.cluster) == position.cluster)
            && !position.places.iter().all(|it| ancestor.shares(it))
        {
            let is_compacted = |it: &StreamSummary| it.id == position.stream && it.compaction.is_some();
            if ancestor.passes > 0
                || self.streams().await?.iter().any(is_compacted)
                || position.places.iter().any(Place::is_compacted)
            {
                return Err(Error::Invalid(
                    "a position in a compacted stream cannot be rewound. Its reader may have passed over an event for the \
                     sake of a later one that is lost, so start again from the head"
                        .into(),
                ));
            }
            let earlier = |place: Place| {
                within(&ancestor.cut, place.range)
                    .map(move |end| min_by_key(Place { range: end.range, ..place }, end, |it| it.next_id()))
            };
            position.places = position.places.into_iter().flat_map(earlier).collect();
        }
        self.renew_position(position).await
    }

    /// As [`Client::rewind_position`], for each stream of a cut.
    #[doc(hidden)]
    pub async fn rewind_token(&self, mut token: Token) -> Result<Token> {
        for position in &mut token.0.positions {
            *position = self.rewind_position(position.clone()).await?;
        }
        Ok(token)
    }

    /// As [`Token::join`], though only some were saved since a restore or a move.
    #[doc(hidden)]
    pub async fn join_tokens(&self, mut tokens: Vec<Token>) -> Result<Token> {
        if Token::are_of_several_clusters(&tokens) {
            for token in &mut tokens {
                for position in &mut token.0.positions {
                    *position = self.renew_position(position.clone()).await?;
                }
            }
        }
        Token::join(&tokens)
    }
}

impl Stream {
    /// Fails if a saved position is of another stream or cluster, or lies beyond the backup that this one came from.
    pub async fn require_position(&self, position: &Position) -> Result<()> {
        require_usable(position, self).await
    }

    /// Where the backup ended from which the stream was last restored, if it ever was.
    pub async fn restored_at(&self) -> Result<Option<Position>> {
        let (cluster, stream) = (Some(self.hosts().cluster()), self.id());
        Ok(ancestors_of(self).await?.pop().map(|it| Position { cluster, stream, places: it.cut }))
    }
}

pub fn require_valid(position: &Position, stream: StreamId) -> Result<()> {
    if position.stream != stream {
        return Err(Error::Invalid("that position belongs to another stream".into()));
    }
    let ordered = position.places.is_sorted_by(|left, right| left.range.end() <= right.range.start());
    if !ordered || !position.places.iter().all(|place| place.segment.range.covers(place.range)) {
        return Err(Error::Malformed("a position's key ranges overlap, or stray from their segments".into()));
    }
    Ok(())
}

/// A position without any key.
pub fn nowhere(stream: StreamId) -> Position {
    Position { cluster: None, stream, places: Vec::new() }
}

/// The parts of `places` that lie in `range`.
pub fn within(places: &[Place], range: KeyRange) -> impl Iterator<Item = Place> {
    let narrow = move |place: &Place| Some(Place { range: place.range.intersection(range)?, ..*place });
    Place::overlapping(places, range).iter().filter_map(narrow)
}

/// `own`, and `other` for the keys that `own` lacks.
pub fn extended(own: &Position, other: &Position) -> Position {
    let ends = [0].into_iter().chain(own.places.iter().map(|place| place.range.end()));
    let starts = own.places.iter().map(|place| place.range.start()).chain([KeyRange::ALL.end()]);
    let gaps = ends.zip(starts).filter_map(|(end, start)| KeyRange::new(end, start));
    let mut places: Vec<_> = gaps.flat_map(|gap| within(&other.places, gap)).collect();
    places.extend(&own.places);
    places.sort_by_key(|place| place.range);
    Position { cluster: None, stream: own.stream, places }
}

/// The keys that a position covers, in as few ranges as possible.
pub fn keys(position: &Position) -> Vec<KeyRange> {
    let mut ranges: Vec<_> = position.places.iter().map(|place| place.range).collect();
    ranges.dedup_by(|next, range| range.join(*next).map(|both| *range = both).is_some());
    ranges
}

/// Whether two positions over the same keys differ, however each is cut into places.
pub fn differ(one: &Position, other: &Position) -> bool {
    one.places.iter().any(|place| {
        let same = |twin: &Place| (twin.segment.id, twin.offset) == (place.segment.id, place.offset);
        !Place::overlapping(&other.places, place.range).iter().all(same)
    })
}

/// Whether `one` has read less than `other` of any key that both cover. A key's later segments have higher ids.
pub fn is_behind(one: &Position, other: &Position) -> bool {
    one.places.iter().any(|place| {
        let is_further = |twin: &Place| (twin.segment.id, twin.offset) > (place.segment.id, place.offset);
        Place::overlapping(&other.places, place.range).iter().any(is_further)
    })
}
