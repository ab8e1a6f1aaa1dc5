//! Opens a named writer, registers it with containers, and forgets it.
//!
//! A writer's life, from its first opening until it is forgotten, has a *generation*. One container, the name's
//! *primary*, issues that and says whether it is still current. It is told first when the writer is forgotten, so
//! forgetting takes effect at one moment, and what it leaves in other containers belongs to a generation that is over.
//! It also hears of each flush, and decides which opening has the [term](super::term).
//!
//! Any other container hears of the writer before its first append there, in three steps: get the container's
//! revision, check with the primary, and register unless the name has been forgotten since that revision. If the check
//! passes, any forgetting reaches the container after that revision. So it either stops the registration or removes it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{
    ClientId, ContainerId, Epoch, Error, GenerationInStream, OpeningId, Result, Segment, SegmentId, Sequence,
    WriterGeneration, WriterId, WriterName,
};
use anabranch_wire::calls::control::{GetSegments, History};
use anabranch_wire::calls::events::{
    ChangeWriter, GetMarks, MAX_CALL_ITEMS, Mark, MeantUse, Registration, WriterChange,
};
use anabranch_wire::input_digest::{InputDigest, RecordedInputs};
use anabranch_wire::used_numbers::Series;
use futures::future::{join, join_all, try_join_all};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::term::Enlisted;
use super::{Layout, SegmentMapCache, Stored};
use crate::transport::{Awaited, Hosts, Need, Wait, retry, retry_query};

/// A container, and a segment in it that says which stream is meant.
pub type Place = (ContainerId, SegmentId);

/// A writer's name in one stream.
pub struct Name {
    pub(super) map_cache: Arc<SegmentMapCache>,
    pub(super) name: WriterName,
    /// A segment in its primary container.
    pub(super) primary: Place,
}

/// One generation of a name.
pub struct Named {
    pub(super) name: Name,
    pub(super) generation: WriterGeneration,
    /// It registers with each container once. To do so again might hide that marks have been dropped there.
    /// Each has given its [anchor](Registration::anchor).
    registered: Mutex<BTreeMap<ContainerId, Arc<OnceCell<SegmentId>>>>,
    pub(super) enlisted: Enlisted,
}

impl Name {
    pub async fn find(map_cache: &Arc<SegmentMapCache>, name: &str) -> Result<Self> {
        let (name, segments) = (WriterName::of(name), map_cache.first_segments().await?);
        let primary = segments[(u128::from_le_bytes(name.0) % segments.len() as u128) as usize];
        Ok(Self { map_cache: map_cache.clone(), name, primary: (primary.container, primary.id) })
    }

    /// Joins the current generation, or begins one. That stores no event, so the outcome is never in doubt.
    pub async fn open(self) -> Result<Named> {
        let generation = self.query(|| async {
            let mut found = self.registration_for(self.primary, MeantUse::Current).await?;
            if found.generation.is_none() {
                let (generation, seen) = (found.next_generation(), found.revision);
                let register = self.request(self.primary, WriterChange::Register { generation, seen });
                found = self.send(ChangeWriter { begins_use: true, ..register }).await?;
            }
            found.generation.ok_or_else(raced)
        });
        let generation = generation.await?;
        Ok(self.resume(generation))
    }

    /// Joins a generation without asking. Getting its marks fails if it is over.
    pub fn resume(self, generation: WriterGeneration) -> Named {
        let (registered, enlisted) = Default::default();
        Named { name: self, generation, registered, enlisted }
    }

    /// Why `given` is refused, unless it is the current generation. Asking changes nothing.
    pub async fn refusal_of(&self, given: GenerationInStream) -> Result<Error> {
        let found = self.query(|| self.registration(self.primary)).await?;
        Ok(given.refusal(self.map_cache.stream, found.generation, found.next_generation(), &found.gaps))
    }

    /// Forgets every generation so far, or none later than `through`.
    #[anabranch_platform::boxed]
    pub async fn forget(&self, through: Option<GenerationInStream>, force: bool) -> Result<()> {
        let meant = if force { MeantUse::None } else { MeantUse::Current };
        let before = match through {
            None => self.query(|| self.registration_for(self.primary, meant)).await?.next_generation(),
            Some(given @ GenerationInStream(stream, generation)) => match self.refusal_of(given).await? {
                Error::WriterForgotten if stream == self.map_cache.stream => generation.next(),
                // A deleted stream's writers were forgotten with it.
                Error::WriterForgotten => return Ok(()),
                of_another_history => return Err(of_another_history),
            },
        };
        let forget_at = |place: Place| {
            // Only the primary's lock counts.
            let (hosts, force) = (self.hosts(), force || place != self.primary);
            retry(hosts.retries(Some(place.0)), hosts.settings.call_deadline, move || {
                self.send(ChangeWriter { force, ..self.request(place, WriterChange::Forget { before }) })
            })
        };
        forget_at(self.primary).await?;
        // It is asked only now, so that it has every container that the writer can have registered with.
        let elsewhere = async {
            let places = all_places(&self.map_cache).await?.into_iter();
            try_join_all(places.filter(|it| it.0 != self.primary.0).map(forget_at)).await
        };
        elsewhere.await.map(drop).map_err(|error| {
            Error::Interrupted(format!(
                "the writer is forgotten, but repeat this to free all its marks ({})",
                error.reason()
            ))
        })
    }

    async fn require_current(&self, generation: WriterGeneration) -> Result<()> {
        let current = self.registration(self.primary).await?.generation;
        (current == Some(generation)).then_some(()).ok_or(Error::WriterForgotten)
    }

    async fn registration(&self, place: Place) -> Result<Registration> {
        self.registration_for(place, MeantUse::None).await
    }

    async fn registration_for(&self, (container, segment): Place, meant: MeantUse) -> Result<Registration> {
        Ok(self.marks(container, vec![segment], meant).await?.0)
    }

    #[anabranch_platform::boxed]
    async fn marks(
        &self,
        container: ContainerId,
        segments: Vec<SegmentId>,
        meant: MeantUse,
    ) -> Result<(Registration, Vec<Mark>)> {
        let route = self.hosts().route(Need::Relay(container))?;
        let request = GetMarks { no_relay: route.direct, container, name: self.name, segments, meant };
        self.hosts().await_reply(&route, Wait::Suspicious, route.peer.call(&request)).await
    }

    #[anabranch_platform::boxed]
    pub(super) async fn change(&self, place: Place, change: WriterChange) -> Result<Registration> {
        self.send(self.request(place, change)).await
    }

    fn request(&self, (container, segment): Place, change: WriterChange) -> ChangeWriter {
        let (client, name) = (ClientId::default(), self.name);
        ChangeWriter {
            no_relay: false,
            container,
            segment,
            client,
            name,
            change,
            begins_use: false,
            force: false,
        }
    }

    async fn send(&self, request: ChangeWriter) -> Result<Registration> {
        let route = self.hosts().route(Need::Relay(request.container))?;
        let request = ChangeWriter { no_relay: route.direct, ..request };
        self.hosts().await_reply(&route, Wait::Suspicious, route.peer.call(&request)).await
    }

    async fn query<T, F: Future<Output = Result<T>>>(&self, request: impl FnMut() -> F) -> Result<T> {
        let (Hosts { settings, waits, .. }, retries) =
            (&**self.hosts(), self.hosts().retries(Some(self.primary.0)));
        waits.watch(Awaited::Writes, |_| true, retry_query(retries, settings.call_deadline, request)).await
    }

    pub(super) fn hosts(&self) -> &Arc<Hosts> {
        &self.map_cache.hosts
    }
}

impl Named {
    pub fn id(&self) -> WriterId {
        WriterId::Named(self.name.name, self.generation)
    }

    pub(super) fn is_registered(&self, container: ContainerId) -> bool {
        self.registered.lock().get(&container).is_some_and(|registered| registered.initialized())
    }

    pub(super) fn note_registered(&self, container: ContainerId, found: &Registration) {
        _ = self.registered.lock().entry(container).or_default().set(found.anchor);
    }

    /// Tries once, and gives the anchor. The error is for an append that was waiting, so it never says that the outcome is unknown.
    pub(super) async fn register(&self, container: ContainerId, segment: SegmentId) -> Result<SegmentId> {
        let (name, generation, place) = (&self.name, self.generation, (container, segment));
        let register = async || {
            let mut found = name.registration(place).await?;
            if found.generation != Some(generation) {
                name.require_current(generation).await?;
                found =
                    name.change(place, WriterChange::Register { generation, seen: found.revision }).await?;
            }
            (found.generation == Some(generation)).then_some(found.anchor).ok_or_else(raced)
        };
        let registered = self.registered.lock().entry(container).or_default().clone();
        registered.get_or_try_init(register).await.copied().map_err(Error::without_effect)
    }

    /// Says that all of one opening's events are stored. The primary must hear it if the stream `is_divided`. The
    /// `crowded` containers are told once, only so that they need not go on keeping many numbers.
    pub async fn record_flush(
        &self,
        (opening, through, used): (OpeningId, Sequence, Option<Series>),
        is_divided: bool,
        mut crowded: BTreeMap<ContainerId, SegmentId>,
    ) -> Result<()> {
        let (name, change) =
            (&self.name, WriterChange::Flushed { generation: self.generation, opening, through, used });
        let Hosts { settings, waits, .. } = &**name.hosts();
        crowded.retain(|container, _| !is_divided || *container != name.primary.0);
        let relieve = join_all(crowded.into_iter().map(|place| name.change(place, change)));
        if !is_divided {
            relieve.await;
            return Ok(());
        }
        let record = retry_query(name.hosts().retries(Some(name.primary.0)), settings.write_deadline, || {
            name.change(name.primary, change)
        });
        match join(waits.watch(Awaited::Writes, |_| true, record), relieve).await.0 {
            // A deleted stream has no numbers left to guard, and neither has a generation that is over.
            Ok(_) | Err(Error::NotFound(_)) => Ok(()),
            Err(error) => Err(Error::Interrupted(format!(
                "the events are saved, but the flush may not be recorded; flush again ({})",
                error.reason()
            ))),
        }
    }

    pub async fn require_current(&self) -> Result<()> {
        self.name.query(|| self.name.require_current(self.generation)).await
    }

    pub async fn recorded_inputs(&self) -> Result<RecordedInputs> {
        self.inputs_in(self.name.query(|| self.name.registration(self.name.primary)).await?)
    }

    /// Records `input` if the name's inputs still have the version `seen`, and gives them as they then are. It stores no
    /// event, so it is never in doubt.
    pub async fn record_input(&self, input: InputDigest, seen: u64) -> Result<RecordedInputs> {
        let (name, generation) = (&self.name, self.generation);
        let Hosts { settings, waits, .. } = &**name.hosts();
        let change = WriterChange::RecordInput { generation, seen, input };
        let record = retry_query(name.hosts().retries(Some(name.primary.0)), settings.write_deadline, || {
            name.change(name.primary, change)
        });
        self.inputs_in(waits.watch(Awaited::Writes, |_| true, record).await?)
    }

    fn inputs_in(&self, found: Registration) -> Result<RecordedInputs> {
        (found.generation == Some(self.generation)).then_some(found.inputs).ok_or(Error::WriterForgotten)
    }

    /// What it has stored in these segments. That is final unless the segment is `current`. Also tells whether one of
    /// those is sealed.
    pub async fn marks(
        &self,
        history: &History,
        current: &Layout,
        deadline: Option<Duration>,
    ) -> Result<(Stored, bool)> {
        let (hosts, containers) = (self.name.hosts(), by_container(history.segments.clone()));
        let asks = containers.values().flat_map(|all| all.chunks(MAX_CALL_ITEMS)).map(|segments| {
            let container = segments[0].container;
            retry_query(hosts.retries(Some(container)), deadline, move || {
                self.marks_in(container, segments, current)
            })
        });
        let (found, sealed): (Vec<_>, Vec<_>) =
            try_join_all(asks.collect::<Vec<_>>()).await?.into_iter().unzip();
        if found.iter().any(Option::is_none) {
            // It may have no marks there only because they have just been dropped.
            retry_query(hosts.retries(Some(self.name.primary.0)), deadline, || {
                self.name.require_current(self.generation)
            })
            .await?;
        }
        Ok((Stored::new(&Vec::from_iter(found.into_iter().flatten()), history), sealed.contains(&true)))
    }

    /// `None` if it is not registered there.
    async fn marks_in(
        &self,
        container: ContainerId,
        segments: &[Segment],
        current: &Layout,
    ) -> Result<(Option<(ContainerId, Registration)>, bool)> {
        let ids = segments.iter().map(|it| it.id).collect();
        let (found, marks) = self.name.marks(container, ids, MeantUse::Generation(self.generation)).await?;
        let is_settled = |(&segment, mark): (_, &Mark)| mark.sealed || current.has(segment);
        if marks.len() != segments.len() || !segments.iter().zip(&marks).all(is_settled) {
            return Err(Error::Unavailable("a writer's marks are not final yet".into()));
        }
        let has_sealed = segments.iter().zip(&marks).any(|(&it, mark)| mark.sealed && current.has(it));
        if found.generation != Some(self.generation) {
            return Ok((None, has_sealed));
        }
        self.note_registered(container, &found);
        Ok((Some((container, found)), has_sealed))
    }
}

/// One in each container that the stream has ever had a segment in.
pub(super) async fn all_places(map_cache: &SegmentMapCache) -> Result<Vec<Place>> {
    let request = GetSegments { stream: map_cache.stream, through: Epoch(u64::MAX) };
    let containers = by_container(map_cache.hosts.query(&request).await?.segments);
    Ok(containers.into_iter().map(|(container, segments)| (container, segments[0].id)).collect())
}

fn raced() -> Error {
    Error::Unavailable("a writer was forgotten while this one was being registered".into())
}

pub(super) fn by_container(segments: Vec<Segment>) -> BTreeMap<ContainerId, Vec<Segment>> {
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    segments.into_iter().for_each(|segment| groups.entry(segment.container).or_default().push(segment));
    groups
}
