//! Lets a scenario see the bytes of each connection as they are sent, and break it at a byte of its choosing.
//!
//! A tap runs inside the write, so nothing can arrive between its seeing the bytes and its verdict. The world is
//! locked meanwhile, and a tap must not use it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    ToServer,
    ToCaller,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Deliver,
    /// These bytes are lost. Each end gets what was sent to it before them, and then a reset.
    Reset,
}

/// Watches one connection.
pub trait Wiretap: Send {
    fn overhear(&mut self, now: Duration, direction: Direction, bytes: &[u8]) -> Verdict;
}

pub(crate) type SharedWiretap = Arc<Mutex<Box<dyn Wiretap>>>;
pub(crate) type MakeWiretap = Box<dyn FnMut(&str, &str) -> Option<Box<dyn Wiretap>> + Send>;

impl World {
    /// Offers each connection that is made from now on to `tap`, with the names of its caller and its server.
    pub fn tap_connections(&self, tap: impl FnMut(&str, &str) -> Option<Box<dyn Wiretap>> + Send + 'static) {
        self.state().network.make_wiretap = Some(Box::new(tap));
    }
}
