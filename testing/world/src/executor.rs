//! The tasks of every node, and the choice of which runs next.
//!
//! The choice depends on the seed and on *which* tasks were woken, never on the order of the wake-ups:
//! tokio's `watch` wakes its receivers in an order that differs from run to run.

use std::sync::Arc;
use std::task::{Wake, Waker};

use fastrand::Rng;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use slab::Slab;

use crate::state::NodeId;

/// The serial number tells a task from an earlier one in the same slot, whose wakers may live on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TaskId {
    pub serial: u64,
    slot: usize,
}

/// What is taken out to be polled, so that a running task may use the world.
pub(crate) struct Work {
    pub future: BoxFuture<'static, ()>,
    pub waker: Waker,
}

struct Task {
    serial: u64,
    node: NodeId,
    is_ahead: bool,
    queued: bool,
    work: Option<Work>,
}

struct Alarm {
    task: TaskId,
    woken: Arc<Mutex<Vec<TaskId>>>,
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.woken.lock().push(self.task);
    }
}

#[derive(Default)]
pub(crate) struct Executor {
    tasks: Slab<Task>,
    spawned: u64,
    woken: Arc<Mutex<Vec<TaskId>>>,
    ready: Vec<TaskId>,
    /// Ready, but on a paused or swamped node.
    held: Vec<TaskId>,
}

impl Executor {
    pub fn spawn(&mut self, node: NodeId, is_ahead: bool, future: BoxFuture<'static, ()>) -> TaskId {
        self.spawned += 1;
        let id = TaskId { serial: self.spawned, slot: self.tasks.vacant_key() };
        let waker = Waker::from(Arc::new(Alarm { task: id, woken: self.woken.clone() }));
        self.tasks.insert(Task {
            serial: id.serial,
            node,
            is_ahead,
            queued: true,
            work: Some(Work { future, waker }),
        });
        self.ready.push(id);
        id
    }

    pub fn pick(
        &mut self,
        rng: &mut Rng,
        waits: impl Fn(NodeId, bool) -> bool,
    ) -> Option<(TaskId, NodeId, Work)> {
        self.queue_woken();
        while !self.ready.is_empty() {
            let id = self.ready.swap_remove(rng.usize(..self.ready.len()));
            let Some(task) = find(&mut self.tasks, id) else { continue };
            if waits(task.node, task.is_ahead) {
                self.held.push(id);
                continue;
            }
            task.queued = false;
            return Some((id, task.node, task.work.take().expect("only one task runs at a time")));
        }
        None
    }

    fn queue_woken(&mut self) {
        let mut woken = self.woken.lock();
        woken.sort_unstable();
        for id in woken.drain(..) {
            if let Some(task) = find(&mut self.tasks, id).filter(|task| !task.queued) {
                task.queued = true;
                self.ready.push(id);
            }
        }
    }

    /// Gives the work back if the task is over, to be dropped where its destructors may use the world.
    pub fn put_back(&mut self, id: TaskId, work: Work, finished: bool) -> Option<Work> {
        let Some(task) = find(&mut self.tasks, id) else { return Some(work) };
        if finished {
            self.tasks.remove(id.slot);
            return Some(work);
        }
        task.work = Some(work);
        None
    }

    pub fn release_held(&mut self) {
        self.ready.append(&mut self.held);
    }

    /// Removes a node's tasks, and gives their work to be dropped.
    pub fn evict(&mut self, node: NodeId) -> Vec<Work> {
        let mut evicted = Vec::new();
        self.tasks.retain(|_, task| {
            evicted.extend(task.work.take_if(|_| task.node == node));
            task.node != node
        });
        evicted
    }
}

fn find(tasks: &mut Slab<Task>, id: TaskId) -> Option<&mut Task> {
    tasks.get_mut(id.slot).filter(|task| task.serial == id.serial)
}
