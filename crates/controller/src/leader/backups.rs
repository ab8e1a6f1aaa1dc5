//! The leader's part in a backup. A backup that dies leaves nothing in the log but an ordinary cut.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use anabranch_model::{ContainerId, Cut, Error, KeyRange, Level, Result, StreamId};
use anabranch_wire::calls::control::{
    BackupCut, BeginBackupCut, BegunBackupCut, ControlCall, GetAncestors, GetCatalogPart, HoldForBackup,
    NoteBackupFolder, OnBehalfOf,
};
use anabranch_wire::rpc::{Inbound, Responder};
use bytes::Bytes;

use super::cut_pause::{CutPause, Lapses};
use super::{Event, Leader};
use crate::state::{CutId, Record, Stream};
use crate::tuning::MOST_BACKUP_CUTS;

#[derive(Default)]
pub struct Backups {
    waiting: BTreeMap<CutId, Waiting>,
    lapses: Lapses,
    /// The catalogs whose later parts have yet to be fetched.
    unfetched: BTreeMap<u64, Bytes>,
    held_until: Option<Instant>,
    /// The stream whose creation or scale a cut has last had to wait for.
    awaited: Option<StreamId>,
}

/// A call whose cut has been logged.
pub struct Waiting {
    responder: Responder<BeginBackupCut>,
    catalog: Bytes,
    pause: Option<Arc<CutPause>>,
}

/// What containers have answered about a cut's [pause](super::cut_pause).
pub enum Step {
    Paused { outcome: Result<()>, call: Inbound<BeginBackupCut>, caller: Option<OnBehalfOf>, pause: CutPause },
    Checked { lapsed: Result<Vec<ContainerId>>, id: CutId, cut: Cut, waiting: Waiting },
}

impl Backups {
    /// Whether retention and compaction should wait.
    pub fn is_holding(&self, now: Instant) -> bool {
        self.held_until.is_some_and(|until| now < until)
    }

    pub fn hold(&mut self, call: Inbound<HoldForBackup>, now: Instant) {
        self.held_until = Some(now + HoldForBackup::LEASE);
        call.responder.reply(&());
    }

    pub fn awaits(&self, cut: CutId) -> bool {
        self.waiting.contains_key(&cut)
    }

    fn answer(
        &mut self,
        id: CutId,
        Waiting { responder, catalog, .. }: Waiting,
        cut: Cut,
        part_bytes: usize,
    ) {
        let first_part = BackupCut { cut, catalog: catalog.slice(..part_bytes.min(catalog.len())) };
        responder.reply(&BegunBackupCut { first_part, catalog_bytes: catalog.len() as u64, id: id.0 });
        self.unfetched.extend((catalog.len() > part_bytes).then_some((id.0, catalog)));
        if self.unfetched.len() > MOST_BACKUP_CUTS {
            self.unfetched.pop_first();
        }
    }

    pub fn send_part(
        &mut self,
        Inbound { request, responder, .. }: Inbound<GetCatalogPart>,
        part_bytes: usize,
    ) {
        let Some(catalog) = self.unfetched.get(&request.id).filter(|it| request.offset < it.len() as u64)
        else {
            return responder.fail(&Error::NotFound("that part of a backup's catalog".into()));
        };
        let rest = catalog.slice(request.offset as usize..);
        responder.reply(&rest.slice(..part_bytes.min(rest.len())));
        if rest.len() <= part_bytes {
            self.unfetched.remove(&request.id);
        }
    }

    pub fn drop_callers(&mut self) {
        self.waiting.clear();
    }
}

pub(super) fn begin_cut(leader: &mut Leader, call: Inbound<BeginBackupCut>) {
    let Some(call) = once_published(leader, call) else { return };
    // A read-only cluster takes no writes, and hosts of 0.4.0 cannot pause them.
    if leader.salvage.is_some() || !leader.context.env.level().is_at_least(Level(4)) {
        return take_cut(leader, call, &mut None);
    }
    let pause = match CutPause::plan(&leader.context, leader.state(), &leader.backups.lapses) {
        Ok(pause) => pause,
        Err(error) => return call.responder.fail(&error),
    };
    let caller = leader.caller.clone();
    step_after(leader, async move { Step::Paused { outcome: pause.begin().await, call, caller, pause } });
}

fn step_after(leader: &Leader, step: impl Future<Output = Step> + Send + 'static) {
    let events = leader.events.clone();
    leader.context.env.spawn(async move { drop(events.send(Event::BackupCut(step.await.into()))) }).detach();
}

pub(super) fn go_on(leader: &mut Leader, step: Step) {
    match step {
        Step::Paused { outcome, call, caller, pause } => {
            let is_covered = pause.covers(leader.state());
            let outcome = outcome.and_then(|()| is_covered.then_some(()).ok_or_else(moved));
            let mut unused = Some(pause);
            leader.caller = caller;
            match outcome.and_then(|()| leader.require_log()) {
                Ok(()) => {
                    once_published(leader, call).into_iter().for_each(|it| take_cut(leader, it, &mut unused))
                }
                Err(error) => call.responder.fail(&error),
            }
            leader.caller = None;
            if let Some(pause) = unused {
                leader.context.env.spawn(async move { pause.end().await }).detach();
            }
        }
        Step::Checked { lapsed, id, cut, waiting } => {
            lapsed.iter().for_each(|it| leader.backups.lapses.note(it));
            let has_moved = waiting.pause.as_ref().is_some_and(|it| !it.has_same_owners(leader.state()));
            let error = match lapsed.as_deref() {
                Ok([]) if !has_moved => {
                    return leader.backups.answer(
                        id,
                        waiting,
                        cut,
                        leader.context.settings.catalog_part_bytes,
                    );
                }
                Ok([]) => moved(),
                Ok([late, ..]) => {
                    Error::Unavailable(format!("container {late} was measured too late for the cut"))
                }
                Err(error) => error.clone(),
            };
            leader.context.env.count("backup_cut_taken_again");
            waiting.responder.fail(&error);
        }
    }
}

fn moved() -> Error {
    Error::Unavailable("a container moved, or got its first segment, during the cut".into())
}

/// Gives the call back if no stream is being created or scaled. Otherwise it is held until that one is not.
fn once_published(leader: &mut Leader, call: Inbound<BeginBackupCut>) -> Option<Inbound<BeginBackupCut>> {
    // A stream that is stuck keeps its place, so that it delays the others' changes only once.
    let awaited = leader.backups.awaited;
    let unpublished = leader.state().streams.iter().filter(|it| !it.is_published()).map(Stream::id);
    let unpublished = unpublished.min_by_key(|it| Some(*it) != awaited);
    if awaited.is_some() && unpublished != awaited {
        leader.delayed.new_epochs.begin_for_cut(leader.now);
    }
    leader.backups.awaited = unpublished;
    let Some(stream) = unpublished else { return Some(call) };
    leader.waits.hold(stream, ControlCall::BeginBackupCut(call));
    None
}

/// It takes the pause if it logs a cut.
fn take_cut(leader: &mut Leader, call: Inbound<BeginBackupCut>, pause: &mut Option<CutPause>) {
    leader.delayed.new_epochs.end_for_cut(leader.now);
    let state = leader.journal.state();
    let catalog = match state.encode_catalog(leader.context.env.level().get()) {
        Ok(catalog) => catalog,
        Err(error) => return leader.journal.answer(call.responder, Err(error)),
    };
    let streams = Vec::from_iter(state.streams.iter().map(Stream::id));
    if streams.is_empty() {
        let empty = BackupCut { cut: Cut { positions: Vec::new() }, catalog: catalog.into() };
        let begun = BegunBackupCut { catalog_bytes: empty.catalog.len() as u64, first_part: empty, id: 0 };
        return leader.journal.answer_freshly(call.responder, Ok(begun));
    }
    match state.admit_cut_of(&streams, KeyRange::ALL, &leader.bounds()) {
        Ok(record) => leader.propose(record),
        Err(error) => return leader.journal.answer(call.responder, Err(error)),
    };
    let pause = pause.take().map(|mut pause| {
        pause.note_cut(leader.state());
        Arc::new(pause)
    });
    if let Some(pause) = pause.clone() {
        leader.context.env.spawn(async move { pause.end().await }).detach();
    }
    let (id, waiting) = (leader.journal.state().cuts.last(), &mut leader.backups.waiting);
    waiting.insert(id, Waiting { responder: call.responder, catalog: catalog.into(), pause });
    if waiting.len() > MOST_BACKUP_CUTS {
        waiting.pop_first();
    }
}

/// The cut's record is durable, since containers have obeyed it, and so is all that the catalog has.
pub(super) fn on_cut(leader: &mut Leader, id: CutId, cut: &Result<Cut>) {
    let Some(waiting) = leader.backups.waiting.remove(&id) else { return };
    let Ok(cut) = cut.clone() else {
        let why = "a stream was deleted, or its segments expired, during the cut";
        return waiting.responder.fail(&Error::Unavailable(why.into()));
    };
    match waiting.pause.clone() {
        Some(pause) => {
            step_after(
                leader,
                async move { Step::Checked { lapsed: pause.lapsed().await, id, cut, waiting } },
            )
        }
        None => leader.backups.answer(id, waiting, cut, leader.context.settings.catalog_part_bytes),
    }
}

pub(super) fn note_folder(
    leader: &mut Leader,
    Inbound { request, responder, .. }: Inbound<NoteBackupFolder>,
) {
    let folders = &leader.state().backup_folders;
    let is_known = folders.contains(request.folder);
    if request.is_used && !folders.is_latest(request.folder) {
        leader.propose(Record::BackupFolder(request.folder));
    }
    leader.journal.answer_freshly(responder, Ok(is_known));
}

pub(super) fn get_ancestors(leader: &mut Leader, Inbound { request, responder, .. }: Inbound<GetAncestors>) {
    let ancestors = leader.state().ancestry.get(&request.stream).cloned().unwrap_or_default();
    leader.journal.answer(responder, Ok(ancestors));
}
