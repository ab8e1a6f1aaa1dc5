# Bug 43: in a small log, a legal event is never pulled

## How it showed

A piece had a small event and then a large one. Each fitted in the log, but not both at once. The piece was never merged.

## Cause

A holder added whole events until it had passed the puller's limit. So however far the puller lowered that, short of the first event, it got both.

## Fix

A holder stops before an event that would pass the limit, unless that is the first for its piece.

**A part of this bug is open.** If the budgets are lowered while a transaction holds an event that then no longer fits, and that event must be pulled, its segment waits until they are raised again. Nothing is lost.
Since [bug 24](24-pull-tied-to-a-dead-host.md), the stream's other pieces get their turns meanwhile. A fix would let pulled events bypass the log, as a transaction's own can. That has not been tried.

## Tests

`cargo test -p anabranch-sim --test containers large_pieces`: `a_large_event_is_pulled_into_a_small_log_whatever_comes_just_before_it`.
`an_event_is_pulled_though_the_budgets_have_been_lowered_since_it_was_written` shows the open part, and is expected to fail.

## Cost

A holder may read one event for each reply that it then leaves for the next.

## What failed on the way

Nothing.

## Attempt to break it

An independent review read the fix and ran its tests again, and no new attack. A piece's first read always gives an event, so the new stop cannot keep a pull from getting further. The open part is still open.
