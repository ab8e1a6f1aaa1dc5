//! Chooses which calls are copied, and what their senders hear.
//!
//! Each kind of call from each role is chosen about as often in a second as any other, so a rare one is nearly always
//! chosen and a common one seldom. Then one of three things happens:
//!
//! | the first copy | its sender |
//! | --- | --- |
//! | is held up, and arrives only with the later ones | loses its connection |
//! | arrives | loses its connection in place of the answer |
//! | arrives | hears that it succeeded |
//!
//! No sender hears that a call failed while a copy of it is kept. A real copy outlives only an attempt that went
//! unanswered, and no store could be right in saying "not applied" if its network repeated that very attempt.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anabranch_wire::calls::events::Write;
use anabranch_wire::rpc::{Call, Method};
use anabranch_world::{Direction, Verdict, Wiretap};
use bytes::Bytes;
use fastrand::Rng;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::frames::{Frame, Frames, Kind};
use super::role_of;
use crate::Chance;

/// A request, with all that it takes to make it again.
#[derive(Clone)]
pub struct CopiedCall {
    pub server: String,
    pub method: Method,
    pub bytes: Bytes,
    pub was_held_up: bool,
}

/// What all of a world's taps share.
pub struct Chooser {
    rng: Rng,
    /// Between two copies of one kind of call. `None` while none are made.
    pub longest_gap: Option<Duration>,
    /// By the caller's role, the service and the call.
    due: BTreeMap<(String, u8, u8), Duration>,
    copies: mpsc::UnboundedSender<CopiedCall>,
}

impl Chooser {
    pub fn new(rng: Rng, copies: mpsc::UnboundedSender<CopiedCall>) -> Self {
        Self { rng, longest_gap: None, due: BTreeMap::new(), copies }
    }

    fn chooses(&mut self, now: Duration, role: &str, Method { service, call }: Method) -> bool {
        let Some(longest_gap) = self.longest_gap else { return false };
        let due = self.due.entry((role.into(), service, call)).or_default();
        let is_chosen = now >= *due && self.rng.bool();
        if is_chosen {
            *due = now + longest_gap.mul_f64(self.rng.f64());
        }
        is_chosen
    }
}

pub struct Tap {
    chooser: Arc<Mutex<Chooser>>,
    caller_role: String,
    server: String,
    requests: Frames,
    answers: Frames,
    /// The copied calls that have yet to be answered.
    copied: BTreeMap<u64, Method>,
}

impl Tap {
    pub fn new(chooser: &Arc<Mutex<Chooser>>, caller: &str, server: &str, credential_bytes: usize) -> Self {
        let (requests, (answers, copied)) = (Frames::after_credential(credential_bytes), Default::default());
        let (caller_role, server) = (role_of(caller).into(), server.into());
        Self { chooser: chooser.clone(), caller_role, server, requests, answers, copied }
    }

    fn loses_request(&mut self, now: Duration, frame: &Frame) -> bool {
        let Kind::Request(method) = frame.kind else { return false };
        let mut chooser = self.chooser.lock();
        if !chooser.chooses(now, &self.caller_role, method) {
            return false;
        }
        let (bytes, was_held_up) = (self.requests.on_new_connection(frame), chooser.rng.one_in(3));
        chooser.copies.send(CopiedCall { server: self.server.clone(), method, bytes, was_held_up }).ok();
        self.copied.insert(frame.call_id, method);
        was_held_up
    }

    fn loses_answer(&mut self, frame: &Frame) -> bool {
        let is_answer = matches!(frame.kind, Kind::Success | Kind::Failure);
        let Some(method) = is_answer.then(|| self.copied.remove(&frame.call_id)).flatten() else {
            return false;
        };
        // A write's reply has an outcome for each append, and any of those may say "not stored".
        frame.kind == Kind::Failure || method == Write::METHOD || self.chooser.lock().rng.one_in(4)
    }
}

impl Wiretap for Tap {
    fn overhear(&mut self, now: Duration, direction: Direction, bytes: &[u8]) -> Verdict {
        let mut is_lost = false;
        match direction {
            Direction::ToServer => {
                self.requests.push(bytes);
                while let Some(frame) = self.requests.pop() {
                    is_lost |= self.loses_request(now, &frame);
                }
            }
            Direction::ToCaller => {
                self.answers.push(bytes);
                while let Some(frame) = self.answers.pop() {
                    is_lost |= self.loses_answer(&frame);
                }
            }
        }
        if is_lost { Verdict::Reset } else { Verdict::Deliver }
    }
}
