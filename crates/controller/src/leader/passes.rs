//! Begins passes of compaction. Every stream gets its turn, and no owner's bases take more than its room.
//!
//! A pass needs room for a second base until it ends. But compaction is what frees a stream's old segments and its
//! storage, so an owner that is out of room may still replace its bases, one at a time.

use std::collections::BTreeMap;

use anabranch_model::StreamId;

use super::Leader;
use super::backlog::Job;
use crate::state::{Owner, Stream, Upkeep};

/// For each owner, the new base of the last pass that began without room.
pub type Overdrafts = BTreeMap<Owner, StreamId>;

/// Those that have waited longest come first, in case there is room for only some.
pub(super) fn schedule(leader: &mut Leader) {
    for record in leader.stuck_passes.settle(&leader.journal.state().streams) {
        leader.context.env.count("compaction_pass_given_up");
        leader.propose(record);
    }
    let streams = &leader.journal.state().streams;
    // One that is stuck, or that waits by design, must not hold up the owner's other streams.
    leader.overdrafts.retain(|_, &mut base| {
        let stream = streams.get(base).ok().and_then(|it| streams.get(it.base_of?).ok());
        stream.is_some_and(|it| {
            let bytes = || it.compacted.base_bytes();
            it.compacted.new_base() == Some(base)
                && it.pass_delay().most.is_zero()
                && leader.stuck_passes.problem(it, bytes, leader.uptime).is_none()
        })
    });
    let compacted = streams.needing(Upkeep::Compaction).into_iter();
    let mut idle = Vec::from_iter(compacted.filter_map(|it| Some((it.compacted.idle_since()?, it))));
    idle.sort_by_key(|(since, _): &(_, &Stream)| *since);
    idle.into_iter().for_each(|(_, it)| leader.backlog.add_job(it.owner(), Job::Compact(it.id())));
}

/// Each is admitted after the last has queued its orders, so that together they cannot fill a queue.
pub(super) fn begin_if_due(leader: &mut Leader, id: StreamId) {
    let (state, bounds, pace) = (leader.journal.state(), leader.bounds(), leader.context.settings.compaction);
    let Some(stream) = state.streams.get(id).ok().filter(|_| !leader.backups.is_holding(leader.now)) else {
        return;
    };
    let length = |segment| leader.hosts.meter.length(segment, &state.streams);
    let is_being_restored =
        || state.groups.generations_using(&stream.name).any(|it| leader.attendance.may_be_restoring(it));
    let Some(record) =
        state.admit_pass(stream, length, is_being_restored, leader.uptime, &pace, &bounds.limits)
    else {
        return;
    };
    let (room, owner) = (state.require_room_for_base(stream, &bounds), stream.owner().clone());
    if let Err(error) = &room
        && (stream.has_outgrown_base() || leader.overdrafts.contains_key(&owner))
    {
        return leader.stuck_passes.note_lack_of_room(id, stream.has_outgrown_base().then(|| error.clone()));
    }
    leader.stuck_passes.note_lack_of_room(id, None);
    leader.context.env.count("compaction_pass_begun");
    leader.propose(record);
    let new_base = leader.state().streams.get(id).ok().and_then(|it| it.compacted.new_base());
    leader.overdrafts.extend(new_base.filter(|_| room.is_err()).map(|base| (owner, base)));
}
