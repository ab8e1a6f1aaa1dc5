//! Calls that cannot be answered yet: writes that wait to be admitted, and replies that wait for the disk.

use std::collections::VecDeque;

use anabranch_model::{Error, LogId, Result};
use anabranch_platform::Env;
use anabranch_wire::calls::log_server::{Append, Fence, LogSpace, Stored, WriteBack};
use anabranch_wire::rpc::{Inbound, Responder};

use crate::journal::Position;
use crate::store::{Admission, Store, Write};

/// Over all connections. Each also has a limit of its own, at which it is merely left unread.
const MAX_WAITING_BYTES: u64 = 128 << 20;
/// The controller may go beyond that by this much. A leader that is refused has lost its quorum, and fails every call.
const CONTROLLERS_BYTES: u64 = 32 << 20;

pub enum Writer {
    Append(Responder<Append>),
    WriteBack(Responder<WriteBack>),
}

impl Writer {
    pub fn finish(self, outcome: Result<Stored>) {
        match self {
            Self::Append(responder) => responder.finish(outcome),
            Self::WriteBack(responder) => responder.finish(outcome),
        }
    }
}

enum Owed {
    Write(Writer),
    Fence(Fence, Responder<Fence>),
}

#[derive(Default)]
pub struct Queue {
    /// Each log's are in the order of their arrival, which a ledger's appends rely on. The controller's come first: every
    /// call to it waits for its log, and a slow disk may have a long queue of events.
    waiting: VecDeque<(Write, Writer)>,
    waiting_bytes: u64,
    /// Each is due when the journal is durable up to its position.
    owed: Vec<(Position, Owed)>,
}

impl Queue {
    pub fn push_write(&mut self, env: &Env, write: Write, writer: Writer) {
        let is_controllers = |write: &Write| write.log() == LogId::Controller;
        let (at, limit_bytes) = match is_controllers(&write) {
            true => (
                self.waiting.partition_point(|(it, _)| is_controllers(it)),
                MAX_WAITING_BYTES + CONTROLLERS_BYTES,
            ),
            false => (self.waiting.len(), MAX_WAITING_BYTES),
        };
        if self.waiting_bytes > limit_bytes {
            env.count("log_server_overloaded");
            return writer.finish(Err(Error::Unavailable("the log server's disk is too far behind".into())));
        }
        self.waiting_bytes += write.bytes();
        self.waiting.insert(at, (write, writer));
    }

    /// A fence overtakes the writes that are waiting, which were promised nothing.
    pub fn push_fence(&mut self, store: &mut Store, Inbound { request, responder, .. }: Inbound<Fence>) {
        match store.fence(&request) {
            Ok(due) => self.owed.push((due, Owed::Fence(request, responder))),
            Err(superseded) => responder.reply(&Err(superseded)),
        }
    }

    /// Admits and answers all that it can.
    pub fn advance(&mut self, env: &Env, store: &mut Store) {
        self.admit(env, store);
        let (durable, room) = (store.journal.durable(), self.less_waiting(store.room()));
        for (_, owed) in self.owed.extract_if(.., |(due, _)| *due <= durable) {
            match owed {
                Owed::Write(writer) => writer.finish(Ok(Stored::Durable(room))),
                Owed::Fence(fence, responder) => responder.reply(&Ok(store.tail(fence.log, fence.ledger))),
            }
        }
    }

    pub fn less_waiting(&self, room: LogSpace) -> LogSpace {
        let less = |bytes: u64| bytes.saturating_sub(self.waiting_bytes);
        LogSpace {
            free_bytes: less(room.free_bytes),
            control_bytes: less(room.control_bytes),
            administration_bytes: less(room.administration_bytes),
            ..room
        }
    }

    fn admit(&mut self, env: &Env, store: &mut Store) {
        while let Some((write, _)) = self.waiting.front() {
            let outcome = match store.admit(write) {
                Admission::Accepted(due) => Ok(due),
                Admission::Refused(refusal) => Err(refusal),
                Admission::Later => return,
            };
            let (write, writer) = self.waiting.pop_front().expect("it was just seen");
            self.waiting_bytes -= write.bytes();
            match outcome {
                Ok(due) => self.owed.push((due, Owed::Write(writer))),
                Err(Stored::Full(room)) => {
                    env.count("log_server_full");
                    writer.finish(Ok(Stored::Full(self.less_waiting(room))));
                }
                Err(refusal) => writer.finish(Ok(refusal)),
            }
        }
    }
}
