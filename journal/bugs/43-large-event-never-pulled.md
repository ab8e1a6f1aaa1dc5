# Bug 43: in a small log, a legal event is never pulled

## How it showed

A piece had a small event and then a large one. Each fitted in the log, but not both at once. The piece was never merged.

## Cause

A holder added whole events until it had passed the puller's limit. So however far the puller lowered that, short of the first event, it got both.

## Fix

A holder stops before an event that would pass the limit, unless that is the first for its piece.

The budgets may also be lowered while a transaction holds an event that then no longer fits in the log at all. If that event had to be pulled, its segment waited until they were raised again.
Such an event now bypasses the log, as a transaction's own can. It is put in an object, and a small record (`PulledIntoObject`) then adds it to the piece. If the host fails before that record is durable, the next owner pulls it again.
A cluster that is being salvaged puts no objects, so there the budgets must still be raised.

## Tests

`cargo test -p anabranch-sim --test sim large_pieces`: `a_large_event_is_pulled_into_a_small_log_whatever_comes_just_before_it`.
`an_event_is_pulled_though_the_budgets_have_been_lowered_since_it_was_written` shows the lowered budget.
Two more tests in that file mix large events with small ones, cut the hosts' power, and delete the stream while an event waits for its object.

## Cost

A holder may read one event for each reply that it then leaves for the next.
A container's log has a new kind of record. An event that is too large for the log gets an object to itself, and the other pulls from its holder wait until that is stored.

## What failed on the way

At first only a reply's first event was compared with the limit. A holder gives a large event together with small ones before it, so every event is now looked at.
The two tests that mix sizes passed without the fix at first: their log servers held more than the new budget when they started, and so kept their files. The tests now start them twice, and require the lower limit.

## Attempt to break it

An independent review read the fix and ran its tests again, and no new attack. A piece's first read always gives an event, so the new stop cannot keep a pull from getting further.

A second review found that no lowered budget is needed. While others keep a log throttled, it may never have room for a large event: one of 4 MB was not pulled in 150 s, with budgets of 24 MB.
Such an event now goes into an object too. That showed a fault in the fix: uploads go by the age of their streams' backlogs, so while storage was busy, an event that waits for an object never got its turn. It now comes first.
`a_large_event_is_pulled_though_a_throttled_log_never_has_room_for_it` failed with either fault. The cost is that, if storage then stops, the other pulls from that holder wait too, though they might fit in the log.
