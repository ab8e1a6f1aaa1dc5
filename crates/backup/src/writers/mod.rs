//! Which numbers each named writer has used as of a cut, so that a replay of its outbox fills in exactly the rest.
//!
//! Each container has a *feed*, which begins with an *image* of its names and goes on with what they do. All that a feed
//! gave before the cut was asked for lies before the cut. What it gives afterwards is divided by the cut's offsets.

mod divide;
mod fold;
mod gaps;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::ops::Range;

use anabranch_client::Client;
use anabranch_model::{ContainerId, Error, Offset, Result, SegmentId, StreamId, codec};
use anabranch_wire::calls::backup::{FeedPosition, FollowWriters, WriterEvent, WriterLife};
pub use divide::Extent;
pub use fold::fold;
use futures::future::try_join_all;
pub use gaps::Gaps;

use crate::contents::Attachment;
use crate::index::SavedFeed;
use crate::tuning::{INLINE_WRITER_BYTES, LEAST_NEWS_BYTES, NEWS_PER_IMAGE};

pub struct Feeds {
    follower: u64,
    feeds: BTreeMap<ContainerId, Feed>,
}

#[derive(Default)]
struct Feed {
    /// `None` until it has begun.
    next: Option<FeedPosition>,
    /// Its container has had another owner, or has given the feed up.
    was_lost: bool,
    saved: SavedFeed,
    /// What may lie beyond the last cut.
    pending: Vec<WriterEvent>,
    /// Those whose numbers it gave just before the cut was asked for. Another feed may not yet have told of them at all.
    active: BTreeSet<WriterLife>,
    /// The hidden segments that the image needs.
    pages: Vec<(StreamId, SegmentId, Range<Offset>)>,
    image_bytes: Option<usize>,
    saved_bytes: usize,
}

impl Feeds {
    pub fn new(follower: u64) -> Self {
        Self { follower, feeds: BTreeMap::new() }
    }

    /// Must come before the cut is asked for.
    pub async fn catch_up(&mut self, client: &Client) -> Result<()> {
        let all = self.feeds.iter_mut().map(|(id, feed)| feed.catch_up(client, *id, self.follower));
        try_join_all(Vec::from_iter(all)).await.map(drop)
    }

    /// Takes in all that lies before the cut, in these containers. With `false`, that cannot be done for this cut.
    pub async fn advance_to(
        &mut self,
        client: &Client,
        containers: &BTreeSet<ContainerId>,
        cut: &Extent,
    ) -> Result<bool> {
        self.feeds.retain(|id, _| containers.contains(id));
        containers.iter().for_each(|id| _ = self.feeds.entry(*id).or_default());
        if self.feeds.values().any(|it| it.next.is_none()) {
            return Ok(false);
        }
        let polls = self.feeds.iter_mut().map(|(id, feed)| feed.poll(client, *id, self.follower));
        if try_join_all(Vec::from_iter(polls)).await?.contains(&false) {
            return Ok(false);
        }
        let active = self.feeds.values().flat_map(|it| &it.active).copied().collect();
        let Some(is_before) = cut.divide(active, self.feeds.values().flat_map(|it| &it.pending)) else {
            return Ok(false);
        };
        for feed in self.feeds.values_mut() {
            let (before, after) = take(&mut feed.pending).into_iter().partition(|it| is_before.includes(it));
            feed.pending = after;
            feed.save(before);
        }
        Ok(true)
    }

    /// For when an image's pages are no longer there to be copied.
    pub fn begin_again(&mut self) {
        self.feeds.values_mut().for_each(|it| it.next = None);
    }

    /// Begins again the feed that has this attachment, and tells whether there is one.
    pub fn do_without(&mut self, attachment: Attachment) -> bool {
        let feed = self.feeds.values_mut().find(|it| it.saved.attachments.contains(&attachment));
        feed.and_then(|it| it.next.take()).is_some()
    }

    /// The containers whose feeds have been lost since this was last asked.
    pub fn take_lost(&mut self) -> BTreeSet<ContainerId> {
        self.feeds.iter_mut().filter_map(|(id, feed)| take(&mut feed.was_lost).then_some(*id)).collect()
    }

    pub fn pages(&self) -> impl Iterator<Item = (ContainerId, &(StreamId, SegmentId, Range<Offset>))> {
        self.feeds.iter().flat_map(|(id, feed)| feed.pages.iter().map(|pages| (*id, pages)))
    }

    /// Moves what is too long for an index into attachments, which the caller must write.
    pub fn spill(&mut self, mut name: impl FnMut() -> Attachment) -> Vec<(Attachment, Vec<WriterEvent>)> {
        let saved = self.feeds.values_mut().map(|it| &mut it.saved);
        let spill = |saved: &mut SavedFeed| {
            let attachment = name();
            saved.attachments.push(attachment);
            (attachment, take(&mut saved.newest))
        };
        saved.filter(|it| codec::encoded_bytes(&it.newest) > INLINE_WRITER_BYTES).map(spill).collect()
    }

    pub fn saved(&self) -> BTreeMap<ContainerId, SavedFeed> {
        self.feeds.iter().map(|(id, feed)| (*id, feed.saved.clone())).collect()
    }
}

impl Feed {
    async fn catch_up(&mut self, client: &Client, container: ContainerId, follower: u64) -> Result<()> {
        if self
            .image_bytes
            .is_some_and(|it| self.saved_bytes - it > LEAST_NEWS_BYTES.max(NEWS_PER_IMAGE * it))
        {
            self.next = None;
        }
        while !self.poll(client, container, follower).await? {}
        let pending = take(&mut self.pending);
        self.active = pending.iter().filter_map(divide::user_of_numbers).collect();
        self.save(pending);
        self.image_bytes.get_or_insert(self.saved_bytes);
        Ok(())
    }

    /// Reads up to the present, or gives `false` if the feed is lost.
    async fn poll(&mut self, client: &Client, container: ContainerId, follower: u64) -> Result<bool> {
        if self.next.is_none() {
            *self = Self { was_lost: self.was_lost, ..Self::default() };
        }
        loop {
            let from = self.next;
            let request = |no_relay| FollowWriters { no_relay, container, follower, from };
            let news = match client.query_owner(container, request).await {
                Err(Error::NotFound(_)) if from.is_some() => {
                    (self.next, self.was_lost) = (None, true);
                    return Ok(false);
                }
                answer => answer?.0,
            };
            self.pending.extend(news.events);
            self.next = Some(news.next);
            if !news.has_more {
                return Ok(true);
            }
        }
    }

    fn save(&mut self, events: Vec<WriterEvent>) {
        for event in events {
            self.saved_bytes += codec::encoded_bytes(&event);
            match event {
                WriterEvent::Pages { stream, segment, range } => self.pages.push((stream, segment, range)),
                WriterEvent::Writer(..) | WriterEvent::Gap(_) => self.saved.newest.push(event),
            }
        }
    }
}
