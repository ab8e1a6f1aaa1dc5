//! Holds a request that might cost a group events, until that is known. `state::in_use` is the judge.
//!
//! The call waits for a cut that is taken after it arrived, and then for running groups to commit past that, if need be.
//! Nothing is logged for it meanwhile but the cut, so a call that is dropped here has done nothing.

use std::collections::BTreeMap;
use std::time::Instant;

use anabranch_model::{Cut, Error, KeyRange, Position, Result, StreamId};
use anabranch_wire::calls::control::{ControlCall, RequestId};

use super::Leader;
use crate::state::{Clock, CutId, Objection, Record};
use crate::tuning::LOSS_CHECK_TIMEOUT;

#[derive(Default)]
pub struct LossChecks(BTreeMap<RequestId, Check>);

struct Check {
    stream: StreamId,
    deadline: Instant,
    /// A stream cannot be cut while it scales.
    cut: Option<CutId>,
    tail: Option<Position>,
    /// The copies of the request that wait.
    calls: Vec<ControlCall>,
}

impl LossChecks {
    /// Gives the calls to handle again.
    pub fn on_cut(&mut self, id: CutId, cut: &Result<Cut>) -> Vec<ControlCall> {
        let Some(check) = self.0.values_mut().find(|check| check.cut == Some(id)) else { return Vec::new() };
        check.tail = cut.as_ref().ok().map(|cut| cut.positions[0].clone());
        std::mem::take(&mut check.calls)
    }

    /// Gives the calls to handle again. A check is left behind if its call was turned away, and so is dropped in time.
    pub fn on_tick(&mut self, now: Instant) -> Vec<ControlCall> {
        let calls = self.0.values_mut().flat_map(|check| std::mem::take(&mut check.calls)).collect();
        self.0.retain(|_, check| now < check.deadline + LOSS_CHECK_TIMEOUT);
        calls
    }

    pub fn drop_callers(&mut self) {
        self.0.clear();
    }
}

/// If the request must wait, this fails as unavailable, and its call belongs among the [`waiting_calls`].
pub fn require_no_loss(leader: &mut Leader, id: RequestId, record: &Record) -> Result<()> {
    let (id, now) = (leader.own(id), Clock { uptime: leader.uptime, wall: leader.context.env.wall_clock() });
    let earlier = leader.loss_checks.0.remove(&id);
    let stream = match leader.state().require_no_loss(record, None, now) {
        Ok(()) => return Ok(()),
        Err(Objection::Refusal(error) | Objection::Lagging(error)) => return Err(error),
        Err(Objection::NeedsTail(stream)) => stream,
    };
    let mut check = earlier.filter(|check| check.stream == stream).unwrap_or_else(|| Check {
        stream,
        deadline: leader.now + LOSS_CHECK_TIMEOUT,
        cut: None,
        tail: None,
        calls: Vec::new(),
    });
    if check.cut.is_none() && leader.state().streams.get(stream)?.is_published() {
        leader.propose(leader.state().admit_cut_of(&[stream], KeyRange::ALL, &leader.bounds())?);
        check.cut = Some(leader.state().cuts.last());
    }
    let refusal = match leader.state().require_no_loss(record, check.tail.as_ref(), now) {
        Ok(()) => return Ok(()),
        Err(Objection::Refusal(error)) => return Err(error),
        Err(Objection::Lagging(error)) => error,
        Err(Objection::NeedsTail(_)) => Error::InUse(format!(
            "the end of {} cannot be found at present, so its groups may have unread events",
            leader.state().streams.get(stream)?.name
        )),
    };
    if leader.now >= check.deadline {
        return Err(refusal);
    }
    leader.loss_checks.0.insert(id, check);
    Err(Error::Unavailable("it is not yet known what this would cost the stream's groups".into()))
}

/// Where to put the call, if `result` means only that its request has yet to be judged.
pub fn waiting_calls<'a>(
    leader: &'a mut Leader,
    id: RequestId,
    result: &Result<()>,
) -> Option<&'a mut Vec<ControlCall>> {
    let id = leader.own(id);
    let check = leader.loss_checks.0.get_mut(&id).filter(|_| matches!(result, Err(Error::Unavailable(_))));
    check.map(|check| &mut check.calls)
}
