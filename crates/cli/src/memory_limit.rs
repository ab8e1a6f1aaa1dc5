//! Fits a host's default `--memory` to what its container or service may use.

use rustix::process::{Resource, getrlimit, setrlimit};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

/// The lowest limit among this process's cgroups, or its machine's memory if that is less. `None` where there are no cgroups.
pub fn limit_bytes() -> Option<u64> {
    let (mut system, id) = (System::new(), sysinfo::get_current_pid().ok()?);
    // The library raises the limit on open files, from which a node works out its quotas.
    let open_files = getrlimit(Resource::Nofile);
    let only_this = ProcessesToUpdate::Some(&[id]);
    system.refresh_processes_specifics(only_this, false, ProcessRefreshKind::nothing().without_tasks());
    setrlimit(Resource::Nofile, open_files).ok();
    // A container may see its own cgroup only as the root.
    let limits = system.process(id).and_then(|it| it.cgroup_limits()).or_else(|| system.cgroup_limits());
    limits.map(|it| it.total_memory)
}

/// It leaves a third of the limit free, since `--memory` is not a hard limit.
pub fn fitted(wanted_bytes: u64, limit_bytes: Option<u64>) -> u64 {
    limit_bytes.map_or(wanted_bytes, |limit| wanted_bytes.min(limit / 3 * 2))
}

#[test]
fn the_default_memory_shrinks_to_fit_a_limit_and_never_grows() {
    assert_eq!(
        [Some(900), Some(6000), Some(u64::MAX), None].map(|it| fitted(4000, it)),
        [600, 4000, 4000, 4000]
    );
}
