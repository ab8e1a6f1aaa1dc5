//! The cores that this process may use, as lists for `taskset`.

use std::fs;

use anyhow::{Context, Result};

pub fn all() -> Result<String> {
    let status = fs::read_to_string("/proc/self/status")?;
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
    Ok(list.context("the kernel does not list this process's cores")?.trim().into())
}

/// One at random, so that clusters which run side by side seldom get the same.
pub fn any() -> Result<String> {
    let mut cores = Vec::<u32>::new();
    for range in all()?.split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        cores.extend(first.parse::<u32>()?..=last.parse()?);
    }
    Ok(fastrand::choice(cores).context("this process has no cores")?.to_string())
}
