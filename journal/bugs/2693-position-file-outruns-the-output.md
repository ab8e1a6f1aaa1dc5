# Bug 2693: `read --position-file` got ahead of its output

An independent test found it. After a power cut, a file to which the output was appended lacked 40 of 80 events, and both reads had succeeded.

The position was synced, and the output was not. The command now syncs its output, if that is a file, before each position. That costs a second sync for each batch.

`no_position_is_noted_unless_the_output_has_been_synced` shows it.
