//! Deletes objects that nothing refers to.
//!
//! An owner that has been replaced may still be doing this, so it goes only by what was durable in its own log, and
//! never touches a later owner's objects. What was unreferenced then is unreferenced for ever.
//!
//! An index page that cannot be read, or an object that cannot be deleted, is reported and holds back nothing else.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anabranch_ledger::Urgency;
use anabranch_model::{Offset, Result, StreamId};

use super::Container;
use super::object::ObjectName;
use super::object_check::unlisted;
use crate::state::{Archived, ObjectNumber, PageRef, State};
use crate::tuning::ROUNDS_PER_LISTING;

pub(super) async fn collect(container: Arc<Container>) {
    let mut collector = Collector { container: &container, floors: BTreeMap::new(), rounds_until_listing: 0 };
    loop {
        container.env.sleep(container.settings.collect_interval).await;
        if let Err(error) = collector.round().await {
            tracing::warn!(container = %container.id, %error, "cannot collect objects yet");
            container.env.count("collection_failed");
        }
        (0..container.inspect(|state| state.runs().take_scans()))
            .for_each(|_| container.env.count("runs_scanned"));
    }
}

struct Collector<'a> {
    container: &'a Container,
    /// Each stream's objects before this one have been deleted.
    floors: BTreeMap<StreamId, ObjectNumber>,
    rounds_until_listing: u32,
}

impl Collector<'_> {
    async fn round(&mut self) -> Result<()> {
        let container = self.container;
        let mut floors = BTreeMap::new();
        for (stream, references) in container.inspect(References::of_every_stream) {
            floors.insert(stream, self.oldest_in_use(stream, references).await);
        }
        let in_use = container.inspect(|state| {
            let numbers =
                |(&stream, &floor)| Some((stream, floor..state.shelves().get(&stream)?.next_object()));
            BTreeMap::from_iter(floors.iter().filter_map(numbers))
        });
        container.sample.lock().note_in_use(&in_use);
        container.check_new_objects().await;
        let lost_a_stream = self.floors.keys().any(|stream| !floors.contains_key(stream));
        let garbage = if lost_a_stream || self.rounds_until_listing == 0 {
            let listed = self.list().await?;
            container.note_missing(unlisted(container, &in_use, &listed));
            let names = listed.into_iter().map(|(name, _)| name);
            self.rounds_until_listing = ROUNDS_PER_LISTING;
            container.inspect(|state| names.filter(|name| self.is_garbage(state, &floors, name)).collect())
        } else {
            self.rounds_until_listing -= 1;
            container.inspect(|state| self.released(state, &floors))
        };
        self.floors = floors;
        // The next listing finds what is left.
        self.delete(garbage).await.inspect_err(|_| self.rounds_until_listing = 0)
    }

    /// Also brings the inventory up to date.
    async fn list(&self) -> Result<Vec<(ObjectName, u64)>> {
        let container = self.container;
        let next_objects = |state: &State| {
            BTreeMap::from_iter(state.shelves().iter().map(|(&stream, shelf)| (stream, shelf.next_object())))
        };
        let before = container.inspect(next_objects);
        let listed = container.storage.list(&ObjectName::folder(container.id)).await?.into_iter();
        let listed: Vec<_> = listed
            .filter_map(|(name, bytes)| Some((ObjectName::parse(container.id, &name)?, bytes)))
            .collect();
        // So that no upload for a stream that is just being created is noted between the look and the update.
        let mut inventory = container.inventory.lock();
        let after = container.inspect(next_objects);
        inventory.note_listing(&listed, container.epoch, |stream| {
            after.contains_key(&stream).then(|| before.get(&stream).copied().unwrap_or_default())
        });
        Ok(listed)
    }

    /// Returns the last failure, having tried them all.
    async fn delete(&mut self, names: Vec<ObjectName>) -> Result<()> {
        if !names.is_empty() {
            self.container.durably(Urgency::Control, |_| Ok(())).await?;
        }
        let mut outcome = Ok(());
        for name in names {
            match self.container.storage.delete(&name.to_string()).await {
                Ok(()) => {
                    self.container.env.count("object_deleted");
                    if !self.container.inventory.lock().note_deletion(name) {
                        self.rounds_until_listing = 0;
                    }
                }
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }

    /// The objects between the last round's floors and these.
    fn released(&self, state: &State, floors: &BTreeMap<StreamId, ObjectNumber>) -> Vec<ObjectName> {
        let numbers = floors.iter().flat_map(|(&stream, floor)| {
            let last = self.floors.get(&stream).copied().unwrap_or_default();
            (last.0..floor.0).map(move |number| (stream, ObjectNumber(number)))
        });
        numbers
            .filter_map(|(stream, number)| self.container.object_name(state, stream, number).ok())
            .collect()
    }

    fn is_garbage(
        &self,
        state: &State,
        floors: &BTreeMap<StreamId, ObjectNumber>,
        name: &ObjectName,
    ) -> bool {
        let own = self.container.epoch;
        let Some(shelf) = state.shelves().get(&name.stream) else { return name.maker <= own };
        match shelf.maker(name.number) == Some(name.maker) {
            true => floors.get(&name.stream).is_some_and(|floor| name.number < *floor),
            // An upload of this owner's may be about to count. An earlier owner's never will.
            false => name.maker < own,
        }
    }

    /// The oldest object that the stream refers to, or will. A page that cannot be read keeps all that it ever referred to.
    async fn oldest_in_use(&self, stream: StreamId, mut references: References) -> ObjectNumber {
        let mut unread = ObjectNumber(u64::MAX);
        while let Some((page, head)) = references.cut_pages.pop() {
            match self.container.page(stream, page).await {
                Ok(items) => references.note(&items, head),
                Err(_) if self.container.inspect(|state| !state.shelves().contains_key(&stream)) => {
                    return ObjectNumber(0);
                }
                Err(error) => {
                    let container = self.container.id;
                    tracing::warn!(%container, %stream, %error, "keeping old objects, since an index page cannot be read");
                    self.container.env.count("index_page_unreadable");
                    unread = unread.min(page.oldest);
                }
            }
        }
        references.oldest.min(unread)
    }
}

/// Each stream's objects that no owner can have deleted, as far as is known without opening pages. None is empty.
pub(super) fn surely_in_use(state: &State) -> BTreeMap<StreamId, Range<ObjectNumber>> {
    let all = References::of_every_stream(state).into_iter();
    all.map(|(stream, references)| (stream, references.oldest..state.shelves()[&stream].next_object()))
        .filter(|(_, numbers)| !numbers.is_empty())
        .collect()
}

/// What one stream refers to, as far as is known without opening pages.
struct References {
    oldest: ObjectNumber,
    /// Those that are partly truncated, each with its segment's head. They must be opened, or they would keep all that
    /// they ever referred to.
    cut_pages: Vec<(PageRef, Offset)>,
}

impl References {
    /// In one pass, since a client can give a container both many streams and many runs.
    fn of_every_stream(state: &State) -> BTreeMap<StreamId, Self> {
        let shelves = state.shelves().iter();
        let mut all: BTreeMap<_, _> = shelves
            .map(|(&stream, shelf)| (stream, Self { oldest: shelf.next_object(), cut_pages: Vec::new() }))
            .collect();
        for segment in state.segments_with_hidden() {
            all.entry(segment.stream).and_modify(|it| it.note(&segment.archive, segment.head));
        }
        for (stream, extent) in state.runs().all().filter_map(|run| Some((run.stream, run.tiered.front()?))) {
            all.entry(stream).and_modify(|it| it.oldest = it.oldest.min(extent.within));
        }
        all
    }

    fn note(&mut self, items: &[Archived], head: Offset) {
        for item in items.iter().filter(|item| item.end() > head) {
            let cut_page = item.page().filter(|_| item.start < head);
            self.oldest = self.oldest.min(cut_page.map_or(item.oldest_object(), |page| page.object));
            self.cut_pages.extend(cut_page.map(|page| (page, head)));
        }
    }
}
