# Bug 40: one writer that fills a log's disks starves transactions and pulls

## How it showed

One writer sent more than the disks could take, while the log had room. A transaction of 5 MB in the same container was not flushed, or pulled, within 30 s.

## Cause

Transactions and pulls were let in only while all that was on its way to the log was below their window. Writers may have much more than that on its way.

## Fix

Writers' bytes no longer count against that window. So transactions and pulls always have at least its narrowest size for each round trip to the log.

## Tests

`cargo test -p anabranch-sim --test sim full_window`, both tests.

## Cost

A writer's append may now wait behind a whole window of transactions' bytes as well as other writers' bytes. That was not measured. Beside a writer that fills the disks, a transaction still gets much less than an even share.

## What failed on the way

Nothing.

## Attempt to break it

An independent review read the fix and ran its tests again, and no new attack. Writers' bytes leave the sum when their entry is durable, so the window cannot stay open by mistake.

A second review ran three and four such writers, with disks of 5 and 8 MB/s, on one and three hosts. A transaction of 0.5 MB was flushed, carried across a scale and pulled each time, also when a host was restarted.
That took 10 to 26 s, so it is not starved, but its share is small.
