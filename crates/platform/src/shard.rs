//! A *shard* is a set of tasks that always share a thread, such as a container's writes or some of a host's connections.
//!
//! A process with several threads [packs](crate::packing) its shards on as few as their load needs. So an idle shard costs
//! nothing, and a light process wakes one thread. Elsewhere, as in the simulator, every shard is on the one thread.

use std::sync::Arc;

use futures::future::BoxFuture;

/// A busy process never has shards of both on one thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// A writer is waiting for it. Its steps must be short.
    Urgent,
    /// All other work.
    Bulk,
}

pub trait Shard: Send + Sync {
    fn priority(&self) -> Priority;

    fn spawn(self: Arc<Self>, task: BoxFuture<'static, ()>);
}
