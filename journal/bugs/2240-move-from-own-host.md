# Bug 2240: a `--moved-from` that names the server's own host never lapses

This bug is **fixed**. An independent test of [the rule for bug 1601](1600-snapshots-take-running-servers-names.md#bug-1601) found it, on real processes.

## How it showed

Three log servers ran with a flag that named the hosts that they were on. A start whose last address was silent advised just that flag, and the runbook lets a flag stay.
Their machines lost etcd, were cloned with their settings, and went on acknowledging events. The clones started at once, and a read there lacked 40 of 80 acknowledged events. With flags that named earlier hosts, the clones waited.

## Cause

The flag counts while the registry has the server at the host that it names. A move changes that, but a start on the same host does not.

## Fix

A log server refuses a flag that names the host which it advertises, so no unit file of a running server has one. A loopback address is excepted, since no other machine can be meant, and `anabranch up` gives it.
The wait for a silent address no longer advises the flag. It ends when the address leads to the new process, which the keepers need in any case.

The test is `a_move_from_the_servers_own_host_is_refused`.
