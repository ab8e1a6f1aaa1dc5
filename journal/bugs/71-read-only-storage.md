# Bug 71: a host whose uploads fail while its reads succeed is not found cut off from storage

## How it showed

It was found by reading. A host whose mount has become read-only, or whose credentials may only read, keeps its containers. Their logs fill the log servers that all share, though other hosts could tier.

## Cause

The probe of long-term storage only read the badge.

## Fix

The probe also fails where a put has failed, until one that is at least as large succeeds (`badge/failed_puts.rs`). The usual verdict follows from there.
If no such put is under way, as on a host that has been relieved, the probe puts the badge again, padded to that size, and then at its own size. A first fix put only the small badge, and so missed a host whose large puts alone fail.

A put that is only slow is no evidence, since storage may be throttled. So a failure stops counting once the next try has lasted twice as long as any that failed.
If the storage refuses large puts from every host, those that have something to put are found sick while idle ones are not, up to the usual limit on how many are relieved.

## Tests

- `load_leaves_a_host_whose_large_uploads_alone_fail`, in `cargo test --workspace --test sim containers::`, takes the fault as far as a verdict, and back.
- `a_probe_fails_from_a_failed_put_until_storage_takes_puts_again_though_reads_succeed` and `a_probe_does_not_fail_for_a_put_that_is_only_slow_after_one_that_failed`, in `cargo test -p anabranch-host --lib badge`.

## Cost

A host whose put has failed makes one more of that size, at most every 2 s, until one succeeds. A host that fails between its two puts of the badge leaves that at an object's size until it is replaced.

## What failed on the way

A first draft of the test assumed that a stalled put fails after 5 s. A file store waits 30 s for a block, so such a host is relieved about 37 s after its put began. The test now allows 10 s from the first failure, as for a host that cannot reach storage at all.

At first a try was compared only with the last failure. On a link that drops large packets, puts fail after 30 s and after 5 s in turn, so the host was called well again. The test found that.

## Attempt to break it

An independent review read the fix and ran its test again, and no new attack. The probe's put is beside the badge itself, so it cannot give a badge to storage that lacks one.

The fix for large puts was only read, and nothing was found.

A second review ran 24 seeds in which one or two of five hosts lost their larger packets to storage, under a load of several times the budget. Every run went on, after a stall of about 37 s.
A restart makes such a host forget its failed put, so it gets a container again, and that stall can recur once for each restart.
