# Bug 85: small calls and unsent replies keep large buffers

## How it showed

By going through [every call](../cheap-requests.md) for the fault of bug 54. Fifty calls of a few bytes that each followed a frame of 4 MiB, and then waited, made a host hold 201 MiB.
And a reply of 10 KB that its client did not read kept the whole 2 MiB buffer of which it was a part, as a delivery does with an entry of the log.

## Cause

A call or a reply is charged for its own bytes, but may be a slice of a far larger buffer, and keeps all of that in memory.

## Fix

A client's frame is copied out of a read buffer that is over 8 KiB and over four times its size. Replies that a client has not taken within 250 ms are replaced by copies, as are later ones until it has caught up.

## Tests

`a_small_call_that_waits_does_not_keep_the_buffer_of_the_large_frame_before_it`, in `cargo test -p anabranch-fuzz --test fuzz costs::`, counts allocated bytes, now 5 MiB.
`replies_that_a_client_does_not_take_let_go_of_the_larger_buffers_that_they_are_part_of` is in `cargo test -p anabranch-wire --test wire`. Both fail without the fix.

## Cost

One more copy of small calls on a busy connection, and of replies to a slow reader. That was not measured.

## What failed on the way

Nothing.

## Attempt to break it

[An independent review](../review-connections.md) found that tiny calls still kept small buffers, which is [bug 134](134-connections-keep-uncounted-buffers.md). It only read the copying of replies.
