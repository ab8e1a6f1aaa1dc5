# Bug 139: a deposed owner, or a new log server, hides that the registry has gone back

These are more forms of [bug 73](73-no-witness.md). Each lost acknowledged entries without a sign, after a restore of the registry from a backup.
The five cases below are fixed, and so are [three more](#changes-of-the-number-of-copies), which follow a change of `--copies`.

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

A server gives a new one only a mark that is on its disk. The wait for silent servers goes by [the least quorum](#their-fix).

## Tests

`cargo test -p anabranch-sim --test sim hidden_restores` has the five cases, each of which failed before, and two tests of when a roll waits on a sound registry.
The repair has not run on real processes.

## Cost

No format changed. Each takeover takes one more round trip to the registry. Each host and controller makes one more read a second of each of the registry's members.

A roll now waits if the registry has restarted since a quorum of the ledger's members last answered, and a quorum of log servers is away. One of those must return, or all be declared lost.
With etcd that takes the loss of all the owner's and the members' connections. After a restart of the registry, members become witnesses again a second later than they did.
A server whose disk hangs counts as away when a new one wants to join.

## Changes of the number of copies

The rules took a quorum's size from the copies that they could see. But the backup, the lost time and the present may each have had another number.
Each of these lost an acknowledged entry without a sign, and has a test in `hidden_restores.rs` that failed before.

6. The log had five copies, three in the lost time, and five again for the takeover. That goes on without the two servers that have the entry, as in case 5
   (`a_takeover_allows_for_a_lost_ledger_with_fewer_copies_than_the_open_one_and_its_own`).
7. The log had three copies, and five in the lost time. Two of its three servers were cut off, and two new ones joined by the mark of the third, since two are no quorum of five.
   But they are a quorum of the backup's ledger, and the takeover goes on with them (`a_takeover_allows_for_servers_that_joined_while_the_log_had_more_copies`).
8. The backup has no ledger, and names the two servers on which the log then began. It is run with three new servers and five copies, and the log begins again
   (`a_log_does_not_begin_again_with_five_copies_if_it_began_with_three`).

### Their fix

The rules now count by the least quorum that any log can have, which is two, whatever the copies are.

- `await_enough_servers` waits while two servers are silent.
- `Testimony::for_first_start` takes only servers that started while fewer than two had.
- A new server joins once two others have made a mark, or fewer than two have not (`join.rs`).

With three copies throughout, nothing changes.

It changes no format. It costs availability with five copies: a takeover or a roll without a witness waits while two log servers are away, where it took three. So does a new server that only one other answers.

## Attempt to break it

An independent review ran case 6, which had been listed as a limit, and found 7 and 8.

It found no fault in the check of ownership. It ran 400 seeds in which an owner outlives both a takeover and the restore, with three or five copies and four to nine servers.
The owner was cut off with a random set of servers. At random, its registry was slow, it was paused, a member had just died, and servers were started or restarted after the restore.
In 330 the rival acknowledged an entry. In none of those did the old owner acknowledge another, or a successor go on without it. That test is not kept, and was not run without the fix.
The review did not run etcd's incarnations, servers that are declared lost, or more cases of marks that are on no disk.

A later review attacked the fix of 6 to 8. It ran 5,000 seeds with two to seven servers, in which each of up to four owners and the successor had three or five copies, servers were cut off or down from the backup on, and up to six joined.
In none did a takeover go on without an entry: 4,959 waited, 22 made the cluster read-only, and 19 had every entry. That is weak evidence, since 1,500 of those seeds also pass without the fix.
A harsher form, with all but one or two servers away, lost entries on 3 of 1,000 seeds with the old rule for new servers, and on none with the fix. Neither test is kept. They declared no server lost and removed none.

It found one rule that still went by the present copies. A salvage with five copies did not wait for two silent servers, though the log had gone on with those and been truncated there. It went back for good, with 2 of 21 records.
`ledger/rediscover.rs` now counts by the least quorum too, and `a_log_that_had_three_copies_is_salvaged_whole_with_five` fails without that. With five copies, a salvage so waits for two silent servers, where it took three. An independent review read that repair, and did not attack it by running. It only adds waits. One silent server is enough for one, if two servers are not unrestarted members of the ledger, as with three copies.
