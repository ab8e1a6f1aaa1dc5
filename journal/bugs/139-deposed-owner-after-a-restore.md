# Bug 139: a deposed owner, or a new log server, hides that the registry has gone back

These are more forms of [bug 73](73-no-witness.md). Each lost acknowledged entries without a sign, after a restore of the registry from a backup.

## How it showed

An independent review of that bug's last fix made five cases in the simulator.

1. An owner and three idle servers were cut off from the rest, where another owner took over. That side was lost, and the registry restored. The first owner then rolled, and acknowledged a second entry under the same number.
2. A takeover had made its claim by the time of the backup, lost the registry, and was overtaken. After the restore it opened its ledger, with the same result.
3. An owner was paused, and replaced. It woke after the restore, and told the members that their ledger was still open. It quoted the new incarnation, which it had just learnt from a survey for another log. They then passed for witnesses.
4. The disks of all three servers hung, and three new servers joined by marks that were only in their memory. The first three were restarted on the backup, and accepted it.
5. A log went from five copies to three after the backup, and on with two servers. The takeover went on without those, since two are no quorum of five.

## Cause

In 1 to 3, an owner took a successful write to the registry, or its last survey, as proof that it was still the owner. But a restore undoes the claim that deposed it. Only takeovers asked for a witness, and only before they fenced.

## Fix

An owner keeps the incarnations that had begun when it was last known to be the owner: those from before a survey that a quorum of the members answered unfenced, or from before the write that opened its ledger.
It quotes only those to the members. Before and after each write that opens a ledger, it checks that one of them still lasts (`confirm_ownership` in `ledger/witnesses.rs`).
If none does, it waits as a takeover without a witness does, and stops if any server has heard of a later owner.

A server gives a new one only a mark that is on its disk. The wait for silent servers goes by the ledger's number of copies or the process's own, whichever is smaller.

## Tests

`cargo test -p anabranch-sim --test log_hazards hidden_restores` has the five cases, each of which failed before, and two tests of when a roll waits on a sound registry.
No one else has attacked this repair, and it has not run on real processes.

## Cost

No format changed. Each takeover takes one more round trip to the registry. Each host and controller makes one more read a second of each of the registry's members.

A roll now waits if the registry has restarted since a quorum of the ledger's members last answered, and a quorum of log servers is away. One of those must return, or all be declared lost.
With etcd that takes the loss of all the owner's and the members' connections. After a restart of the registry, members become witnesses again a second later than they did.
A server whose disk hangs counts as away when a new one wants to join.

## Limits

If a log had fewer copies only in the lost time, and the process that takes over has the larger number again, case 5 remains. That was not run.
