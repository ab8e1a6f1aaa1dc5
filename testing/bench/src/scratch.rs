//! A run's folder, and the promise to leave nothing behind.
//!
//! The kernel kills the servers when this process dies, but only a survivor can delete their data. So a small shell
//! waits on a pipe from here, and sweeps up when that closes, however it closes.

use std::fs;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};

use crate::meter;

/// A line on the pipe says that the servers are gone. Without one, they are still dying.
const SWEEP: &str = r#"trap '' INT TERM HUP
read _ || sleep 0.3
[ -e "$1/firewall" ] && nft delete table inet "$2"
rm -rf -- "$1" || { sleep 1; rm -rf -- "$1"; }"#;

static SWEEPER: Mutex<Option<Child>> = Mutex::new(None);

/// Makes a folder in `parent` that lasts until [`sweep`], or until this process ends.
pub fn create(parent: &Path) -> Result<PathBuf> {
    let folder = std::path::absolute(parent)?.join(name());
    let mut sweeper = Command::new("sh");
    sweeper.args(["-c", SWEEP, "sweeper"]).arg(&folder).arg(name()).process_group(0);
    sweeper.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
    *SWEEPER.lock() = Some(sweeper.spawn().context("cannot start sh")?);
    fs::create_dir_all(&folder).with_context(|| format!("cannot create {}", folder.display()))?;
    Ok(folder)
}

/// Of the folder, and of the firewall table that goes with it once the folder has a file named `firewall`.
pub fn name() -> String {
    format!("anabranch_bench_{}", std::process::id())
}

/// Kills every child of this process, and deletes the folder. Both are gone when it returns.
pub fn sweep() {
    let mut sweeper = SWEEPER.lock();
    let Some(shell) = sweeper.as_mut() else { return };
    let children = meter::children().into_iter().filter(|pid| *pid != shell.id());
    let children: Vec<_> = children.filter_map(|pid| Pid::from_raw(pid as i32)).collect();
    children.iter().for_each(|pid| _ = kill_process(*pid, Signal::KILL));
    children.iter().for_each(|pid| _ = waitpid(Some(*pid), WaitOptions::empty()));
    shell.stdin.take().map(|mut pipe| pipe.write_all(b"\n"));
    shell.wait().ok();
    *sweeper = None;
}
