# Bug 2974: the output of a stage of 0.4.0 is read out of order

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/settings/2974-old-stages-output-is-read-out-of-order.py) is expected to fail.

**How it shows.** Native readers get what a stage of 0.4.0 wrote to a topic out of its keys' order. `latest` is right.

**Cause,** by reading. A transaction's first write lies under its partition's hash, and the rest under their keys' hashes, which are in other segments.

**A fix to try.** Merge the two by their commits' numbers, or rewrite such events once.
