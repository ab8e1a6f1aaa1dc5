# Bug 1180: output made from state committed after its key had gone to another worker

## How it showed

An independent check of the promises found it, with no fault. A Rust stage wrote its balances at each heartbeat, and a second worker joined. The output had 196 in one commit, and 190 in the next.

## Cause

The fix of bug 487 lets keys be released beside work that has no input. It looked at what that work had changed, but not at what it had read.

## Fix

Work keeps its keys if it has read any that are wanted. A read counts for all output until the next step, even across a commit.
During the commit before a release, a wanted key cannot be read, just as it cannot be changed. Otherwise each heartbeat would need one more commit, for ever.

## Tests

`a_heartbeat_made_from_state_commits_before_its_key_is_handed_over`, `state_that_is_read_before_a_commit_and_written_after_it_keeps_its_key`.

## Cost

A hand-over can take one more commit. A stage that reads a wanted key at every tick, and writes after each commit, kept its keys, as in release 0.2.0, until [bug 1362](1362-use-after-each-commit-keeps-keys.md) was fixed.
