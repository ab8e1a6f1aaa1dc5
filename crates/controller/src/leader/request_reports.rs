//! What a scale or a reset did. It is logged with the request, so that a gateway can give every repeat the first answer.

use anabranch_model::codec;
use anabranch_wire::calls::control::{GetRequestReport, RequestReport};
use anabranch_wire::rpc::Inbound;

use super::Leader;
use crate::state::{Record, StreamPart, Subject};

/// One report takes no more of the memory of requests than one part in so many, or it would push the others out.
const MEMORY_PARTS: u64 = 4;

/// For a request that has been admitted, and is about to be applied.
pub fn make(leader: &Leader, subject: &Subject, effect: Option<&Record>) -> Option<RequestReport> {
    let (state, meter) = (leader.state(), &leader.hosts.meter);
    let report = match (subject, effect) {
        (_, Some(Record::PlanScale { stream, successors, .. })) => {
            let map = &state.streams.get(*stream).ok()?.latest;
            let mut replaced = Vec::from_iter(successors.iter().flat_map(|&(keys, _)| map.overlapping(keys)));
            replaced.sort_unstable_by_key(|it| it.id);
            replaced.dedup();
            let segments = (map.segments.len() - replaced.len() + successors.len()) as u32;
            RequestReport::Scale { epoch: map.epoch.next(), segments }
        }
        (Subject::Stream(name, Some(StreamPart::Segments)), None) => {
            let map = &state.streams.named(name).ok()?.latest;
            RequestReport::Scale { epoch: map.epoch, segments: map.segments.len() as u32 }
        }
        (_, Some(reset @ Record::ResetGroup { group, .. })) => {
            let length = |segment| meter.length(segment, &state.streams);
            let before = state.describe_groups(|name| name == group, length).pop()?;
            let mut both = [before, state.describe_reset(reset, length)];
            meter.complete_lag(&mut both, state, leader.context.env.wall_clock());
            let [before, after] = both.map(Box::new);
            RequestReport::Reset { before, after }
        }
        _ => return None,
    };
    (codec::encoded_bytes(&report) as u64 <= leader.bounds().limits.request_bytes / MEMORY_PARTS)
        .then_some(report)
}

pub fn answer(leader: &mut Leader, call: Inbound<GetRequestReport>) {
    let report = leader.state().requests.report(leader.own(call.request.request_id)).cloned();
    leader.journal.answer_freshly(call.responder, Ok(report));
}
