# An independent review of the controller, after the fixes

It found bugs [126](bugs/126-seven-witnesses.md), [129](bugs/129-most-hosts-without-storage.md) and [133](bugs/133-handed-back-for-ever.md). All three are stalls. No lost event and no wrong answer was found.

## Run

- **Large clusters,** with the simulator's number of hosts raised. `pipeline` passed 200 seeds with 7 to 12 hosts, and `work_goes_on_whenever_a_working_set_is_left` 90 with 8 to 14, both after the fix of 126.
  With distant racks, two of 52 seeds could not be read at the end. Seed 18 was not traced, and passed once 129 was fixed. Seed 52 is bug 133. `redelivery` did not finish in the time.
- **300 random stories of the state,** with scales, cuts, commits, a group, retention and forgetting, and containers that lag. Every record was also replayed on a snapshot, with the same result.
  No order named a forgotten segment, a reader was told of a truncation exactly if it had missed an event, and the accounts ended at zero. Twenty are kept, in `state/tests/random_stories.rs`.
- A commit that needs pulls, with all but one of ten hosts cut off from every other host, was readable in 12 s.

## Only read, with nothing found

Outcomes and receipts, withheld and released orders, sweeps, deletions (101, 112), drains, quotas, the controller's side of read-only mode (68), and the fixes of 50, 62, 78, 83 and 98.
Only the changes made by a record are left out of a snapshot.

One gap was found by reading. A leader that had just made the cluster read-only could still decide a commit which was waiting for room in a queue. It has since been shown and fixed, under [bug 68](bugs/68-accepted-stale-registry.md).

Each statement that the first reviews made only from reading, and each limit known to them, is in [suspected-controller.md](suspected-controller.md), [older-limits.md](older-limits.md) or the files that those name.
One explanation there was wrong, which is bug 126.

## Not reached

Real processes, more than 14 hosts, autoscaling, the repairs of `rediscover.rs` (68) and of `salvage` (65), and the latest fixes of 67, 100 and 103.
