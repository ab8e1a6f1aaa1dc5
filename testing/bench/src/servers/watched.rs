//! Servers that are kept and measured as in a run, for a caller that gives the cues itself.

use std::sync::Arc;
use std::thread::JoinHandle;

use anyhow::{Context, Result};
use tokio::sync::mpsc;

use super::{Site, follow};
use crate::history::{Notes, Part};
use crate::link::Cue;
use crate::threads::block_on;
use crate::workload::Workload;

pub struct Watched {
    /// Bounded by the workload's faults.
    cues: mpsc::UnboundedSender<Cue>,
    thread: JoinHandle<Result<Notes>>,
}

impl Watched {
    pub fn start(workload: &Arc<Workload>, site: Site) -> Self {
        let ((cues, mut given), workload) = (mpsc::unbounded_channel(), workload.clone());
        let thread = std::thread::spawn(move || {
            let next_cue = async || given.recv().await.context("the run has ended early");
            block_on(follow(&workload, Part::Servers(0), site, next_cue, async |_| Ok(())))
        });
        Self { cues, thread }
    }

    /// A failure shows in [`Watched::finish`].
    pub fn cue(&self, cue: Cue) {
        self.cues.send(cue).ok();
    }

    pub fn finish(self) -> Result<Notes> {
        self.cue(Cue::Done);
        self.thread.join().expect("a panic ends the process")
    }
}
