# Bug 451: a new leader aborted a commit by the default quotas

## How it showed

In a review of the design, a client held 73 MB of its quota of 200 MB, and had a commit waiting. The next leader aborted it as over its quota, which is 64 MiB by default.

## Cause

Each leader began to follow the quotas when its term began, and decided the waiting commits before the first answer. A host also served before it had read them.

## Fix

Hosts and controllers read the quotas before they serve, as they do the tokens, and a standby keeps following them.

## Tests

`sim/tests/control/raised_quotas.rs`: `a_raised_quota_holds_from_the_first_moment_of_each_leader_and_host`.

## Cost

A secure node's start takes one more round trip to the registry, and each standby has one more watch.
