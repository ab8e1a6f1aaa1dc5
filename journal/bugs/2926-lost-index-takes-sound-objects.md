# Bug 2926: one lost object takes a sealed segment's whole history

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/storage/2926-old-copy-of-storage-loses-what-it-has.py) is expected to fail.

**How it shows.** A sealed segment's index has one copy, in a later object. If that object is lost, or the storage is replaced by a copy from before it, `accept-loss` gives up all the segment's events, though their own objects are sound. Restore a backup instead.

**Cause,** by reading. Sealing turns a segment's whole index into one page of the stream's next object (`container-state/src/archive.rs`). An object does not say which offsets it holds, so nothing can rebuild the page.

**A fix to try.** End each object with a table of its extents, from which a lost page can be rebuilt. That changes the format of objects, and does not help those that are stored already.
