# Bug 123: the client panicked on spans of time that stand for "never"

## How it showed

An independent review gave a Python stage `commit_every=sys.maxsize`, and got a division by zero. `linger=sys.maxsize` overflowed, as did `Duration::MAX` in Rust. Nothing was lost.

## Cause

The client multiplied these settings, added them to the present time, or cut their microseconds to 64 bits.

## Fix

`patience`, `linger`, `transaction_linger`, `commit_every`, `idle_commit_every` and the span of `disconnect_for` are cut to ten years.

## Tests

`spans_of_time_that_stand_for_never_are_taken_to_mean_that`, in `cargo test -p anabranch-client --test client edges::`, fails without the fix.

## Cost

None.

## What failed on the way

Nothing.

## Attempt to break it

[An independent review](../review-connections.md) gave five huge spans to the other timeouts, a retention, a reader's linger and each mode of commit, in Rust. Nothing panicked.
