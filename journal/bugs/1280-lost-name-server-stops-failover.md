# Bug 1280: with the first name server lost, nothing fails over

An independent test of what surrounds a cluster found it in release 0.2.0, on real processes.

## How it showed

A lost zone had the leader and the first of two name servers. No standby took over, and no write or commit ended until that name server was back.

## Cause

Each new connection looked its name up afresh. The C library waits 5 s before it asks the second server, and a connection is given up after 1 s. The answer was then thrown away, so no later try did better. Connections to etcd and to S3 had the same flaw, with limits of 5 s.

## Fix

A lookup now outlives its caller, and its answer is kept. Each connection still asks again, but takes the last answer once the lookup is 100 ms old. A name has one lookup at a time, on a thread outside tokio's pool. A failed lookup drops the last answer.

Always dialling the last address at once would be simpler, but the first connection after each move of a pod would then go to the wrong place, even with sound DNS.

## Tests

`an_answer_that_came_too_late_serves_the_next_caller_at_any_port`, `a_name_is_found_while_every_thread_for_files_hangs` and `the_stores_name_is_looked_up_apart_from_the_threads_for_files`.

## Cost, and what is left

- A name's first use by a node or a client still waits for the name server.
- While lookups are slow, a name that has moved leads to its old address until one more lookup has ended.
- With no name server at all, new connections failed once a lookup had failed. [They now keep the last address](../small-traps.md).
