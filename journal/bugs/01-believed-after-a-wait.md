# Bug 1: one bad disk and one paused log server lost acknowledged events

## How it showed

An entry was acknowledged by servers A and B. Its owner died. A lost the entry in a way that its journal mark does not show (a disk
put back by a moment, or one flipped bit in its last batch), and B was paused for 40 s. After 30 s the takeover believed A and C, and
ended the ledger before the entry.

## Cause

`--believe-after` was 30 s by default. A mark is only a lower bound on what a server has acknowledged, so an unbroken lineage
proves nothing about the tail. A timer thus turned a pause into a second failure.

## Fix

- The default is `never`. A takeover that cannot prove where the log ends waits. A duration is still accepted, and its help says that it can lose events.
- `anabranch node declare-lost NAME --registry LOCATION` is the operator's one step. It writes a `LostDisk` record, so it needs no controller.
  The record names the open ledgers that the server was in, so it says nothing of later ones. It is refused for a server that answers with its disk.
  A takeover still asks a declared server, keeps whatever it answers with, and waits for every other member.
- The takeover's message (in `status`, `/readyz` and the log), the error of a `status` that finds no leader, and `AnabranchRecoveryWaits` name the command.
- What an empty, old or damaged disk lacks no longer counts, even if every member lacks it. A restart used to turn "damaged" into "old", and so
  gave data up. That also settles an older limit, by which a journal that ended before its mark held a takeover up until that server was restarted again:
  one such disk holds up nothing once all members answer, and two take the same command.
- The simulator's `lost_machine` fault now also strikes at the default, where a simulated operator takes the step. The new fault `bad_disk_and_long_pause` draws this bug's sequence.
  The model in `specs/` has the new rules.

## Tests

- `cargo test -p anabranch-sim --test log_hazards belief::` has the four that showed it, and `lost_disks::` tests the step and its limits.
- `cargo test -p anabranch-cli --test operators lost_machine::` takes the step on real processes, with and without security.
- The unit tests of `ledger/src/absence.rs`.

Changed with the fix: two tests of moves and elections that relied on the default of 30 s now ask for it. A test of preloading that wipes all three servers
declares them lost. A unit test that had doubtful disks end a ledger together now requires that they do not. In the model, `LOSS_IS_EXPLAINED` no longer excuses
a quorum of empty disks, and does excuse a quorum of failures of which one was declared.

## Cost

Availability: if a member of a log's open ledger stays away, and another has restarted since that ledger was opened, a takeover waits for an operator, where it waited 30 s.
In practice that is a power cut from which one machine does not return. A log that has lost a majority of its disks also waits for one.
Format: the registry has a new kind of record. No cost in speed.

## What failed on the way

Counting a declared server as a witness that lacks everything was rejected on paper: with one other witness it would overrule a third member that is only slow.

The new fault at first found nothing with the old default put back, because the `ledger` scenario kept starting takeovers during the pause, and none waited 30 s.
Takeovers are now left to finish once the storm's own time is over. With the old default, 4 of its first 2,000 seeds then lost entries.

## Attempt to break it

Not yet made.
