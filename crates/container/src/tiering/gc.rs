//! Deletes objects that nothing refers to.
//!
//! An owner that has been replaced may still be doing this, so it goes only by what was durable in its own log, and
//! never touches a later owner's objects. What was unreferenced then is unreferenced for ever.
//! Other hosts may be looking for an object too, so it is first taken out of the container's `manifest`.
//!
//! A copy of the cluster would find the original's objects unreferenced too. So garbage from before the cluster's last
//! break is *held* until an operator claims the storage (`own_makers`).
//!
//! An index page that cannot be read, or an object that cannot be deleted, is reported and holds back nothing else.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anabranch_container_state::object::ObjectName;
use anabranch_container_state::object_set::ObjectSet;
use anabranch_container_state::{Archived, DETOURS, ObjectNumber, PageRef, Record, State};
use anabranch_ledger::{ReserveBackoff, SpaceClass};
use anabranch_model::{Offset, OwnerEpoch, Result, StreamId};
use anabranch_storage_guard::sizes::Listed;

use super::foreign::pending_acceptance;
use super::holes::Holes;
use super::object_check::unlisted;
use crate::Container;
use crate::tuning::{
    LONGEST_SEARCH_FOR_HOLES, OBJECTS_PER_DELETION, OBJECTS_PER_LIST_REQUEST, PUT_OFF_SHOWN_AFTER,
    ROUNDS_PER_LISTING, UNUSED_MAKERS_KEPT,
};

const PUT_OFF: &str = "no leader can tell whether the cluster has had a break; start the log servers that are down, \
                       or run `node claim-storage` if this cluster is not a copy";

pub async fn collect(container: Arc<Container>) {
    let mut collector = Collector {
        container: &container,
        unused: BTreeMap::new(),
        rounds_until_listing: 0,
        has_put_off: false,
        unbroken_since: None,
        reserve: ReserveBackoff::default(),
        follows_urgent_orders: false,
    };
    let mut put_off_since = None;
    loop {
        container.env.sleep(container.settings.collect_interval).await;
        let outcome = collector.round().await;
        let outcome = container
            .foreign
            .require_none()
            .inspect_err(|_| container.env.count("foreign_objects_found"))
            .and(outcome);
        let (now, is_unsure) = (container.env.now(), container.makers.unbroken_since().is_none());
        put_off_since = put_off_since.or(Some(now)).filter(|_| collector.has_put_off && is_unsure);
        let put_off =
            put_off_since.filter(|since| now >= *since + PUT_OFF_SHOWN_AFTER).map(|_| PUT_OFF.into());
        *container.collection_error.lock() = outcome.as_ref().err().map(ToString::to_string).or(put_off);
        if let Err(error) = outcome {
            tracing::warn!(container = %container.id, %error, "cannot collect objects yet");
            container.env.count("collection_failed");
        }
        (0..container.inspect(|state| state.runs().take_scans()))
            .for_each(|_| container.env.count("runs_scanned"));
    }
}

struct Collector<'a> {
    container: &'a Container,
    /// As of the last round, which has deleted them.
    unused: Unused,
    rounds_until_listing: u32,
    /// It has left garbage, since the storage might have been another cluster's, or there was no leader.
    has_put_off: bool,
    /// As of the last round that knew it.
    unbroken_since: Option<OwnerEpoch>,
    reserve: ReserveBackoff,
    /// This round collects what urgent orders have freed.
    follows_urgent_orders: bool,
}

/// For every stream, the numbers of the objects that have been recorded and that nothing refers to, in order.
type Unused = BTreeMap<StreamId, Vec<Range<u64>>>;

fn set_of(unused: &Unused) -> ObjectSet {
    unused.iter().flat_map(|(&stream, ranges)| ranges.iter().map(move |it| (stream, it.clone()))).collect()
}

/// What `ranges`, which are in order, leave of `whole`.
pub(super) fn gaps(whole: Range<u64>, ranges: &[Range<u64>]) -> impl Iterator<Item = Range<u64>> {
    let first = ranges.partition_point(|it| it.end <= whole.start);
    let within = ranges[first..].iter().take_while(move |it| it.start < whole.end);
    let starts = [whole.start].into_iter().chain(within.clone().map(|it| it.end));
    let ends = within.map(|it| it.start).chain([whole.end]);
    starts.zip(ends).map(|(start, end)| start..end).filter(|it| !it.is_empty())
}

impl Collector<'_> {
    async fn round(&mut self) -> Result<()> {
        let container = self.container;
        self.hurry_for_operator();
        self.follows_urgent_orders = container.has_urgent_orders.swap(false, Relaxed);
        let (mut unused, mut in_use) = (Unused::new(), Vec::new());
        let recording = container.recording.lock().await;
        let (mut holes, all) = container.inspect(|state| (Holes::of(state), References::find(state, true)));
        drop(recording);
        for (stream, mut references) in all {
            container.open_pages_of(stream, &mut references).await.ok();
            if !references.spanning_pages.is_empty() {
                container
                    .env
                    .timeout(LONGEST_SEARCH_FOR_HOLES, container.open_spanning_pages(stream, &mut references))
                    .await;
            }
            if let Some(spans) = references.take_spans() {
                holes.record_new(container, stream, spans, references.next, &mut references.holes);
            }
            let used = references.in_use();
            unused.insert(stream, gaps(0..references.next.0, &used).collect());
            in_use.extend(used.into_iter().map(|numbers| (stream, numbers)));
        }
        container.floors.lock().retain(|stream, _| unused.contains_key(stream));
        let in_use = ObjectSet::from_iter(in_use);
        container.sample.lock().note_in_use(&in_use, &set_of(&unused));
        container.check_new_objects().await;
        // A put may end after its stream's other objects have been deleted.
        let lost_a_stream =
            self.unused.keys().chain(container.inventory.lock().streams()).any(|it| !unused.contains_key(it));
        let (permission, since) = (container.require_own_storage(), container.makers.unbroken_since());
        let is_released = since.is_some() && std::mem::replace(&mut self.unbroken_since, since) > since;
        let may_catch_up = permission.is_ok() && since.is_some() && std::mem::take(&mut self.has_put_off);
        if lost_a_stream || is_released || may_catch_up || pending_acceptance(container).is_some() {
            self.rounds_until_listing = 0;
        }
        let garbage = match self.rounds_until_listing {
            0 => self.list_garbage(&in_use, &set_of(&unused)).await?,
            _ => self.new_garbage(&unused),
        };
        if std::mem::replace(&mut self.unused, unused) != self.unused {
            container.manifest_updates.ask();
        }
        let permission = container.require_own_storage();
        let is_settled = since.is_some() && since == container.makers.unbroken_since();
        self.has_put_off |= !is_settled && container.inventory.lock().held_bytes > 0;
        self.has_put_off |= !garbage.is_empty() && (permission.is_err() || !is_settled);
        if self.has_put_off || (permission.is_err() && container.inventory.lock().held_bytes > 0) {
            return permission;
        }
        // The next listing finds what is left.
        self.delete(garbage).await.inspect_err(|_| self.rounds_until_listing = 0)
    }

    /// All the garbage that is not held. This also brings the inventory up to date.
    async fn list_garbage(&mut self, in_use: &ObjectSet, unused: &ObjectSet) -> Result<Vec<ObjectName>> {
        let container = self.container;
        let next_objects = |state: &State| {
            BTreeMap::from_iter(state.shelves().iter().map(|(&stream, queue)| (stream, queue.next_object())))
        };
        let before = container.inspect(next_objects);
        let listed = container.foreign.list_own(container).await?;
        self.rounds_until_listing = ROUNDS_PER_LISTING * (1 + listed.len() / OBJECTS_PER_LIST_REQUEST) as u32;
        container.note_missing(unlisted(container, in_use, &listed));
        self.forget_makers(&listed);
        let (held, garbage): (BTreeSet<_>, _) = container.inspect(|state| {
            let garbage =
                listed.iter().map(|(name, _)| *name).filter(|name| self.is_garbage(state, unused, name));
            garbage.partition(|name| self.is_held(state, name))
        });
        if !held.is_empty() {
            container.env.count("objects_held");
        }
        // So that no upload for a stream that is just being created is noted between the look and the update.
        let mut inventory = container.inventory.lock();
        let after = container.inspect(next_objects);
        let first_unsettled =
            |stream| after.contains_key(&stream).then(|| before.get(&stream).copied().unwrap_or_default());
        inventory.note_listing(&listed, container.makers.first, first_unsettled, |name| held.contains(name));
        Ok(Vec::from_iter(garbage))
    }

    /// What has become garbage since the last round, and is not held.
    fn new_garbage(&mut self, unused: &Unused) -> Vec<ObjectName> {
        let (held, garbage): (Vec<_>, _) = self.container.inspect(|state| {
            self.released(state, unused).into_iter().partition(|name| self.is_held(state, name))
        });
        let is_counted = held.into_iter().all(|name| self.container.inventory.lock().record_held(name));
        self.rounds_until_listing = if is_counted { self.rounds_until_listing - 1 } else { 0 };
        garbage
    }

    fn is_held(&self, state: &State, name: &ObjectName) -> bool {
        let makers = &self.container.makers;
        makers.unbroken_since().is_some() && !makers.is_since_break(state, name.maker)
    }

    /// The last few are kept though they have no objects, since a replaced owner's put may still arrive.
    fn forget_makers(&self, listed: &[Listed]) {
        let Ok(mut core) = self.container.serving() else { return };
        let recorded = core.state().shelves().values().flat_map(|queue| queue.makers());
        let in_use = listed.iter().map(|(name, _)| name.maker.number).chain(recorded).collect();
        let needless = core.state().makers().needless(&in_use, UNUSED_MAKERS_KEPT);
        if !needless.is_empty() && core.propose_if_room(Record::ForgetMakers(needless), &[]) {
            self.container.work.notify_one();
        }
    }

    /// A stream's deletion, or a claim of the storage, frees storage at once even on a full log.
    fn hurry_for_operator(&mut self) {
        let lacks_a_stream = |state: &State| self.unused.keys().any(|it| !state.shelves().contains_key(it));
        let since = self.container.makers.unbroken_since();
        if self.container.inspect(lacks_a_stream) || (since.is_some() && since < self.unbroken_since) {
            self.reserve.reset();
        }
    }

    /// Garbage is found in state that is ahead of the log, so that state must be durable before anything is deleted.
    async fn make_state_durable(&mut self) -> Result<()> {
        let container = self.container;
        loop {
            if !container.serving()?.is_log_full() {
                self.reserve.reset();
            }
            // Urgent orders have waited for their turn at the controller. A round from before them must not hold up the next.
            let is_urgent = self.follows_urgent_orders || container.has_urgent_orders.load(Relaxed);
            if is_urgent || self.reserve.take_turn(container.env.now()) {
                return container.durably(SpaceClass::Reclaim, |_| Ok(())).await;
            }
            container.env.sleep(container.settings.collect_interval).await;
            self.hurry_for_operator();
        }
    }

    /// Returns the last failure, having tried them all.
    async fn delete(&mut self, names: Vec<ObjectName>) -> Result<()> {
        let container = self.container;
        if !names.is_empty() {
            self.make_state_durable().await?;
            container.manifest_updates.await_done(container.manifest_updates.ask()).await;
        }
        let mut outcome = Ok(());
        for batch in names.chunks(OBJECTS_PER_DELETION) {
            container.require_own_storage()?;
            // The leader may have changed meanwhile.
            let mut names = batch.to_vec();
            container.inspect(|state| names.retain(|it| container.makers.is_since_break(state, it.maker)));
            self.has_put_off |= names.len() < batch.len();
            let paths = Vec::from_iter(names.iter().map(ToString::to_string));
            for (name, deletion) in names.into_iter().zip(container.storage.delete_all(&paths).await) {
                match deletion {
                    Ok(()) => {
                        container.env.count("object_deleted");
                        if !container.inventory.lock().note_deletion(name) {
                            self.rounds_until_listing = 0;
                        }
                    }
                    Err(error) => outcome = Err(error),
                }
            }
        }
        outcome
    }

    /// The objects that have become unused since the last round.
    fn released(&self, state: &State, unused: &Unused) -> Vec<ObjectName> {
        let ranges = unused.iter().flat_map(|(&stream, ranges)| {
            let deleted = self.unused.get(&stream).map_or(&[][..], Vec::as_slice);
            ranges.iter().flat_map(|it| gaps(it.clone(), deleted)).map(move |it| (stream, it))
        });
        let name = |(stream, number)| self.container.object_name(state, stream, number).ok();
        ObjectSet::from_iter(ranges).objects().filter_map(name).collect()
    }

    /// For an object whose maker the log knows.
    fn is_garbage(&self, state: &State, unused: &ObjectSet, name: &ObjectName) -> bool {
        match name.is_recorded(state) {
            true => unused.contains(&name.id()),
            false if !state.shelves().contains_key(&name.stream) => true,
            // An upload of this owner's may be about to count. An earlier owner's never will.
            false => name.maker.number < self.container.makers.first,
        }
    }
}

/// Where each stream's objects begin, as its pages have shown. Only they tell once retention has cut into one.
pub(crate) type Floors = BTreeMap<StreamId, Floor>;

pub(crate) struct Floor {
    /// No earlier owner has deleted this one or any later.
    referred_to: ObjectNumber,
    /// Nor has this owner.
    kept: ObjectNumber,
}

impl Container {
    /// The objects that no owner can have deleted, as far as the pages that have been opened show.
    pub(crate) fn surely_in_use(&self) -> ObjectSet {
        let all = self.inspect(References::of_every_stream);
        let floors = self.floors.lock();
        let in_use = |(stream, mut it): (StreamId, References)| {
            if let Some(floor) = floors.get(&stream).filter(|_| !it.cut_pages.is_empty()) {
                it.oldest = it.oldest.min(floor.referred_to.max(floor.kept));
            }
            it.in_use().into_iter().map(move |numbers| (stream, numbers))
        };
        all.into_iter().flat_map(in_use).collect()
    }

    pub(crate) fn has_cut_pages(&self) -> bool {
        self.inspect(References::of_every_stream).values().any(|it| !it.cut_pages.is_empty())
    }

    /// Makes [`Container::surely_in_use`] complete, but for what lies behind pages that are damaged or missing.
    pub(crate) async fn open_cut_pages(&self, on_progress: &(impl Fn() + Sync)) -> Result<()> {
        let mut outcome = Ok(());
        for (stream, mut references) in self.inspect(References::of_every_stream) {
            on_progress();
            outcome = outcome.and(self.open_pages_of(stream, &mut references).await);
        }
        outcome
    }

    /// Opens the pages that span a released object, for as long as nothing is known to refer to that.
    async fn open_spanning_pages(&self, stream: StreamId, references: &mut References) {
        while let Some(index) = references.spanning_pages.iter().rposition(|it| references.spans_released(it))
            && let Ok(items) = self.page(stream, references.spanning_pages[index]).await
        {
            references.spanning_pages.swap_remove(index);
            references.note(&items, Offset(0));
        }
    }

    /// A page that cannot be read keeps all that it ever referred to. It is a failure if another try may read it.
    async fn open_pages_of(&self, stream: StreamId, references: &mut References) -> Result<()> {
        let (mut outcome, mut perhaps) = (Ok(()), references.next);
        while let Some((page, head)) = references.cut_pages.pop() {
            match self.page(stream, page).await {
                Ok(items) => references.note(&items, head),
                Err(_) if self.inspect(|state| !state.shelves().contains_key(&stream)) => {
                    (references.oldest, references.spans) = (ObjectNumber(0), None);
                    return Ok(());
                }
                Err(error) => {
                    tracing::warn!(container = %self.id, %stream, %error, "keeping old objects, since an index page cannot be read");
                    self.env.count("index_page_unreadable");
                    perhaps = perhaps.min(page.oldest);
                    references.note_span(page.oldest, page.object);
                    if !error.is_refusal() {
                        outcome = Err(error);
                    }
                }
            }
        }
        let (referred_to, kept) = (references.oldest, references.oldest.min(perhaps));
        references.oldest = kept;
        let mut floors = self.floors.lock();
        let floor = floors.entry(stream).or_insert(Floor { referred_to, kept });
        *floor = Floor { referred_to: floor.referred_to.min(referred_to), kept: floor.kept.max(kept) };
        outcome
    }
}

pub(crate) fn has_objects(state: &State) -> bool {
    References::of_every_stream(state).values().flat_map(References::in_use).any(|it| !it.is_empty())
}

/// What one stream refers to, as far as is known without opening pages.
struct References {
    /// Retention frees a stream's oldest events first, so all from this one up to `next` count as in use, but for the `holes`.
    oldest: ObjectNumber,
    next: ObjectNumber,
    holes: Vec<Range<u64>>,
    /// All that may be referred to, in no order. Only a search for new holes needs these.
    spans: Option<Vec<Range<u64>>>,
    /// The objects of runs that have just been removed, less those that something is known to refer to.
    released: BTreeSet<ObjectNumber>,
    /// Whole pages that span one of those. `spans` leaves out what they refer to.
    spanning_pages: Vec<PageRef>,
    /// Detours end in any order, and are in no index. So each of their objects is kept only for its own sake.
    of_detours: BTreeSet<ObjectNumber>,
    /// Those that are partly truncated, each with its segment's head. They must be opened, or they would keep all that
    /// they ever referred to.
    cut_pages: Vec<(PageRef, Offset)>,
}

impl References {
    fn of_every_stream(state: &State) -> BTreeMap<StreamId, Self> {
        Self::find(state, false)
    }

    /// In one pass, since a client can give a container both many streams and many runs.
    fn find(state: &State, wants_spans: bool) -> BTreeMap<StreamId, Self> {
        let mut all = BTreeMap::from_iter(state.shelves().iter().map(|(&stream, tiering_queue)| {
            let (next, holes) = (tiering_queue.next_object(), tiering_queue.holes.clone());
            let (of_detours, cut_pages, released, spanning_pages) = Default::default();
            let spans = (wants_spans && stream != DETOURS).then(Vec::new);
            (
                stream,
                Self { oldest: next, next, holes, spans, released, spanning_pages, of_detours, cut_pages },
            )
        }));
        if wants_spans {
            for (stream, object) in state.runs().take_released() {
                all.entry(stream).and_modify(|it| _ = it.released.insert(object));
            }
        }
        for segment in state.segments_with_hidden() {
            all.entry(segment.stream).and_modify(|it| it.note(&segment.archive, segment.head));
        }
        for run in state.runs().all() {
            let (Some(it), Some(first)) = (all.get_mut(&run.stream), run.tiered.first()) else { continue };
            match run.stream {
                DETOURS => it.of_detours.extend(run.tiered.iter().map(|extent| extent.within)),
                _ => it.oldest = it.oldest.min(first.within),
            }
            if wants_spans {
                run.tiered.iter().for_each(|extent| it.note_span(extent.within, extent.within));
            }
        }
        all
    }

    /// In order.
    fn in_use(&self) -> Vec<Range<u64>> {
        let older = self.of_detours.range(..self.oldest).map(|it| it.0..it.0 + 1);
        older.chain(gaps(self.oldest.0..self.next.0, &self.holes)).collect()
    }

    fn spans_released(&self, page: &PageRef) -> bool {
        self.released.range(page.oldest..).next().is_some_and(|it| *it < page.object)
    }

    /// A page that has not been opened may refer to all that it spans.
    fn take_spans(&mut self) -> Option<Vec<Range<u64>>> {
        std::mem::take(&mut self.spanning_pages)
            .into_iter()
            .for_each(|it| self.note_span(it.oldest, it.object));
        self.spans.take()
    }

    fn note_span(&mut self, ObjectNumber(first): ObjectNumber, ObjectNumber(last): ObjectNumber) {
        let Some(spans) = &mut self.spans else { return };
        match spans.last_mut().filter(|it| (it.start..=it.end).contains(&first)) {
            Some(span) => span.end = span.end.max(last + 1),
            None => spans.push(first..last + 1),
        }
    }

    fn note(&mut self, items: &[Archived], head: Offset) {
        for item in items.iter().filter(|item| item.end() > head) {
            let cut_page = item.page().filter(|_| item.start < head);
            let oldest = cut_page.map_or(item.oldest_object(), |page| page.object);
            self.oldest = self.oldest.min(oldest);
            self.released.remove(&item.newest_object());
            let spanning = item.page().filter(|page| cut_page.is_none() && self.spans_released(page));
            self.note_span(spanning.map_or(oldest, |page| page.object), item.newest_object());
            self.spanning_pages.extend(spanning);
            self.cut_pages.extend(cut_page.map(|page| (page, head)));
        }
    }
}
