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
  The record names the open ledgers that the server was in, so it says nothing of later ones, and it lapses if the server goes on with its disk. It is refused for a server that answers with its disk.
  A takeover still asks a declared server, keeps whatever it answers with, and waits for every other member.
- The takeover's message (in `status`, `/readyz` and the log), the error of a `status` that finds no leader, and `AnabranchRecoveryWaits` name the command.
- What an empty, old or damaged disk lacks no longer counts, even if every member lacks it. A restart used to turn "damaged" into "old", and so
  gave data up. That also settles an older limit, by which a journal that ended before its mark held a takeover up until that server was restarted again:
  one such disk holds up nothing once all members answer, and two take the same command.
- The simulator's `lost_machine` fault now also strikes at the default, where a simulated operator takes the step. The new fault `bad_disk_and_long_pause` draws this bug's sequence.
  The model in `specs/` has the new rules.

## Tests

- `cargo test -p anabranch-sim --test sim log_hazards::belief::` has the four that showed it, and `lost_disks::` tests the step and its limits.
- `cargo test -p anabranch-cli --test cli operators::lost_machine::` takes the step on real processes, with and without security.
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

An independent review found one hole, and closed it.

- **A mistaken declaration never ended.** One made from behind a firewall was accepted for a server that was running. Its owner never missed it, so the ledgers stayed open, and ten minutes later
  one bad disk and one pause lost an acknowledged entry again. A takeover also kept a declaration after the server had come back and answered. Now a declaration lapses once the server has made a later mark
  with the lineage that the ledger is bound to, a takeover follows that, and the command refuses a server that makes a mark while it is being asked. The last three tests of `lost_disks::` failed before this.
  What remains is that a declaration holds until that mark, which takes about a second if the server reaches the registry. Declaring a live *majority* lost, while it is cut off with the old owner, can still lose what that owner acknowledges.
  That is more than the minority whose failure is promised to be survived, and it cannot be prevented: the rest of the cluster sees exactly what it would if those servers were gone, and the owner must go on without the registry.
  A mistake about a minority is safe, since the takeover fences every other member: `declaring_a_minority_lost_that_is_only_cut_off_with_the_old_owner_loses_nothing`.
- The unit test `a_holder_that_was_given_up_before_the_others_answered_is_still_waited_for` failed, because the rule by which all members agree had been removed whole.
  It is back for members of unbroken lineage, and the test is unchanged. The takeover waited in either case.
- A throwaway test ran 1,000 seeds of four rounds each, with three or five copies and up to two spares. A minority of disks was wiped, put back or flipped, after stuck disks and cuts,
  and any servers were restarted, paused or off for up to 50 s. No entry was lost, and no takeover hung. Two seeds first failed on a single read after restarts, which succeeded when repeated.

The review also checked the changed tests. The two that ask for 30 s run with the setting that they always had, the preloading test only adds the operator's step, and the unit test is stricter.
The `ledger` scenario starts random takeovers for as long as it did, since a storm used to end at its own time. `LOSS_IS_EXPLAINED` is stricter about empty disks and weaker about declarations.
That is the operator's new power, and no slack: without the new excuse seven of the model's tests fail, and the property that a minority of failures loses nothing is unchanged.

A later review tried the claim about a minority on 80 seeds, with three or five copies. One or two live servers were declared lost while the old owner went on writing to them, and the others were cut from it, slowed or restarted.
In 76 the takeover ended with every acknowledged entry. In three it waited for proof, and in one the declaration was refused.
