# Bug 2682: a waiting skip outlived a reset

An independent test found it. An operator skipped an event, mended the program instead, and reset the group. The stage still left the event out.

A reset forgot only the skips before its new position. It now clears them all, by a new field of its record, and so only once an upgrade is finalised. A sink that takes its group back keeps them.

`a_reset_takes_back_a_skip_that_is_still_waiting` shows it.
