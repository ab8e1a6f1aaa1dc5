//! The way by which every administrative call changes the state. `state::requests` says what that guarantees.

use anabranch_model::{Error, Result, StreamId};
use anabranch_wire::calls::control::{ControlCall, NewRequestId, RequestId};
use anabranch_wire::rpc::Inbound;

use super::Leader;
use crate::state::{Record, StreamPart, Subject};

impl Leader {
    pub(super) fn new_request_id(&mut self, call: Inbound<NewRequestId>) {
        self.propose(Record::NewRequestId { memory_bytes: self.bounds().limits.request_bytes });
        let id = RequestId { number: self.state().requests.last(), nonce: self.around.env.random() };
        self.journal.answer(call.responder, Ok(id));
    }

    /// Proposes what `admit` returns, unless the request has been handled before or a later one has come first.
    pub(super) fn once(
        &mut self,
        id: RequestId,
        subject: Subject,
        admit: impl FnOnce(&mut Self) -> Result<Option<Record>>,
    ) -> Result<()> {
        if let Some(outcome) = self.state().requests.outcome(id) {
            return outcome;
        }
        let effect = admit(self);
        let outcome = effect.as_ref().map(drop).map_err(Error::clone);
        let admitted = self.state().requests.admit(id, subject, effect);
        if matches!(admitted, Err(Error::Superseded)) {
            self.around.env.count("request_superseded");
        }
        self.enact(admitted.map(Some)).and(outcome)
    }

    pub(super) fn once_on_stream(
        &mut self,
        id: RequestId,
        stream: StreamId,
        part: Option<StreamPart>,
        admit: impl FnOnce(&mut Self) -> Result<Option<Record>>,
    ) -> Result<()> {
        match self.state().streams.get(stream) {
            Ok(stream) => self.once(id, Subject::Stream(stream.name.clone(), part), admit),
            Err(gone) => self.refuse_for_good(id, gone),
        }
    }

    /// A sender takes "forgotten" to mean that the copy so answered did nothing, and may then make a new request. One
    /// that has been waiting may have taken effect first, so it is told that instead.
    pub(super) fn require_remembered(&self, woken: &ControlCall) -> Result<()> {
        let id = match woken {
            ControlCall::CreateStream(call) => call.request.request_id,
            ControlCall::Scale(call) => call.request.request_id,
            _ => return Ok(()),
        };
        let Some(Err(Error::Forgotten(_))) = self.state().requests.outcome(id) else { return Ok(()) };
        self.around.env.count("request_forgotten_while_waiting");
        Err(Error::Interrupted("the request has waited for longer than its outcome is kept".into()))
    }

    /// For a refusal that no later change can lift, such as that a stream's id is gone. It need not be remembered.
    pub(super) fn refuse_for_good(&self, id: RequestId, refusal: Error) -> Result<()> {
        self.state().requests.outcome(id).unwrap_or(Err(refusal))
    }
}
