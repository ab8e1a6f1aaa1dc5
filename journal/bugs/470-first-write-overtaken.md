# Bug 470: in Python, a first write to a stream was overtaken by later calls

## How it showed

Independent tests of stages and of the interfaces each found it. Tasks that shared a batch or a transaction wrote a key's balances as 18, 19, 20, and they were read as 20, 18, 19. A signal handler's commit overtook a credit, so the debit was committed alone.

## Cause

A write opened its stream before it took its turn. Later calls found the stream open, or needed none, and went first.

## Fix

Every call on a transaction or a worker joins a queue in the extension when it is made (`python/src/turns.rs`), and a write opens its stream within its turn. Whoever is awaited first runs the calls ahead of its own. Only moving the opening under the lock was rejected, since a commit would still overtake a write whose task had not started.

## Tests

`test_a_stages_writes_keep_the_order_of_their_calls`, `test_a_commit_does_not_overtake_the_first_write_to_a_stream`.

## Cost

A few more allocations for each write. That was not measured. A write whose task is cancelled late may already have been made by a later call.
