# Bug 1226: `up` with fewer hosts than before was never whole

## How it showed

An independent test of operations ran `up --hosts 5` and later plain `up`. `node wait` never ended.

## Cause

The two other hosts were still members of the cluster.

## Fix

`up` removes the hosts that it has not started, before it says that it is ready. Hosts keep no data, and a later start makes them join again.

## Tests

`a_cluster_is_whole_with_fewer_hosts_than_before_and_then_with_more`.

## Cost

That one start waits until their containers have been emptied.
