# Bug 401: `anabranch up` finalised an upgrade without being asked

## How it showed

An independent test tried the next release on a folder once. The earlier release then refused the folder, though an upgrade can be rolled back until an operator finalises it.

## Cause

`up` took its lock on the folder, which shows only that the old release has stopped, for a decision to leave that release.

## Fix

`up` finalises only with `--finalise`, and says so at each start until then.

## Tests

It had one with the fixture of 0.2.0. [Release 0.4.0](../upgrade-with-a-stop.md) cannot run at an earlier level, so its `up` upgrades an old folder at once and says so, as for 0.1.0. The flag is for later upgrades, and has no test until there is one.

## Cost

An upgrade of `up` takes one more flag.
