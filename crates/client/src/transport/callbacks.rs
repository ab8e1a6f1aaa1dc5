//! Writes whose answers the socket's own task acts on, so that they need no task, future or timer each.
//!
//! Each callback is made once: with the answer, or else as soon as that is late or can no longer come. They share one
//! timer, which is set for the earliest and is dropped when none is left. So an idle client is never woken.

use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Instant;

use anabranch_model::{ContainerId, Segment};
use anabranch_wire::calls::events::Written;
use anabranch_wire::datagram::DatagramId;
use futures::FutureExt;
use futures::future::BoxFuture;
use smallvec::SmallVec;

use super::Hosts;
use super::datagram_client::{Expected, SentDatagram};

/// It is called with none of the transport's locks held.
pub trait AnswerHandler: Send + Sync {
    fn hosts(&self) -> &Arc<Hosts>;
    fn on_answer(self: Arc<Self>, id: DatagramId, written: Written, successors: Vec<Segment>);
    /// The write must now be [awaited](Hosts::await_written) like any other.
    fn on_overdue(self: Arc<Self>, expected: Expected);
}

pub struct Callback {
    pub datagram: SentDatagram,
    pub container: ContainerId,
    pub sent: Instant,
    pub late_at: Instant,
    pub handler: Arc<dyn AnswerHandler>,
}

#[derive(Default)]
pub struct Callbacks {
    /// In the order sent.
    waiting: SmallVec<[Callback; 2]>,
    timer: Option<(Instant, BoxFuture<'static, ()>)>,
}

impl Callbacks {
    pub fn count(&self) -> usize {
        self.waiting.len()
    }

    /// `waker` is that of the socket's task. `None` if it is overdue already.
    pub fn add(&mut self, callback: Callback, waker: &Waker) -> Option<()> {
        if self.timer.as_ref().is_none_or(|(at, _)| callback.late_at < *at) {
            let mut timer = callback.handler.hosts().env.sleep_until(callback.late_at);
            if timer.poll_unpin(&mut Context::from_waker(waker)).is_ready() {
                return None;
            }
            self.timer = Some((callback.late_at, timer));
        }
        self.waiting.push(callback);
        Some(())
    }

    pub fn remove(&mut self, id: DatagramId) -> Option<Callback> {
        let callback = self.waiting.remove(self.waiting.iter().position(|it| it.datagram.id == id)?);
        self.timer.take_if(|_| self.waiting.is_empty());
        Some(callback)
    }

    pub fn remove_if(&mut self, is_wanted: impl Fn(&Callback) -> bool) -> Vec<Callback> {
        let ids = Vec::from_iter(self.waiting.iter().filter(|it| is_wanted(it)).map(|it| it.datagram.id));
        ids.into_iter().filter_map(|id| self.remove(id)).collect()
    }

    /// For the socket's task, which is then woken when more may be overdue.
    pub fn take_overdue(&mut self, cx: &mut Context<'_>) -> Vec<Callback> {
        let mut overdue = Vec::new();
        while let Some((rung_at, _)) = self.timer.take_if(|(_, timer)| timer.poll_unpin(cx).is_ready()) {
            overdue.extend(self.remove_if(|it| it.late_at <= rung_at));
            let next = self.waiting.iter().min_by_key(|it| it.late_at);
            self.timer = next.map(|it| (it.late_at, it.handler.hosts().env.sleep_until(it.late_at)));
        }
        overdue
    }
}
