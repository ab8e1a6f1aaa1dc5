# Bug 13: a committed transaction was said to have been aborted

## How it showed

Copies of some appends arrived after the commit, and were told that the transaction had ended. Over ten minutes later the application called `flush` and `commit` again, and both said "aborted".

## Cause

`flush` acted on that late answer though the receipt had been handed in. It heard that the outcome was forgotten, and concluded that the transaction could not have committed, which is true only before the receipt.

## Fix

Once the receipt is final, `flush` succeeds at once. No other call looks at the hosts' answers after that.

## Tests

`cargo test --workspace --test client said_to_be_aborted`

## Cost

None.

## What failed on the way

Nothing.

## Attempt to break it

An independent review read every path from `flush`, `commit` and `abort` after the receipt, and found none that calls a committed transaction aborted. It ran only the existing tests.

A later review ran 1,000 transactions in the simulator, each with 16 random calls, some cancelled, under short deadlines, lost answers, delays and outages. A third of them were asked again after 700 s.
None that was called aborted had an event in the stream, and each that was called committed had all of them.
