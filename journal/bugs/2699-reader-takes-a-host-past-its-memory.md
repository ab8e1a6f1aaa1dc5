# Bug 2699: one reader takes a host to several times its memory

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/sizes/2699-one-reader-takes-a-host-to-many-times-its-memory.py) is expected to fail.

**How it shows.** One reader of compressed events in long-term storage can take a host to 3 to 5 GB where `--memory` is 1 GB. Leave room above it, or give hosts `--no-compression`.

**Cause,** by reading. Each decompression gets a thread of the blocking pool, of which there were 188. The allocator keeps about 30 MB for each, for five minutes.

**A fix to try.** Give decompression a few threads of its own, and return freed memory once the process is over its limit.
