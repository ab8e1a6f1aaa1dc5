# Bug 1724: a log server that lacked etcd was shown nowhere

This bug is **fixed**.

## How it showed

A log server was cut off from the registry alone. `status` showed no problem, and `node wait` called the cluster whole, though that server could not have started again.

## Cause

A log server serves without the registry, and only hosts reported on theirs.

## Fix

A status asks each log server that is not drained whether its watch of the registry has failed. If so, that is a `registry` problem, as it is for a host, and `node wait` waits. The server's `/readyz` has it as a warning.

## Tests and cost

`a_log_server_without_the_registry_is_shown_and_keeps_the_cluster_from_being_whole`. A status makes one more call to each log server, and none to the registry.
A server that can read the registry, and only cannot write it, is not shown.
