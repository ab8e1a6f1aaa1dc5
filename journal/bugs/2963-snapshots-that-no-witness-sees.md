# Bugs 2963 and 2964: two ways in which snapshots of all log servers still pass unnoticed

These are **open**, and lie outside the promises. An independent test found them. In both, the snapshots are newer than the last marks, and nothing later has been tiered.

- The journal's memo is known by the folder's path, so a snapshot that is mounted at another `--data-dir` has none.
- If etcd restarts together with the log servers, the fork guard restarts a running host before it has seen the hole, and its memory is gone.

[The guide](../../docs/operate/log-servers.md#log-servers-that-have-gone-back) says so. No fix has been tried.
