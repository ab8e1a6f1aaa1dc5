# Fresh seeds

## Release 0.2.0

The simulator's storms ran under 42,320 new seeds, and ten failed. One of those lost data from a backup, and that was fixed before the code was frozen.
The frozen code had 28,960 of the seeds, and eight of the failures. None of those eight showed a lost event or a wrong answer, but the two stalls ended before their events were judged.

### The runs

Each storm took consecutive seeds from 71000000, which went on from one commit to the next.

| storm | CPU for a seed | 9bc8c6d6 | df800277 | f03598af | **f66b026a, frozen** | **b2aeaa7f** |
| --- | --- | --- | --- | --- | --- | --- |
| `copies` | 0.15 s | 2,120 | 1,120 | 220 | 10,040 | |
| `restore` | 0.73 s | 1,060 | 560, 1 failed | 840, 1 failed | 10,020, 7 failed | 960 |
| `pipeline` | 0.54 s | 1,060 | 840 | 640 | 4,540 | 160 |
| `stateful` | 0.77 s | 1,060 | 560 | 220 | 2,260, 1 failed | 100 |
| `redelivery` | 1.25 s | 540 | 120 | | 280 | |
| `ledger` | 0.04 s | | 2,400 | | 600 | |

The first column's simulator already had the stricter supervisors of 0dea8c54, and the fourth's had the retry that became 9a3008e6. b2aeaa7f has three late fixes: two of backups, and one of placement in large clusters.

```sh
cargo run --profile sim -p anabranch-sim -- restore --seed 71002520 --seeds 20 --max-failures 20    # one batch
```

### Every failure

| commit | storm and seeds | what happened | cause |
| --- | --- | --- | --- |
| df800277 | `restore`: 71001119 | **A confirmed backup lacked four objects.** Two programs backed up to one location, beside a prune. | [Bug 311](bugs/311-prune-beside-two-runs.md), fixed |
| f03598af | `restore`: 71002025 | The storm asked for a token before its only host was listening. | The simulator, fixed |
| f66b026a | `restore`: 71002527, 71004351, 71005293, 71010197 | A replaced owner said that an object was missing. That is the storm's last check, so every balance was right. | [Bug 312](bugs/312-false-alarm-of-a-replaced-owner.md), open |
| f66b026a | `stateful`: 71003860 | Objects were held, though one controller had kept running. | [Bug 313](bugs/313-break-despite-a-running-standby.md), open |
| f66b026a | `restore`: 71011458 | Objects stayed held after a claim was granted. | [Bug 314](bugs/314-claim-granted-in-an-ended-session.md), since fixed |
| f66b026a | `restore`: 71011423 | No backup was completed in the 150 s after the storm. | [Bug 315](bugs/315-no-backup-on-a-tiny-log.md), open |
| f66b026a | `restore`: 71011711 | The restored site's controllers waited for proof of where their log ends. | Probably the simulator, and not fixed: see below |

**Seed 71011711.** The simulated operator of the first site outlives it, and goes on declaring a log server of that name lost at the second. The second site's storm had damaged one disk of three, so that may be a failure more than is promised.
This was read from the log, and not shown by mending it.

Three older failures, which left objects undeleted, were looked into with a build from that time:

- Seed 242 of `pipeline` was [bug 310](bugs/310-claim-without-a-value.md), which is fixed.
- Seeds 49 and 84 of `restore` left a backup's objects in a promoted location. That build lacked f5abb15d, which mends just that, and no fresh seed has failed in this way.

### What they do not show

- Batches of 20 skip the check that every rare path was reached. `copies` did reach all of its own.
- No fresh seeds of the faults that last were run.

### The cost of a seed

The profile is flat: the allocator, which is already mimalloc, takes about 7%, and no function takes 4%. A build with profile-guided optimisation took 5.7 to 7.3 s for 40 seeds of `copies`, against 8.6 to 10.3 s, with the same trace.
It was also not incremental, and the two changes were not timed apart. The table's costs are that build's. It needs two more builds of seven minutes on six cores, so it pays only for long runs. Having the allocator keep its pages gained nothing that could be measured.

## Release 0.1.0

The final servers and clients, those of e1037eb3, ran under 10,000 new seeds of faults that last, and 103,025 of the simulator's storms. Seven failed.
None lost, repeated or reordered an event. Six are stalls by open bugs, and one is a fault of the check.

### The runs

| kind | faults last | CPU for a seed | 9471e84d, from 51000000 | 26c8a529, from 61000000 | **e1037eb3, from 62000000** |
| --- | --- | --- | --- | --- | --- |
| working set | yes | 0.28 s | 2,945, 2 failed | 1,145 | 7,500, 2 failed |
| racks | yes | 0.7 s | 1,473, 11 failed | 529, 2 failed | 2,200, 2 failed |
| clients | at seven seeds in eight | 2.1 s | 367 | 89 | 300 |
| `ledger` | no | 0.055 s | 2,000 | 16,000 | 98,000, 3 failed |
| `pipeline` | no | 0.6 s | 1,225 | 795 | 3,940 |
| `redelivery` | no | 1.5 s | 490 | 230 | 1,085 |

Each run took consecutive seeds. The first was before the fixes of bugs 145 and 146. The second had a fix of bug 74 that was then undone, and its last few seeds ran at 8d56250a.
A seed of the clients' storm runs two clusters, of three hosts and of five.

```
SEEDS=62000000..62007500 cargo test --profile sim --workspace --test sim work_goes_on_whenever    # working set
SEEDS=62000000..62002200 cargo test --profile sim --workspace --test sim work_goes_on_among       # racks
FIRST_SEED=62000000 SEEDS=300 cargo test --profile sim --workspace --test client after_a_storm         # clients
cargo run --profile sim -p anabranch-sim -- ledger --seed 62000000 --seeds 98000 --max-failures 50    # or another scenario
```

A panic ends those tests, so each of their seeds had a process of its own. The simulator's had one for every 200 seeds of `ledger`, or 5 of the others.

### What they do not show

- **95% of the storms are of `ledger`,** which has logs but no containers, controller or clients. There was CPU for only 5,025 seeds of the whole store. `make soak` runs 100,000 of each.
- Only the racks have security and long outages of storage among their lasting faults, and security at every other seed. That is 1,100 secure clusters.
- Batches so small skip the check that every rare path was reached.

### Every failure

| commit | kind and seeds | what happened | cause |
| --- | --- | --- | --- |
| e1037eb3 | working set: 62005668, 62006784 | The registry was half a second late. The controller's log rolled to two servers, and one was lost. The next leader waited for it. | [Bug 148](bugs/148-two-members-without-a-witness.md), open |
| e1037eb3 | racks: 62001470, 62001929 | Old events could not be read. Each host that the leader reached lacked storage or the registry. | [Bug 67](bugs/67-slow-failovers.md#what-is-left), open |
| e1037eb3 | `ledger`: 62049199, 62059785 | Two log servers were lost as the cluster first started, and those that had yet to join waited for them. The second had five copies. | [Bug 149](bugs/149-new-server-waits-for-two-lost-ones.md), open |
| e1037eb3 | `ledger`: 62095663 | Not all copies were restored within 60 s. | The check: see below |
| 26c8a529 | racks: 61000080, 61000336 | Each host that the leader reached lacked storage or a quorum of log servers. | Bug 67 |
| 9471e84d | racks: 51000780, 51000938, 51001220 | The same, or it could not write to the registry. | Bug 67 |
| 9471e84d | racks: 51000375, 51000464, 51000632, 51000638, 51000797, 51000898, 51000971, 51001148 | Containers stayed on hosts without storage. | [Bug 146](bugs/146-only-a-sick-host-has-storage.md), fixed. All eight passed with the fix |
| 9471e84d | working set: 51000169 | A takeover went back and forth between two hosts that could not finish it. | [Bug 145](bugs/145-stuck-between-two-hosts.md), fixed. It passed with the fix |
| 9471e84d | working set: 51001607 | As the first row. | Bug 148 |

The stalls by open bugs were diagnosed from each run's log, and not by mending the fault. Seeds 51000971 and 51001148 were put down to bug 146 chiefly because its fix mends them.

**Seed 62095663.** One log server of five had dozens of flipped bits, and another was lost. Damage is found only when an entry is read, and here only the check reads. It stops at the first ledger that is short, and begins again.
For each ledger it waits a second for the lost server, so its passes came to take 16 s. The store repaired each entry within half a second of its being found.
With a trial change that skips the lost server once the storm is over, the same seed had all its copies after 7 s, and passed. That change was not kept, since there was no time to have it checked. So `make soak` can meet such a seed.
