//! What the operating system says of a process, and of a folder.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result};

use crate::history::{Program, Usage};

/// Since the process started, in all its threads.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    pub user_s: f64,
    pub system_s: f64,
    /// Bound for a block device. Sockets do not count, and nor does a file system in memory.
    pub written_bytes: u64,
}

impl Counters {
    pub fn of(pid: u32) -> Option<Self> {
        let seconds =
            |field| Some(stat_field(pid, field)? as f64 / rustix::param::clock_ticks_per_second() as f64);
        let written_bytes =
            labelled(&fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default(), "write_bytes:");
        Some(Self { user_s: seconds(14)?, system_s: seconds(15)?, written_bytes })
    }

    pub fn own() -> Self {
        Self::of(std::process::id()).unwrap_or_default()
    }

    #[must_use]
    pub fn since(self, earlier: Self) -> Self {
        Self {
            user_s: self.user_s - earlier.user_s,
            system_s: self.system_s - earlier.system_s,
            written_bytes: self.written_bytes.saturating_sub(earlier.written_bytes),
        }
    }

    pub fn cpu_s(self) -> f64 {
        self.user_s + self.system_s
    }
}

/// A process's use from time 0, over restarts.
pub struct Meter {
    pub usage: Usage,
    latest: Counters,
}

impl Meter {
    pub fn start(name: String, program: Program, pid: u32) -> Self {
        let usage = Usage { name, program, user_s: 0.0, system_s: 0.0, written_bytes: 0 };
        Self { usage, latest: Counters::of(pid).unwrap_or_default() }
    }

    /// Fails rather than leave any use uncounted. A process can be read until it has been waited for.
    pub fn update(&mut self, pid: u32) -> Result<()> {
        let now = Counters::of(pid).with_context(|| format!("cannot measure {}", self.usage.name))?;
        let used = now.since(std::mem::replace(&mut self.latest, now));
        self.usage.user_s += used.user_s;
        self.usage.system_s += used.system_s;
        self.usage.written_bytes += used.written_bytes;
        Ok(())
    }

    /// The process has been started again, and counts from zero.
    pub fn note_restart(&mut self) {
        self.latest = Counters::default();
    }
}

/// Without pages of files, which belong to the page cache.
pub fn resident_bytes(pid: u32) -> u64 {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    (labelled(&status, "RssAnon:") + labelled(&status, "RssShmem:")) * 1024
}

pub fn children() -> Vec<u32> {
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    pids.filter(|&pid| stat_field(pid, 4) == Some(std::process::id().into())).collect()
}

/// Blocks in use, so preallocated space counts and holes do not.
pub fn disk_bytes(folder: &Path) -> u64 {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let sizes = entries.filter_map(|entry| {
        let metadata = entry.metadata().ok()?;
        Some(if metadata.is_dir() { disk_bytes(&entry.path()) } else { metadata.blocks() * 512 })
    });
    sizes.sum()
}

/// Numbered as in proc(5). Field 2 is the program's name, which may hold anything.
fn stat_field(pid: u32, field: usize) -> Option<u64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit_once(')')?.1.split_whitespace().nth(field - 3)?.parse().ok()
}

fn labelled(text: &str, label: &str) -> u64 {
    let value =
        text.lines().find_map(|line| line.strip_prefix(label)?.split_whitespace().next()?.parse().ok());
    value.unwrap_or(0)
}
