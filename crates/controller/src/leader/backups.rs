//! The leader's part in a backup. It logs nothing but an ordinary cut, so a backup that dies leaves nothing behind.

use std::collections::BTreeMap;
use std::time::Instant;

use anabranch_model::{Cut, Error, KeyRange, Result};
use anabranch_wire::calls::control::{BackupCut, ControlCall, GetAncestors, HoldForBackup, TakeBackupCut};
use anabranch_wire::rpc::{Inbound, Responder};
use bytes::Bytes;

use super::Leader;
use crate::state::{CutId, Stream};
use crate::tuning::{MAX_CATALOG_BYTES, MOST_BACKUP_CUTS};

#[derive(Default)]
pub struct Backups {
    /// Each with its catalog.
    waiting: BTreeMap<CutId, (Responder<TakeBackupCut>, Bytes)>,
    held_until: Option<Instant>,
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

    /// The cut's record is durable, since containers have obeyed it, and so is all that the catalog has.
    pub fn on_cut(&mut self, id: CutId, cut: &Result<Cut>) {
        match (self.waiting.remove(&id), cut) {
            (Some((responder, catalog)), Ok(cut)) => {
                responder.reply(&BackupCut { cut: cut.clone(), catalog })
            }
            (Some((responder, _)), Err(_)) => {
                responder.fail(&Error::Unavailable("a stream was deleted during the cut".into()))
            }
            (None, _) => {}
        }
    }

    pub fn drop_callers(&mut self) {
        self.waiting.clear();
    }
}

pub(super) fn take_cut(leader: &mut Leader, call: Inbound<TakeBackupCut>) {
    let state = leader.journal.state();
    if let Some(scaling) = state.streams.iter().find(|it| !it.is_published()) {
        return leader.waits.hold(scaling.id(), ControlCall::TakeBackupCut(call));
    }
    let streams = Vec::from_iter(state.streams.iter().map(Stream::id));
    if streams.is_empty() {
        let empty = BackupCut { cut: Cut { positions: Vec::new() }, catalog: state.encode_catalog().into() };
        return leader.journal.answer_freshly(call.responder, Ok(empty));
    }
    let admitted = state.admit_cut_of(&streams, KeyRange::ALL, &leader.bounds()).and_then(|record| {
        let catalog = state.encode_catalog();
        Error::require_size(
            "for a backup, a catalog of streams and groups",
            catalog.len(),
            MAX_CATALOG_BYTES,
        )?;
        Ok((record, catalog))
    });
    match admitted {
        Ok((record, catalog)) => {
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

pub(super) fn get_ancestors(leader: &mut Leader, Inbound { request, responder, .. }: Inbound<GetAncestors>) {
    let ancestors = leader.state().ancestry.get(&request.stream).cloned().unwrap_or_default();
    leader.journal.answer(responder, Ok(ancestors));
}
