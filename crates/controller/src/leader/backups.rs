//! The leader's part in a backup. A backup that dies leaves nothing in the log but an ordinary cut.

use std::collections::BTreeMap;
use std::time::Instant;

use anabranch_model::{Cut, Error, KeyRange, Result, StreamId};
use anabranch_wire::calls::control::{
    BackupCut, BeginBackupCut, BegunBackupCut, ControlCall, GetAncestors, GetCatalogPart, HoldForBackup,
    NoteBackupFolder,
};
use anabranch_wire::rpc::{Inbound, Responder};
use bytes::Bytes;

use super::Leader;
use crate::state::{CutId, Record, Stream};
use crate::tuning::MOST_BACKUP_CUTS;

#[derive(Default)]
pub struct Backups {
    /// Each call for a cut, with its catalog.
    waiting: BTreeMap<CutId, (Responder<BeginBackupCut>, Bytes)>,
    /// The catalogs whose later parts have yet to be fetched.
    unfetched: BTreeMap<u64, Bytes>,
    held_until: Option<Instant>,
    /// The stream whose creation or scale a cut has last had to wait for.
    awaited: Option<StreamId>,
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

    /// The cut's record is durable, since containers have obeyed it, and so is all that the catalog has.
    pub fn on_cut(&mut self, id: CutId, cut: &Result<Cut>, part_bytes: usize) {
        let Some((responder, catalog)) = self.waiting.remove(&id) else { return };
        let Ok(cut) = cut else {
            return responder.fail(&Error::Unavailable(
                "a stream was deleted, or its segments expired, during the cut".into(),
            ));
        };
        let first_part =
            BackupCut { cut: cut.clone(), catalog: catalog.slice(..part_bytes.min(catalog.len())) };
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

pub(super) fn take_cut(leader: &mut Leader, call: Inbound<BeginBackupCut>) {
    let state = leader.journal.state();
    // A stream that is stuck keeps its place, so that it delays the others' changes only once.
    let awaited = leader.backups.awaited.take();
    let unpublished = state.streams.iter().filter(|it| !it.is_published()).map(Stream::id);
    if let Some(stream) = unpublished.min_by_key(|it| Some(*it) != awaited) {
        if awaited.is_some_and(|it| it != stream) {
            leader.delayed.new_epochs.begin_for_cut(leader.now);
        }
        leader.backups.awaited = Some(stream);
        return leader.waits.hold(stream, ControlCall::BeginBackupCut(call));
    }
    leader.delayed.new_epochs.end_for_cut(leader.now);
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
        Ok(record) => {
            leader.propose(record);
            let (id, waiting) = (leader.journal.state().cuts.last(), &mut leader.backups.waiting);
            waiting.insert(id, (call.responder, catalog.into()));
            if waiting.len() > MOST_BACKUP_CUTS {
                waiting.pop_first();
            }
        }
        Err(error) => leader.journal.answer(call.responder, Err(error)),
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
