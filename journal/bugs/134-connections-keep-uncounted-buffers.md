# Bug 134: clients' connections kept two more kinds of memory that nothing counted

## How it showed

An independent review attacked the fixes of [bug 85](85-slices-keep-large-buffers.md) and [bug 92](92-idle-tls-connections.md), in the simulator.

- 3,000 tiny calls that arrived one by one, and then waited, took 15 MiB, and were charged under 3. A quarter of `--memory` may be so charged.
- A connection that had once been sent 8 MB of events of 2 KB, picked out by key, kept some 130 KiB more while it was idle. A connection is allowed 32.

## Cause

A frame was copied out of its read buffer only if that was over 8 KiB, so each tiny call could keep a buffer of its own. And a connection's two lists of unsent parts never shrank.

## Fix

A client's frame is copied out of any buffer that is over four times its size. A client's lists keep room for 32 parts once they have been sent.

## Tests

`tiny_calls_that_arrive_one_by_one_and_wait_do_not_each_keep_a_read_buffer` (15 MiB before, 4 now) and `an_idle_connection_keeps_no_room_for_its_longest_queue_of_replies` (156 KiB at both ends together before, 25 now),
in `cargo test -p anabranch-fuzz --test fuzz costs::`. Both failed before.

## Cost

Each call of under about 1 KiB is copied once more, and in return its read buffer is used again. Without security that holds for nodes' calls too. It was not measured.

## What failed on the way

Nothing.

## Attempt to break it

An independent review read the fix, measured nothing, and found no fault. Both lists are shrunk, since they change places each time. A connection's list of charged replies never shrinks either,
but only the controller charges replies, and in a secure cluster only nodes call it.
