# Bug 84: a flood of cheap calls gets a host found sick

## How it showed

By going through [every call](../cheap-requests.md) for the fault of bug 52. One client repeated a call that it was allowed to make, and read the answers: `GetRoutes` on 200 connections, `GetMarks` for 4,096 segments on 200,
or `Subscribe` for keys without events on 10. Each time the host was found silent within 8 s, and lost its container.

## Cause

A connection gave up the host's one thread only after 256 KiB of requests, which is thousands of calls. Every connection that was ready did that much before the host next answered a probe.

## Fix

Clients' connections share a slice of a millisecond, after which the node sees to its own work. They wait in line for the next, and only one of each client's connections is in that line.
HTTP connections had such slices already, and both now use `platform/src/time_slices.rs`. Nodes' connections do not wait. Nor does any in a cluster without security, where a client cannot be told from a node.

## Tests

`a_server_does_its_other_work_between_a_clients_calls_that_each_take_a_millisecond`, in `cargo test -p anabranch-wire --test wire`, counts calls that are handled in a row: 100 without the fix, and at most 2 with it.
`cargo test -p anabranch-platform time_slices` tests the line.

The three floods were run again with real processes, with another client writing and committing, on a machine with seven or eight runnable threads for each core.
Without the fix the host was found silent in 3 runs of 3. With it, in none of 15. They are not in the test suite, since their outcome also depends on the machine.

## Cost

A busy secure host looks at its other work more often, and its clients' calls may wait in line. That was not measured.

## What failed on the way

In 3 of those 15 runs the flooded host was found *slow*, with answers of 42 to 64 ms, and lost its container. The other client's work went on, with a longest wait of 2.3 s.
A host that uses its whole thread gets only part of a core on such a machine, as in [bug 63](63-cluster-short-of-cpu.md). But the floods have not been run on an idle machine, so it is not shown that this is the only cause.

## Attempt to break it

An independent review found two stalls that the slices caused for other clients. Each has a test that failed before it was mended.

- A client's turn served one of its connections, however little that had to do. So beside a flood, a client with 100 small requests waited for 100 slices. Its other connections now get what is left of the slice:
  `a_clients_many_small_requests_do_not_each_wait_for_a_slice_of_anothers`, in `cargo test -p anabranch-platform`.
- A connection could hold the lock on a host's lookups of streams while it waited behind all its client's others. A lookup now has a task of its own:
  `a_caller_that_is_not_being_served_holds_up_no_other_clients_lookup`, in `cargo test -p anabranch-host`.

It also measured the three floods. Each kept a probe waiting for under 1.5 ms of the host's own CPU time on average, so the slices hold. The verdicts of slow are [bug 100](100-busy-node-found-sick.md).

A second review ran 12,000 connections of a few clients through the slices, and dropped most of them at random moments, while they waited or had the turn. None of the other 4,500 was left waiting. It ran no real processes.

Heartbeats were sent outside the slices, which was [bug 141](141-heartbeats-take-a-host.md).
