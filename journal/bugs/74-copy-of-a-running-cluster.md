# Bug 74: a copy that is made from snapshots of a running cluster takes over the original

This bug is open.

## How it showed

An independent review of [bug 10](10-restored-copy.md) ran a copy of the registry beside log servers that had not restarted since it was made. A takeover in the copy
fenced the original's log, and stopped its owner. By reading, a copy's controller can also give orders to the original's hosts, as in bug 10.

## Cause

A node tells a copy's calls from its own cluster's only by the boot that they name. The copy's registry names the right boots until the original's nodes restart.

## Fix

None has been built. The runbook says to keep such a copy from reaching the original. Two small fixes were weighed, on paper only, and rejected:

- Callers name their registry's address. But one cluster's nodes may reach it by different addresses, and a copy's nodes may use the same name for another registry.
- A log server checks a fence's epoch against its own registry. That would pass the test, but it puts a read of the registry into every fence, and leaves the copy's appends,
  truncations and orders as they are.

This is the design for the next attempt. What sets a copy apart is that its *callers* are boots which the original's registry has never held.

1. A node's hello names its own name and boot. Controllers register theirs, as hosts and log servers do, before they call anyone.
2. A host or log server follows those records, and takes calls that change something only from boots that it has seen there. For an unknown boot, it reads the registry once more.
   A copy's nodes register in the copy's registry, so they are refused. A process that was cloned with its memory would not be.
3. A node that cannot read the registry goes on with the boots that it knows. For an unknown one it must choose. Refusing closes the hole, but a restarted host then cannot use
   a log server that lacks the registry. Admitting leaves the hole open only while the registry is out of reach, and costs no availability, so it is the one to build first.

It changes the hello and the registry's records, and every tool that calls a log server needs an identity. It needs tests of a copy's controller as well as of its takeover.

## Tests

`cargo test -p anabranch-sim --test log_hazards a_takeover_in_a_copy_of_a_running_cluster` is expected to fail.

## Cost

None.

## What failed on the way

Nothing.

## Attempt to break it

There is no fix to break.
