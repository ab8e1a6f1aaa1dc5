//! What a command leaves behind: its report, and the servers' logs.

use std::fmt::Display;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;

use crate::check::check;
use crate::history::History;
use crate::report::Report;
use crate::workload::Workload;

pub fn judge(workload: &Workload, history: &History, path: Option<&Path>) -> Result<bool> {
    let report = Report::new(workload, history, &check(workload, history));
    publish(&report, path).map(|()| report.pass)
}

/// The summary comes last, so that it is what the end of the output shows.
pub fn publish(report: &(impl Serialize + Display), path: Option<&Path>) -> Result<()> {
    let json = serde_json::to_string(report)? + "\n";
    match path {
        Some(path) => fs::write(path, json).with_context(|| format!("cannot write {}", path.display()))?,
        None => print!("{json}"),
    }
    eprintln!("{report}");
    Ok(())
}

pub fn keep_logs(folder: &Path, history: &Path) -> Result<()> {
    let destination = history.join("logs");
    fs::create_dir_all(&destination).with_context(|| format!("cannot create {}", destination.display()))?;
    for log in fs::read_dir(folder.join("logs"))? {
        let log = log?;
        fs::copy(log.path(), destination.join(log.file_name()))?;
    }
    Ok(())
}
