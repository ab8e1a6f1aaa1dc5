//! Connects the store to callers, the disk and the registry. Serving never waits for the registry.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{BootId, ClusterId, Error, LedgerNumber, LogId, NodeName, Result};
use anabranch_platform::{Disk, Env, HealthReport, Listener, Metric};
use anabranch_registry::records::LogRecord;
use anabranch_registry::{ForkGuard, IfStale, KnownBoots, Marks, Objection, Registry};
use anabranch_wire::calls::keepers::{GetKeeperStatus, SetNumber};
use anabranch_wire::calls::log_server::{
    ConfirmedMarks, GetReplicaStatus, LogServerCall, MarkNumber, Read, ReplicaStatus,
};
use anabranch_wire::rpc::{Call, Inbound, Membership, Registration, Responder, Server};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, watch};

use crate::boot::{Booted, boot};
use crate::compaction::compact_files;
use crate::continuity::ContinuityMemory;
use crate::disk_check::{WriteCount, require_sound_disk};
use crate::failed_reads::FailedReads;
use crate::folder::{Folder, Manifests, disk_failed};
use crate::keeper::{Keeper, KeeperFiles, KeeperState, Room, Upkeep};
use crate::mark::{MarkFile, Noted, StoredMark, Synced};
use crate::marking::{note_marks, remember_marks, require_current_registry};
use crate::membership::AskingOtherServers;
use crate::queue::{Queue, Writer};
use crate::scrub::{Scrubber, scrub_journal};
use crate::store::{Store, Write};
use crate::sync_group::SyncGroup;
use crate::tuning::SCRUB_ANSWER_TIMEOUT;
use crate::{Settings, reader, writer};

const LAST_MARK_PATIENCE: Duration = Duration::from_secs(2);
/// A log that has not been surveyed for this long is looked up in the registry.
const SURVEY_PATIENCE: Duration = Duration::from_secs(5);
const READS_AT_ONCE: usize = 8;

const FREE: Metric = Metric::new("log_free_bytes", "The room that is left for events in the journal");
const ROOM: Metric = Metric::new("log_room_bytes", "The room for events in an empty journal");
const UNSCRUBBED: Metric =
    Metric::new("log_scrub_age_seconds", "How long ago the last whole read of the journal began");

/// Starts a log server, and serves until something stops it.
pub async fn run(
    env: &Env,
    disk: Arc<dyn Disk>,
    registry: Registry,
    mut listener: Box<dyn Listener>,
    settings: Settings,
) -> Error {
    match LogServer::start(env, disk, registry, &mut *listener, settings, &|| {}).await {
        Ok(server) => server.serve(listener).await,
        Err(error) => error,
    }
}

pub struct LogServer {
    shared: Arc<Shared>,
    registry: Registry,
    cluster: ClusterId,
    name: NodeName,
    manifests: Manifests,
    noted: Noted,
    mark_file: MarkFile,
    keeper_files: KeeperFiles,
    awaited_in: Option<SetNumber>,
    registration: Registration,
}

impl LogServer {
    /// Recovers the journal and registers the server, waiting for the registry for as long as it takes.
    ///
    /// Calls `waiting` if it has to wait for other log servers or an operator, because this is not its last disk.
    #[anabranch_platform::boxed]
    pub async fn start(
        env: &Env,
        disk: Arc<dyn Disk>,
        registry: Registry,
        listener: &mut dyn Listener,
        settings: Settings,
        waiting: &(dyn Fn() + Sync),
    ) -> Result<Self> {
        let Booted {
            cluster,
            store,
            folder,
            manifests,
            noted,
            confirmed,
            earlier_mark,
            mark_file,
            keeper: (keeper, keeper_files),
            awaited_in,
            registration,
        } = boot(env, disk, &registry, listener, &settings, waiting).await?;
        let (name, confirmed) = (settings.name.clone(), watch::Sender::new(confirmed));
        let latest = confirmed.subscribe();
        let require = Box::new(move |marks: &Marks| marks.require(&name, *latest.borrow()));
        let fork_guard = registry.guard_against_forks(cluster, &settings.address, require).await?;
        let shared = Arc::new(Shared {
            env: env.clone(),
            folder,
            state: Mutex::new(State {
                store,
                sync_group: SyncGroup::default(),
                lasting_mark: earlier_mark,
                stored_mark: earlier_mark.confirmed.own,
                memo_mark: noted.mark.number,
                queue: Queue::default(),
                surveyed: BTreeSet::new(),
            }),
            failed_reads: Mutex::default(),
            scrubber: Scrubber::new(env.now()),
            job_queued: Notify::new(),
            file_wanted: Notify::new(),
            compaction_wanted: Notify::new(),
            batch_written: Notify::new(),
            mark_wanted: Notify::new(),
            mark_write_wanted: Notify::new(),
            mark_writes: WriteCount::default(),
            journal_writes: WriteCount::default(),
            write_limit: watch::Sender::new(None),
            confirmed,
            fork_guard,
            keeper,
            reads: Semaphore::new(READS_AT_ONCE),
            continuity: ContinuityMemory::new(noted.mark.identity.boot),
        });
        Ok(Self {
            shared,
            registry,
            cluster,
            name: settings.name,
            manifests,
            noted,
            mark_file,
            keeper_files,
            awaited_in,
            registration,
        })
    }

    /// Serves until the disk fails, another process takes the server's name, or the registry proves stale.
    #[anabranch_platform::boxed]
    pub async fn serve(self, listener: Box<dyn Listener>) -> Error {
        let Self {
            shared,
            registry,
            cluster,
            name,
            manifests,
            noted,
            mark_file,
            keeper_files,
            awaited_in,
            registration,
        } = self;
        let env = shared.env.clone();
        let (serving, writing) = (shared.clone(), shared.clone());
        let boots = KnownBoots::follow(&env, &registry);
        examine(&shared, &boots, registry.clone());
        let checked = registry.clone();
        let server = Server::new(&env, Some(cluster))
            .with_boot(noted.mark.identity.boot)
            .with_membership(Arc::new(AskingOtherServers::new(
                &env,
                &registry,
                cluster,
                &name,
                boots.clone(),
            )))
            .serve(move |call| serving.handle(call, &boots, &checked));
        let (scrubbing, scrubbed) = (shared.clone(), manifests.clone());
        let _scrub = env.spawn(async move { scrub_journal(&scrubbing, &scrubbed).await });
        // In a task of its own, so that each batch does not also poll all that follows.
        let boot = noted.mark.identity.boot;
        let writes = env.spawn(async move { writer::write_jobs(&writing, &manifests, boot).await });
        let (keeping, saving) = (shared.clone(), shared.clone());
        let saves = env.spawn(async move {
            let take_room = |bytes, is_urgent| saving.leave_to_keeper(bytes, is_urgent);
            saving.keeper.save_changes(&saving.env, keeper_files, take_room).await
        });
        let upkeep =
            env.spawn({
                let (registry, name, own) = (registry.clone(), name.clone(), Arc::new(registration.into()));
                async move {
                    Upkeep::new(&keeping.env, &keeping.keeper, &registry, cluster, &name, &own).run().await
                }
            });
        let allocation = async {
            let Err(error) = writer::allocate_files(&shared).await;
            // However full its journal is, nothing is served until it has voted.
            if let Some(first) = awaited_in {
                tracing::warn!(%error, "the log server will stop once the keepers have chosen their first set");
                shared.keeper.await_set_after(first).await;
            }
            error
        };
        let stopping = Notify::new();
        let mut marks = pin!(note_marks(&shared, &registry, &name, noted, &stopping));
        let tell_others = async |error: Error| {
            if matches!(error, Error::Damaged(_)) {
                env.timeout(LAST_MARK_PATIENCE, shared.fork_guard.object(&name)).await;
            }
            error
        };
        let failure = tokio::select! {
            biased;
            Err(error) = writes => error,
            Err(error) = saves => error,
            error = allocation => error,
            Err(error) = remember_marks(&shared, &mark_file) => error,
            Err(error) = shared.folder.watch_files(&env) => error,
            Err(error) = &mut marks => return tell_others(error).await,
            error = shared.fork_guard.run(IfStale::Stop) => return tell_others(error).await,
            Err(error) = truncate_unsurveyed(&shared, &registry, &name) => return tell_others(error).await,
            Err(error) = heed_objections(&registry, &name) => return error,
            never = server.run(listener) => match never {},
            never = upkeep => match never {},
            never = compact_files(&shared) => match never {},
        };
        // A failing disk is the likeliest to spoil its last batch, and only a mark tells that from a torn write.
        stopping.notify_one();
        env.timeout(LAST_MARK_PATIENCE, marks).await;
        disk_failed(failure)
    }
}

/// Has `/readyz` and the metrics tell of this server.
fn examine(shared: &Arc<Shared>, boots: &Arc<KnownBoots>, registry: Registry) {
    let (examined, boots) = (Arc::downgrade(shared), Arc::downgrade(boots));
    shared.env.metrics().examine_with(move || {
        let shared = examined.upgrade()?;
        let (room, age) =
            (shared.state.lock().store.room(), shared.scrubber.report(shared.env.now()).unchecked_for());
        let readings =
            vec![FREE.is(room.free_bytes), ROOM.is(room.total_bytes), UNSCRUBBED.is(age.as_secs())];
        let warnings =
            registry_fault(&*boots.upgrade()?, &registry).into_iter().chain(shared.keeper.waits()).collect();
        Some(HealthReport { readings, warnings, ..Default::default() })
    });
}

fn registry_fault(boots: &KnownBoots, registry: &Registry) -> Option<String> {
    boots.lacks_registry().then(|| registry.health().why_silent())
}

pub(crate) struct Shared {
    pub env: Env,
    pub folder: Folder,
    pub state: Mutex<State>,
    pub failed_reads: Mutex<FailedReads>,
    pub scrubber: Scrubber,
    pub job_queued: Notify,
    pub file_wanted: Notify,
    pub compaction_wanted: Notify,
    pub batch_written: Notify,
    pub mark_wanted: Notify,
    pub mark_write_wanted: Notify,
    pub mark_writes: WriteCount,
    pub journal_writes: WriteCount,
    pub write_limit: watch::Sender<Option<u64>>,
    pub confirmed: watch::Sender<ConfirmedMarks>,
    reads: Semaphore,
    continuity: ContinuityMemory,
    fork_guard: ForkGuard,
    keeper: Keeper,
}

pub(crate) struct State {
    pub store: Store,
    pub sync_group: SyncGroup,
    /// What the next boot will require of the registry. See [`remember_marks`].
    pub lasting_mark: StoredMark,
    /// The last of those that has reached the disk.
    pub stored_mark: MarkNumber,
    /// The last mark that the registry has taken.
    pub memo_mark: MarkNumber,
    queue: Queue,
    /// Since the registry was last consulted.
    surveyed: BTreeSet<LogId>,
}

impl Shared {
    /// Makes a change, then does all that it has made possible.
    pub fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let state = &mut *self.state.lock();
        state.store.confirmed = *self.confirmed.borrow();
        let result = change(state);
        state.store.shrink_to_budget();
        state.queue.advance(&self.env, &mut state.store);
        if state.store.journal.has_jobs() {
            self.job_queued.notify_one();
        }
        if state.store.wants_file() {
            self.file_wanted.notify_one();
        }
        if state.store.files_to_compact().next().is_some() {
            self.compaction_wanted.notify_one();
        }
        result
    }

    /// It takes the `state` so that no note can overtake a later one.
    pub fn note_synced(&self, state: &State, boot: BootId) -> io::Result<()> {
        self.folder.note_synced(&Synced {
            boot,
            mark: state.memo_mark,
            position: state.store.journal.durable(),
        })
    }

    fn handle(self: &Arc<Self>, call: LogServerCall, boots: &Arc<KnownBoots>, registry: &Registry) {
        match call {
            LogServerCall::Append(Inbound { request, body, responder }) => {
                self.state.lock().sync_group.note_arrival(
                    request.log,
                    request.entry.body_bytes,
                    self.env.now(),
                );
                self.write(Write::append(&request, body), Writer::Append(responder));
            }
            LogServerCall::WriteBack(Inbound { request, body, responder }) => {
                self.write(Write::write_back(&request, body), Writer::WriteBack(responder));
            }
            LogServerCall::Fence(call) => self.update(|state| state.queue.push_fence(&mut state.store, call)),
            LogServerCall::Read(call) => self.env.spawn(self.clone().read(call)).detach(),
            LogServerCall::GetReplicaStatus(call) if call.request.checks_files => {
                self.env.spawn(self.clone().survey_if_sound(call)).detach()
            }
            LogServerCall::GetReplicaStatus(call) => call.responder.reply(&self.survey(&call.request)),
            LogServerCall::AwaitScrub(Inbound { request, responder, .. }) => {
                let this = self.clone();
                let answer = async move {
                    let pass = this.env.timeout(SCRUB_ANSWER_TIMEOUT, this.scrubber.await_pass(request.0));
                    responder.reply(&pass.await.is_some());
                };
                self.env.spawn(answer).detach();
            }
            LogServerCall::GetAcknowledged(Inbound { request, responder, .. }) => {
                responder.reply(&self.state.lock().store.tail(request.log, request.ledger).acknowledged)
            }
            LogServerCall::Vouch(Inbound { request, responder, .. }) => {
                let boots = boots.clone();
                self.env.spawn(async move { responder.reply(&boots.admit(request.0).await) }).detach();
            }
            LogServerCall::MakeMark(call) => {
                let state = &mut *self.state.lock();
                state.store.has_news = true;
                self.mark_wanted.notify_one();
                call.responder.reply(&state.stored_mark);
            }
            LogServerCall::KeepLog(Inbound { request, responder, .. }) => {
                self.answer_as_keeper(responder, |it| it.keep(request))
            }
            LogServerCall::GetKeeperStatus(call) => self.env.spawn(self.clone().keeper_status(call)).detach(),
            LogServerCall::WatchKeeper(call) => {
                self.env.spawn(async move { call.responder.left().await }).detach()
            }
            LogServerCall::ChangeKeepers(Inbound { request, responder, .. }) => {
                self.answer_as_keeper(responder, |it| it.vote(request))
            }
            LogServerCall::VoteFromMemory(Inbound { request, responder, .. }) => {
                let vote = self.keeper.vote_from_memory(request.0);
                responder.finish(
                    vote.map_err(|error| Error::Unavailable(format!("it cannot clear its memo: {error}"))),
                )
            }
            LogServerCall::InstallKeepers(Inbound { request, responder, .. }) => {
                self.answer_as_keeper(responder, |it| it.install(request))
            }
            LogServerCall::GetUnbrokenSince(Inbound { request, responder, .. }) => {
                let (this, registry) = (self.clone(), registry.clone());
                let answer = async move { responder.finish(this.continuity.get(&registry, request).await) };
                self.env.spawn(answer).detach();
            }
            LogServerCall::FindNonce(Inbound { request, responder, .. }) => {
                let this = self.clone();
                self.env
                    .spawn(async move { responder.reply(&this.fork_guard.find_nonce(request).await) })
                    .detach();
            }
            LogServerCall::SetUnbrokenSince(call) => {
                call.responder.finish(self.continuity.set(&call.request))
            }
            LogServerCall::GetRegistryFault(call) => call.responder.reply(&registry_fault(boots, registry)),
            LogServerCall::LimitWrites(call) => {
                tracing::info!(call.request.bytes_per_second, "the limit on writes has changed");
                self.write_limit.send_replace(call.request.bytes_per_second);
                call.responder.reply(&());
            }
        }
    }

    fn write(&self, write: Result<Write>, writer: Writer) {
        match write {
            Ok(write) => self.update(|state| state.queue.push_write(&self.env, write, writer)),
            Err(error) => writer.finish(Err(error)),
        }
    }

    fn leave_to_keeper(&self, bytes: u64, is_urgent: bool) -> Room {
        let files = self.update(|state| state.store.leave_to_keeper(bytes));
        if files.is_some_and(|files| self.folder.slots().len() <= files) {
            Room::Left
        } else if is_urgent && self.update(|state| state.store.leave_reserve_to_keeper(bytes)) {
            self.env.count("keeper_awaited_room");
            Room::BeingFreed
        } else {
            Room::InUse
        }
    }

    fn answer_as_keeper<C: Call<Reply: Send>>(
        &self,
        responder: Responder<C>,
        step: impl FnOnce(&mut KeeperState) -> C::Reply + 'static,
    ) {
        let answer = self.keeper.step(step);
        self.env.spawn(async move { responder.reply(&answer.await) }).detach();
    }

    async fn check_disk(&self) -> Result<()> {
        let checked = require_sound_disk(self).await;
        checked.map_err(|error| Error::Unavailable(format!("the disk fails its check: {error}")))
    }

    async fn keeper_status(self: Arc<Self>, Inbound { request, responder, .. }: Inbound<GetKeeperStatus>) {
        let is_sound = async { request != GetKeeperStatus::CheckingDisk || self.check_disk().await.is_ok() };
        let (status, is_sound) = futures::join!(self.keeper.status(&self.env, request), is_sound);
        responder.reply(&status.filter(|_| is_sound));
    }

    async fn survey_if_sound(self: Arc<Self>, call: Inbound<GetReplicaStatus>) {
        let checked = self.check_disk().await;
        call.responder.finish(checked.map(|()| self.survey(&call.request)));
    }

    fn survey(&self, request: &GetReplicaStatus) -> ReplicaStatus {
        let scrub = self.scrubber.report(self.env.now());
        ReplicaStatus { scrub, ..self.update(|state| state.survey(request)) }
    }

    async fn read(self: Arc<Self>, call: Inbound<Read>) {
        let _permit = self.reads.acquire().await;
        let (infos, body) = reader::read(&self, &call.request).await;
        call.responder.reply_with(&infos, &body);
    }
}

impl State {
    fn survey(&mut self, survey: &GetReplicaStatus) -> ReplicaStatus {
        self.surveyed.insert(survey.log);
        self.store.truncate(survey.log, survey.start);
        let mut previous = LedgerNumber(0);
        for later in &survey.later_ledgers {
            self.store.supersede(survey.log, std::mem::replace(&mut previous, later.ledger), *later);
        }
        self.store.keep_room(survey.log, survey.snapshot_bytes, survey.deletions);
        let holdings = self.store.holdings(survey.log);
        ReplicaStatus { room: self.queue.less_waiting(holdings.room), ..holdings }
    }

    fn take_unsurveyed(&mut self) -> BTreeSet<LogId> {
        let pinning: BTreeSet<_> = self.store.journal.files.full().flat_map(|file| file.logs()).collect();
        &pinning - &std::mem::take(&mut self.surveyed)
    }
}

async fn heed_objections(registry: &Registry, name: &NodeName) -> Result<Infallible> {
    let mut objections = registry.follow::<Objection>();
    loop {
        if !objections.next().await.records.is_empty() {
            Objection::require_none(registry, name).await?;
        }
    }
}

/// An owner surveys only the servers that its log still uses, and some logs have no owner for a while.
async fn truncate_unsurveyed(shared: &Shared, registry: &Registry, name: &NodeName) -> Result<Infallible> {
    loop {
        shared.env.sleep(SURVEY_PATIENCE).await;
        let unsurveyed = shared.state.lock().take_unsurveyed();
        for log in unsurveyed {
            if let Ok(Some(record)) = registry.get::<LogRecord>(&log).await {
                require_current_registry(shared, registry, name).await?;
                shared.update(|state| {
                    state.store.truncate(log, record.value.log_start());
                    state.store.keep_room(log, record.value.snapshot_bytes, record.value.deletions);
                });
            }
        }
    }
}
