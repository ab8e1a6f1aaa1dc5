# Bug 2720: `node wait` takes hours with many streams

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/tools/2720-node-wait-takes-hours-with-many-streams.py) is expected to fail.

**How it shows.** With over about 50,000 streams, only one a second moves to a new host, and `node wait` waits for them all.

**Cause,** by reading. Each round of balancing uses up its time slice in listing the streams.

**A fix to try.** Keep a cursor between rounds, as retention does.
