# Bug 55: writer ids that were chosen to collide froze each host that took the container over

## How it showed

A client searched offline for 199,000 writer ids that fall into 16 buckets of the table of marks, and wrote one event with each. Even after its token was revoked, the next takeover of that container
stalled another client's writes for 5.9 s, against 84 ms with ordinary ids. The host fell silent meanwhile, so the container moved on to freeze the next.

## Cause

The marks were in a hash table with a hash that has no secret, so replaying them took quadratic time.

## Fix

They are in a B-tree, which no choice of keys makes slow. It needs no secret, which would have had to reach the code that decodes a snapshot.

Every other hash table of a server was looked at. Two more had keys that a client chooses, and are trees now: the ids of a connection's streaming calls, and the ids of recent datagrams, which were hashed with a secret only in a secure cluster.
The HTTP gateway's caches of streams and writers hold 64 and 1,024 entries for a token, which bounds a lookup. The rest are keyed by ids that the store issues, and hold only those that exist.

## Tests

`writers_whose_ids_were_chosen_to_collide_take_little_work_to_replay_and_to_restore` counts the comparisons of 10,000 ids with one hash. Each took 9,999 before the fix, and may take no more than 100.

`a_container_with_as_many_writers_whose_ids_were_chosen_to_collide_is_taken_over_quickly` and its control time real processes. The search for its ids takes eight minutes of CPU, so they are kept in a file of 400 KB. The tables of calls and datagrams have no test of their own.

## Cost

Finding a writer's marks, or a datagram's id, takes logarithmic time in place of constant. That was not measured. A container's snapshot changed, and has the stream's id with each writer.

## What failed on the way

Nothing.

## Attempt to break it

An independent review checked the test that counts comparisons, which had replaced the one on real processes. It is sound, and catches a hash table with any hash, but it sees only this one table and no takeover.
So the review put the original back, with its workload and limit unchanged. It takes 76 s, mostly asleep. The longest stall was 179 ms with colliding ids, and 272 ms with ordinary ones, on a busy machine. Nothing else was run.
