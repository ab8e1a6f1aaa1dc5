//! Stops and resumes nodes in quick turns, so that they are neither dead nor well.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::cluster::Node;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Rhythm {
    pub stalls: Duration,
    pub runs: Duration,
}

impl Rhythm {
    /// From stalls that only add delay, to those that pass for silence.
    pub fn draw(rng: &mut fastrand::Rng) -> Self {
        let all_ms = [(20, 20), (50, 100), (100, 100), (250, 50), (300, 1700), (450, 150), (700, 300)];
        let (stalls_ms, runs_ms) = all_ms[rng.usize(..all_ms.len())];
        Self { stalls: Duration::from_millis(stalls_ms), runs: Duration::from_millis(runs_ms) }
    }
}

pub struct Stutter {
    nodes: Vec<usize>,
    rhythm: Rhythm,
    pub next_stall: Instant,
}

impl Stutter {
    pub fn new(nodes: Vec<usize>, rhythm: Rhythm) -> Self {
        Self { nodes, rhythm, next_stall: Instant::now() }
    }

    /// Returns once the stall is over. A node that another fault has stopped is left to that fault.
    pub fn stall_if_due(&mut self, all: &mut [Node]) -> Result<()> {
        if Instant::now() < self.next_stall {
            return Ok(());
        }
        let running: Vec<_> = self.nodes.iter().copied().filter(|&node| all[node].is_running()).collect();
        running.iter().try_for_each(|&node| all[node].freeze())?;
        thread::sleep(self.rhythm.stalls);
        running.iter().try_for_each(|&node| all[node].revive())?;
        self.next_stall = Instant::now() + self.rhythm.runs;
        Ok(())
    }
}
