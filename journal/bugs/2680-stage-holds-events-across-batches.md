# Bug 2680: a Python stage that gathered events across batches lost them

An independent test found it. A stage scored 64 events at a time. Those that waited in its list were committed with their own batch, and a clean `stop()` lost them without a word.

## Fix

Events that a program still holds when its loop ends are watched. A write is refused if its key is that of such an event, read during a later batch, and no event of that batch has the key.
Refusing every write that follows the reading of an earlier event was the first idea. It would have stopped sound stages that compare an event with its key's last one, or log recent events.

## What is left

It is a guard, and no proof. It misses a stage that gathers only data, changes the keys, or has `explicit_finish`. It refuses the first such write, when the gathered events' batches may be committed already, so such a group must be reset.

## Tests

`test_a_stage_that_gathers_events_across_batches_is_refused` and `test_a_write_may_look_at_an_earlier_event_of_its_own_key`.
