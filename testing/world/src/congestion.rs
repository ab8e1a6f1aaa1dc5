//! Takes a connection's bytes through machines' queues, as TCP would: a window at a time, and after a loss only once
//! a timeout has passed, which doubles while nothing gets through.

use crate::clock::Micros;
use crate::impairment::RETRANSMIT_AFTER;
use crate::state::{NodeId, State};

const PACKET_BYTES: usize = 1448;
const WINDOW_PACKETS: usize = 16;
const MOST_DOUBLINGS: u32 = 9;

/// One direction of a connection.
#[derive(Clone, Copy, Default)]
pub(crate) struct Flow {
    /// What has been written and has not yet got into the queues.
    pub unsent_bytes: usize,
    timeouts: u32,
    owes_acknowledgement: bool,
}

pub(crate) struct Sent {
    /// What the queues add to the last packet that got through.
    pub delay: Micros,
    /// When to go on, if bytes are left.
    pub again_after: Option<Micros>,
}

impl Flow {
    pub fn send(&mut self, state: &mut State, from: NodeId, to: NodeId) -> Sent {
        let (mut delay, mut queued_packets) = (0, 0);
        while self.unsent_bytes > 0 && queued_packets < WINDOW_PACKETS {
            let Some(queueing) = state.carry(from, to) else {
                let timeout = RETRANSMIT_AFTER << self.timeouts.min(MOST_DOUBLINGS);
                self.timeouts += 1;
                return Sent { delay, again_after: Some(timeout) };
            };
            (delay, self.timeouts) = (queueing, 0);
            queued_packets += usize::from(queueing > 0);
            self.unsent_bytes = self.unsent_bytes.saturating_sub(PACKET_BYTES);
            if self.owes_acknowledgement {
                state.carry(to, from);
            }
            self.owes_acknowledgement ^= true;
        }
        Sent { delay, again_after: (self.unsent_bytes > 0).then_some(delay) }
    }
}
