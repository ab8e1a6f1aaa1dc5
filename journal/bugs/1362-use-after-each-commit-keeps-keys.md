# Bug 1362: a Rust stage that used state at each tick, and wrote after each commit, never handed a key over

## How it showed

The fix of [1180](1180-output-commits-after-its-key-has-gone.md) left it. Once a second worker joined, the first committed without end and read nothing more. In the simulator 7 of 60 events got through.

## Cause

Output that may have been made from a key's state must commit before that key goes. The tick for that commit let the stage read the key again, and make more such output.

## Fix

Once a commit has been made since keys were wanted, the stage may use them only until its next step. The worker then takes no input until what was written meanwhile has committed, so no batch meets a refusal.

## Tests

`a_stage_that_uses_state_at_every_tick_and_writes_after_every_commit_hands_keys_over`.

## Cost

At that last tick `State::get` refuses a wanted key, as it would a moment later, and `State::scan` is not applied. In `CommitMode::Stage` such a worker reads nothing for one round, or for two if it changes wanted keys after its commit.

## Two more forms

If a write after each commit waited longer for its transaction than the interval, the next tick was always due, and the worker neither read nor heard of its share.
Now work without input gets its tick only after the worker has once followed its share and looked for input. That look does not wait.

A stage that also flushed after each commit kept its keys, since any work with a transaction had to commit before a release. After the one commit that a hand-over allows, only input or the use of a wanted key's state now holds the keys.
Releasing beside any work without input, from the start, was simpler. But output that a stage had written before the keys were wanted then no longer committed before they went, which an older test requires.

The tests are `a_write_after_every_commit_does_not_stop_a_stage_whose_rounds_are_shorter_than_a_call` and `a_stage_that_writes_and_flushes_after_every_commit_reads_on_and_hands_keys_over`.
