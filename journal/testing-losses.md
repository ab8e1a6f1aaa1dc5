# An independent test of the rules against losses

The tester is a model that wrote none of the rules, and its verdicts are model-labelled. It ran release builds of 441d3de7 as separate processes, on twelve cores of a machine whose load average was 80 to 250. So the times here mean little.
The scripts are in [`testing-losses.patch`](unfinished/README.md).

It found one loss, [bug 2240](bugs/2240-move-from-own-host.md), which is fixed, and one wait, [bug 2241](bugs/2241-repaired-damage-counts-at-the-next-start.md), which is open.

## What had to be shown

| requirement | verdict |
| --- | --- |
| 1. The reproductions hold, with their controls. No expected failure is about a loss or a wrong answer. | **Met for the named ones.** The ten tests that are expected to fail are about waits, refusals and room. But the [known issues](../docs/reference/known-issues.md) still have wrong answers with no test, in Kafka's groups and in dead letters. |
| 2. Each rule has a test, and someone else's attempt to break it. The simulator's registry can diverge. The unruly program passes 300 runs under load. | **Met, with one failure that is not fully explained.** The attempts are [below](#attempts-to-break-the-rules), and one storm has a registry that diverges. [The unruly program](#the-unruly-program) passed 300 of 300 runs, after one of 118 had failed. |
| 3. What the three releases stored opens whole, and their backups restore. Clients of 0.3.0 work. | **Met,** now with the defaults too. The clients are today's, posing as 0.3.0's. The real ones were [tried earlier](upgrade-with-a-stop.md), and not again. |
| 4. The README's known issues are true, in five lines. The promises mark each row that an open bug breaks. | **Nearly met.** There are five lines, and the marks include bug 2241. Of three stalls that [still show](#the-reproductions), two have been added to the full list. It lacks the one beside many streams. |
| 5. `copies/1` and `suspected/38` have a verdict, by a port that someone else has checked. | **Met.** [Both hold.](#two-ports) |

## Upgrades with two containers

No test had opened any release's data with the default, since `anabranch up` also gives each host one container. Four tests failed with two, and all four [by their own assumptions](changed-tests/upgrades-with-two-containers.md).
The data of 0.1.0, 0.2.0 and 0.3.0 is now checked before and after its segments move to the new containers, and through kills of every node.

## The reproductions

Of 185 scripts, 177 ran. **Every one that held on release 0.3.0 holds,** and so do `copies/5`, `stages/11`, `scaling/1`, `promises/2` and `outside/25`, with their controls.

| scripts | outcome |
| --- | --- |
| 167 | They hold. Four needed a second run, since the first lacked a file or the Python package. |
| `stress/6` | It showed on the crowded cores, with a stall of 41 s, and held on quiet ones. |
| `suspected/22`, `23`, `24` and `35`, and `stages/8` | They show, as on 0.3.0, where they were judged not to be bugs. The error in `stages/8` still gives the wrong cure. |
| `outside/21` | It shows, as on 0.3.0. If a name's first address is silent, no client connects by that name. |
| `outside/24` | It shows, as on 0.3.0. A worker on a slow link was sent 11 MB, and committed 255 KB. |
| `scaling/4` | It shows, as on 0.3.0. Beside 9,900 quiet streams a writer got 1.4 of its 20 MB/s, on the crowded cores. |
| `scaling/2` | No verdict. The benchmark's program was missing, and it was not run again. |
| `scaling/3`, and seven that need other releases' builds | Not run. |

These needed ports:

| scripts | port |
| --- | --- |
| `operations/1`, `3` and `12` | An offline backup and its restore replace `salvage`. They now demand every acknowledged event, where they demanded those before a snapshot. `3` lengthens the retention before the stop, so that nothing expires during the restore. |
| `interfaces/8`, `stages/1` | Their stages set `explicit_finish`. Both were sound, and both were stopped loudly without it. |
| `suspected/17`, `22` | Their restores have `--keep-tokens` or `--names-never-reused`. |
| `copies/*` | A power cut also removes the keeper's note in `/dev/shm`. Since [bug 1903](bugs/1903-two-killed-servers-wait-for-the-third.md), these scripts' power cuts had been mere restarts. `copies/5` and `copies/1 --old` hold either way. |

### Two ports

Both were compared with their originals line by line. Neither was run on 0.2.0, which had the bugs.

| port | is it as strict? | verdict |
| --- | --- | --- |
| `copies/1` | Yes. Its first scene lets the second write be refused, and so risks nothing. Its second demands that write, and so has 40 events on only the two machines that then lose power. | **It holds,** with an empty disk and an old one. No read lacks an event. But etcd has then gone back, so the cluster serves nothing more, even once all machines are on. |
| `suspected/38` | Stricter. It also requires that the copy never has the event, that the host blames its registry, and that it serves again on its own. | **It holds.** The host exits, and says that the registry may be a copy's. |

## The unruly program

Its earlier 300 runs came before the rule for bug 1801, so it was run again, at seeds 2240 to 2299.

One run of the first 118 failed. The tester ended that series to see the report, and so lost it. The clusters' folders showed that the run had ended early, with 59 of its 100 transfers paid, equal debits and credits, and nothing doubled.
At about that time a run on each of the seven clusters took 75 to 116 s, where 6 to 20 is usual. So a call probably met its deadline in a stall of the whole machine.
The same seeds then passed all 300 runs, twelve at once.

## The audit

| scenario, at seed 2240 and a third of the load | without security | with it |
| --- | --- | --- |
| `total-power-cuts` | passed: 9 faults, 507,856 events | passed: 9 faults, 580,092 events |
| `lost-zones` | passed: 16 faults, 947,233 events | **failed before its first fault.** One joining worker made no progress for 120 s, and the stages ended "right but unfinished". No event was wrong. The load average was about 170, which is the likely cause. One identical run, with less beside it, passed: 16 faults, 505,754 events |

## Attempts to break the rules

| rule | what was tried | verdict |
| --- | --- | --- |
| Keepers | Seven storms on three to six log servers, with 210,000 acknowledged events and 4,200 commits. Beside the older faults they had kills of most servers at once, reboots, 11 moves with `--moved-from`, a disk of which only the keeper's files or only the journal went back, and a stale note in `/dev/shm` that matched an old disk. | Nothing was lost, repeated or split, and all resumed unaided. |
| Keepers | In two of those, ten power cuts after which etcd and one log server were on snapshots. | Each time nothing was served, until the right disks were back. |
| `--moved-from` | Clones of running servers, with flags that had stayed. | They waited if the flag named an earlier host. **If it named their original's, 40 events were lost** (bug 2240). |
| [A copy of a batch](bugs/1801-copy-that-is-seldom-written-from.md) | 23 careless stages, on three inputs each: queues, heaps, closures, threads, look-ahead, pattern matching and second loops. | Twenty were always stopped. Two swallow their error inside a loop over the batch, which is the stage's own choice. **A loop over `pool.map(f, batch)` committed past an event in one run of three,** since the pool had read the events before the batch's loop ended. That is not promised, and the guide now names it. |
| [Locks after a restore](locked-after-a-restore.md) | Names that were forgotten and used again, and a token that was revoked, after the backup. Then scales, a drain, kills of everything, a repeat of the restore, and a second restore with both flags. Python, HTTP and the command. | Every name stayed locked and the token suspended. Each event of both uses was stored once. |
| [Scrubbing](looking-for-damage.md) | Seven kinds of damage to each of three running log servers in turn, with the files' times put back, `node wait` after each, and a power cut after each three. | Every event was repaired. **Two of the power cuts ended in a wait** (bug 2241). With a restart of each server before the cut, none did. |
| Scrubbing | A flipped first, middle and last byte in three objects. | The hosts' logs named all three, and a read failed with the object's name. |
| [Rights](host-rooms.md) | 1,368 ordinary calls by six tokens that were too small, at each host, before and after a kill of everything. Python, HTTP and the command. Then revocations under an open writer, transaction and follower. | All were denied, nothing changed, and no event or state was shown. A denied commit by id is called unknown, as the promises say. |
| Compressed objects, at add0efde | Two runs of mixed payloads from 0 to 3 MB, with aborts, scales, kills, hosts with and without compression, a restore, and five kinds of damage. | Every read was right, or failed with the object's name. |

Not tried: rights through Kafka's listener or datagrams, locks after a promotion, a scrub of S3, and whether the new mutants are caught.
