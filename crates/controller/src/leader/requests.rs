//! The way by which every administrative call changes the state. `state::requests` says what that guarantees.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anabranch_model::{ClientName, Error, Result, StreamId, codec};
use anabranch_wire::calls::control::{ControlCall, NewRequestId, RequestId};
use anabranch_wire::rpc::Inbound;

use super::{Leader, loss_checks, request_reports};
use crate::state::{Record, StreamPart, Subject};

/// The memory of requests is shared, and an id that has dropped out of it cannot be used. So one client takes at least
/// this long to fill it, less a burst.
const FILLED_WITHIN: Duration = Duration::from_secs(16);
const BURST: Duration = Duration::from_secs(2);

/// When each client would have added all that it has to the memory of requests, at its steady rate.
pub type RequestRates = BTreeMap<ClientName, Instant>;

impl Leader {
    pub(super) fn new_request_id(&mut self, call: Inbound<NewRequestId>) {
        let nonce = self.context.env.random();
        let id = self.request_ids.issue().map(|number| RequestId { number, nonce });
        self.journal.when_known_to_lead(call.responder.prepare(id.as_ref()));
    }

    /// A change may supersede all requests that have begun, or have them expire, so the state must know of them first.
    pub(super) fn log_request_ids(&mut self) {
        let count = self.request_ids.highest().0.saturating_sub(self.state().requests.last().0);
        if count > 0 {
            let memory_bytes = self.bounds().limits.request_bytes;
            self.journal.propose(Record::RequestIdsIssued { count, memory_bytes });
        }
    }

    /// Proposes what `admit` returns, unless the request has been handled before or a later one has come first, or
    /// it would cost a group something that it does not ask for.
    pub(super) fn once(
        &mut self,
        id: RequestId,
        subject: Subject,
        admit: impl FnOnce(&mut Self) -> Result<Option<Record>>,
    ) -> Result<()> {
        self.once_with_force(id, subject, false, admit)
    }

    fn once_with_force(
        &mut self,
        id: RequestId,
        subject: Subject,
        force: bool,
        admit: impl FnOnce(&mut Self) -> Result<Option<Record>>,
    ) -> Result<()> {
        if let Some(outcome) = self.outcome_of(id) {
            return outcome;
        }
        self.require_request_rate()?;
        let effect = admit(self).and_then(|record| match &record {
            Some(unforced) if !force => loss_checks::require_no_loss(self, id, unforced).map(|()| record),
            _ => Ok(record),
        });
        if let Err(undecided @ Error::Unavailable(_)) = effect {
            return Err(undecided);
        }
        if let Ok(Some(record)) = &effect {
            self.hurry_retention_for(record);
        }
        let outcome = effect.as_ref().map(drop).map_err(Error::clone);
        let report = effect.as_ref().ok().and_then(|it| request_reports::make(self, &subject, it.as_ref()));
        let report_bytes = report.as_ref().map_or(0, codec::encoded_bytes);
        self.charge_request(codec::encoded_bytes(&(id, &subject, &outcome)) + report_bytes);
        let admitted = self.state().requests.admit(self.own(id), subject, effect, report);
        if matches!(admitted, Err(Error::Superseded)) {
            self.context.env.count("request_superseded");
        }
        self.enact(admitted.map(Some)).and(outcome)
    }

    /// For a request that succeeds without being recorded. It counts towards the rate all the same, since hosts log it.
    pub(super) fn pass_over(&mut self, id: RequestId, subject: &Subject) -> Result<()> {
        self.require_request_rate().map(|()| self.charge_request(codec::encoded_bytes(&(id, subject))))
    }

    fn require_request_rate(&self) -> Result<()> {
        let paid_at =
            self.caller.as_ref().and_then(|caller| self.request_rates.get(&caller.principal.client));
        if paid_at.is_some_and(|&at| at > self.now + BURST) {
            return Err(Error::Unavailable("this client is making administrative requests too fast".into()));
        }
        Ok(())
    }

    fn charge_request(&mut self, bytes: usize) {
        let Some(client) = self.bounds().client() else { return };
        let share = bytes as f64 / self.bounds().limits.request_bytes as f64;
        let paid_at = self.request_rates.entry(client).or_insert(self.now);
        *paid_at = self.now.max(*paid_at) + FILLED_WITHIN.mul_f64(share);
    }

    pub(super) fn once_on_stream(
        &mut self,
        id: RequestId,
        stream: StreamId,
        part: Option<StreamPart>,
        force: bool,
        admit: impl FnOnce(&mut Self) -> Result<Option<Record>>,
    ) -> Result<()> {
        let subject = match self.state().streams.get_unless_base(stream) {
            Ok(stream) => Subject::Stream(stream.name.clone(), part),
            Err(gone) => return self.refuse_for_good(id, gone),
        };
        let may_grow = part.is_some() && self.state().requests.require_latest(id, &subject).is_ok();
        self.once_with_force(id, subject, force, |leader| {
            leader.propose_any(leader.state().admit_adoption(stream, &leader.bounds()).filter(|_| may_grow));
            admit(leader)
        })
    }

    /// A sender takes "forgotten" to mean that the copy so answered did nothing, and may then make a new request. One
    /// that has been waiting may have taken effect first, so it is told that instead.
    pub(super) fn require_remembered(&self, woken: &ControlCall) -> Result<()> {
        let id = match woken {
            ControlCall::CreateStream(call) => call.request.request_id,
            ControlCall::Scale(call) => call.request.request_id,
            ControlCall::ConfigureStream(call) => call.request.request_id,
            ControlCall::SetCompaction(call) => call.request.request_id,
            _ => return Ok(()),
        };
        let Some(Err(Error::Forgotten(_))) = self.state().requests.outcome(id, self.request_ids.highest())
        else {
            return Ok(());
        };
        self.context.env.count("request_forgotten_while_waiting");
        Err(Error::Interrupted("the request has waited for longer than its outcome is kept".into()))
    }

    /// For a refusal that no later change can lift, such as that a stream's id is gone. It need not be remembered.
    pub(super) fn refuse_for_good(&self, id: RequestId, refusal: Error) -> Result<()> {
        self.outcome_of(id).unwrap_or(Err(refusal))
    }

    /// What the caller's request must be answered, unless it is yet to be handled.
    pub(super) fn outcome_of(&self, id: RequestId) -> Option<Result<()>> {
        self.state().requests.outcome(self.own(id), self.request_ids.highest())
    }

    pub(super) fn own(&self, id: RequestId) -> RequestId {
        let nonce = self.caller.as_ref().map_or(id.nonce, |caller| caller.principal.own_nonce(id.nonce));
        RequestId { nonce, ..id }
    }
}
