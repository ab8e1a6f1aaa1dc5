//! The host that a client with no other socket asks for second opinions.
//!
//! Its connection is kept between questions. It may be cut off too, so it is changed, but ever more seldom. A question
//! does not wait for the last, which may be stuck at a frozen host, but only two are out at a time.

use std::time::Instant;

use anabranch_model::Address;
use anabranch_wire::rpc::Peer;

const MOST_QUESTIONS: u32 = 2;

#[derive(Default)]
pub struct Adviser {
    /// Only one that has answered, and is not being asked now.
    peer: Option<Peer>,
    questions: u32,
    answers: u32,
    answered_at: Option<Instant>,
}

impl Adviser {
    /// Gives whether a question may be asked. If so, [`Adviser::end_question`] must follow.
    pub fn begin_question(&mut self) -> bool {
        let may_ask = self.questions < MOST_QUESTIONS;
        self.questions += u32::from(may_ask);
        may_ask
    }

    pub fn end_question(&mut self) {
        self.questions -= 1;
    }

    /// Gives the one to ask again about `suspect`. Otherwise gives the one to avoid, if any.
    pub fn take(&mut self, suspect: &Address) -> Result<Peer, Option<Address>> {
        let peer = self.peer.take().ok_or(None)?;
        let has_had_its_turn = self.answers > 1 && self.answers.is_power_of_two();
        if peer.address() != suspect && !has_had_its_turn {
            Ok(peer)
        } else {
            Err(Some(peer.address().clone()))
        }
    }

    pub fn note_answer(&mut self, peer: Peer, now: Instant) {
        (self.peer, self.answers, self.answered_at) = (Some(peer), self.answers.wrapping_add(1), Some(now));
    }

    /// Closes the connection, unless there has been an answer since `time`.
    pub fn dismiss(&mut self, time: Instant) {
        if self.answered_at <= Some(time) {
            *self = Self { questions: self.questions, ..Self::default() };
        }
    }
}
