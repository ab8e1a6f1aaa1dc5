# Bug 1900: one owner's `believe_after` lifts the protection of every log

This bug is **fixed**. It was found by reading.

## Cause

An owner with that option told the keepers when it had gone on without most of them. They then chose their next set as if the silent members had been declared lost, and any log's latest record could be dropped with those.

## Fix

The call is gone. Such an owner goes by the registry, and the others wait for the keepers. The test is `an_owner_that_goes_on_without_the_keepers_leaves_other_logs_their_protection`.

## Cost

While most keepers are away, each process that has the option waits up to two seconds once, and 50 ms for each later change to a record. `declare-lost` ends that.
