# Bug 2060: a host cannot restart while a local file store's disk hangs

This bug is **open**. It was shown on real processes, and loses nothing.

## How it shows

A file store's ext4 was frozen with `fsfreeze` while a host had one of its drafts open. The host was then killed, and started again 3 s later.
In 2 tries of 5 the old process had not ended, and the new one exited with `Address already in use`. The containers failed over, and no write waited over 0.5 s.

`host_faults.py FOLDER --faults hang --disk ext4 --rounds 5`, from [its patch](../unfinished/README.md), prints what became of both processes.

## Cause

A host now [writes objects in place](../moving-bytes.md#an-object-is-written-in-place). A thread that waits for the disk cannot be killed, and the process keeps its sockets until its last thread ends.
Before, only the file store touched that disk.

## A possible fix

Nothing in the process can end such a write. A host could send pieces unless it is told that it may write in place, at a cost of about 7 µs for each event.
Until then, mend the disk, or run the file store under another user.
