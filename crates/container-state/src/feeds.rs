//! Tells backups what named writers do. None of it is logged, and it costs nothing while no backup runs.
//!
//! A writer tells each container of numbers that it has stored in others. A cut reaches the containers at different
//! moments, so one container's numbers at the cut may name events that lie beyond the cut in another. A replay would skip
//! those. So a feed has a name's numbers only from before the cut was asked for, and after that each append's own.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use anabranch_model::{Error, Result, codec};
use anabranch_wire::calls::backup::{FeedPosition, WriterEvent, WriterNews};
use parking_lot::Mutex;

use super::State;
use super::number_pages::is_hidden;
use crate::tuning::{FEED_BACKLOG_EVENTS, FEED_IDLE_TIMEOUT, FEED_REPLY_BYTES, MOST_FEEDS};

/// By their followers.
#[derive(Default)]
pub struct Feeds(Mutex<BTreeMap<u64, Feed>>);

struct Feed {
    /// That of the first of `events`.
    first: FeedPosition,
    events: VecDeque<WriterEvent>,
    /// A follower that falls this far behind loses its feed, so it never holds a writer up.
    max_events: usize,
    last_read: Instant,
}

impl Feeds {
    pub(super) fn record<E: IntoIterator<Item = WriterEvent>>(&mut self, event: impl Fn() -> E) {
        let feeds = self.0.get_mut();
        if !feeds.is_empty() {
            feeds.retain(|_, feed| {
                feed.events.extend(event());
                feed.events.len() <= feed.max_events
            });
        }
    }

    /// For a change that no event describes.
    pub(super) fn end_all(&mut self) {
        self.0.get_mut().clear();
    }

    pub fn end_idle(&self, now: Instant) {
        self.0.lock().retain(|_, feed| now < feed.last_read + FEED_IDLE_TIMEOUT);
    }

    pub fn read(&self, follower: u64, from: FeedPosition, now: Instant) -> Result<WriterNews> {
        let mut feeds = self.0.lock();
        let feed = feeds.get_mut(&follower).filter(|it| it.first.feed == from.feed);
        let passed = |feed: &Feed| from.events.checked_sub(feed.first.events).map(|it| it as usize);
        let found = feed.and_then(|feed| Some((passed(feed).filter(|it| *it <= feed.events.len())?, feed)));
        let (passed, feed) = found.ok_or_else(|| Error::NotFound("that feed of named writers".into()))?;
        feed.events.drain(..passed);
        feed.events.shrink_to(2 * feed.events.len());
        (feed.first, feed.last_read) = (from, now);
        let (mut events, mut bytes) = (Vec::new(), 0);
        while let Some(event) = feed.events.get(events.len()).filter(|_| bytes < FEED_REPLY_BYTES) {
            bytes += codec::encoded_bytes(event);
            events.push(event.clone());
        }
        let next = FeedPosition { events: from.events + events.len() as u64, ..from };
        Ok(WriterNews { has_more: events.len() < feed.events.len(), events, next })
    }
}

impl State {
    pub fn feeds(&self) -> &Feeds {
        &self.feeds
    }

    pub fn begin_feed(&self, follower: u64, id: u64, now: Instant) -> FeedPosition {
        let hidden = self.segments.iter().rev().take_while(|(id, _)| is_hidden(**id));
        let pages = hidden.map(|(&segment, it)| WriterEvent::Pages {
            stream: it.stream,
            segment,
            range: it.head..it.length,
        });
        let events = VecDeque::from_iter(pages.chain(self.marks.named.describe_all()));
        let (first, max_events) = (FeedPosition { feed: id, events: 0 }, events.len() + FEED_BACKLOG_EVENTS);
        let mut feeds = self.feeds.0.lock();
        feeds.remove(&follower);
        let idlest = feeds.iter().min_by_key(|(_, it)| it.last_read).map(|(follower, _)| *follower);
        if let Some(idlest) = idlest.filter(|_| feeds.len() >= MOST_FEEDS) {
            feeds.remove(&idlest);
        }
        feeds.insert(follower, Feed { first, events, max_events, last_read: now });
        first
    }
}
