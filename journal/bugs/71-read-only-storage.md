# Bug 71: a host whose uploads fail while its reads succeed is not found cut off from storage

## How it showed

It was found by reading. A host whose mount has become read-only, or whose credentials may only read, keeps its containers. Their logs fill the log servers that all share, though other hosts could tier.

## Cause

The probe of long-term storage only read the badge.

## Fix

Where the last put failed, the probe also puts the badge again, and fails if that is refused. The usual verdict follows from there. The first put that succeeds ends it.

A put that is only slow is no evidence, since storage may be throttled. So a host whose large puts fail while small ones succeed is still not found sick. `status` shows it as `CANNOT TIER`, and it can be drained.

## Tests

`a_probe_fails_from_a_failed_put_until_storage_takes_puts_again_though_reads_succeed`, in `cargo test -p anabranch-host --lib badge`. It tests the probe, and no test takes this fault as far as a verdict.

## Cost

One small put every 2 s on a host whose last put failed.

## What failed on the way

Nothing.

## Attempt to break it

An independent review read the fix and ran its test again, and no new attack. The probe's put is beside the badge itself, so it cannot give a badge to storage that lacks one.
