# Bug 2323: a group that starts from another forgets its skips

This bug is **open**. [An independent test](../testing-stages-and-storage.md) found it, on real processes.

## How it shows

1. Stop a stage that has state, and skip an event that it has yet to read.
2. Start a new group with `state_from_group`.

The new group goes on from the old one's position, and is given that event. So it crashes on it again, or commits what the operator wanted left out.

## Cause

`begin_load` copies the positions in the sources that both groups read, and not the list of skips. It should copy the skips in those sources too, and charge for them.

`directed.py copy_skip` in [`stages-and-storage.patch`](../unfinished/README.md) reproduces it.
