//! Lets the datagrams of all a machine's slow clients leave together.
//!
//! Each separate packet wakes every layer below it, and on a machine that is short of CPU that is what makes writes slow.
//! So a client whose writes are slow anyway holds each until the next point of a *grid* in time, which is a small part
//! of that latency. Clients share nothing for this but the clock, and a coarser grid's points are all on a finer one.

use std::net::SocketAddr;
use std::task::{Context, Waker};
use std::time::{Duration, Instant};

use anabranch_platform::Env;
use futures::FutureExt;
use futures::future::BoxFuture;
use smallvec::SmallVec;

use crate::tuning::{SEND_GRID_MS, SEND_GRIDS_PER_WAIT};

type Packets = SmallVec<[(SocketAddr, Vec<u8>); 1]>;

/// `None` if writes are too quick to be held.
fn grid(usual_wait: Duration) -> Option<Duration> {
    let grid_ms = 1 << (usual_wait.as_millis() as u64 / SEND_GRIDS_PER_WAIT).checked_ilog2()?;
    (grid_ms >= SEND_GRID_MS.0).then(|| Duration::from_millis(SEND_GRID_MS.1.min(grid_ms)))
}

/// How long a write that is made now is held.
pub fn hold_for(env: &Env, usual_wait: Duration) -> Duration {
    let until_next =
        |grid: Duration| grid - Duration::from_micros(env.wall_clock().0 % grid.as_micros() as u64);
    grid(usual_wait).map(until_next).unwrap_or_default()
}

#[derive(Default)]
pub struct HeldPackets {
    packets: Packets,
    timer: Option<BoxFuture<'static, ()>>,
}

impl HeldPackets {
    /// It leaves with those that are held already, if there are any. `waker` is woken then.
    pub fn hold(&mut self, env: &Env, packet: (SocketAddr, Vec<u8>), until: Instant, waker: &Waker) {
        self.packets.push(packet);
        let timer = self.timer.get_or_insert_with(|| env.sleep_until(until));
        if timer.poll_unpin(&mut Context::from_waker(waker)).is_ready() {
            self.timer = None;
            waker.wake_by_ref();
        }
    }

    pub fn take_due(&mut self, cx: &mut Context<'_>) -> Packets {
        self.timer.take_if(|timer| timer.poll_unpin(cx).is_ready());
        if self.timer.is_none() { std::mem::take(&mut self.packets) } else { Packets::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_grid_is_a_power_of_two_within_an_eighth_of_the_wait() {
        let grid_ms = |wait_ms| grid(Duration::from_millis(wait_ms)).unwrap_or_default().as_millis();
        assert_eq!([0, 15, 16, 31, 32, 64, 5000].map(grid_ms), [0, 0, 2, 2, 4, 8, 8]);
    }
}
