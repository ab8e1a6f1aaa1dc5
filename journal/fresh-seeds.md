# Fresh seeds

The final servers and clients, those of e1037eb3, ran under 10,000 new seeds of faults that last, and 103,025 of the simulator's storms. Seven failed.
None lost, repeated or reordered an event. Six are stalls by open bugs, and one is a fault of the check.

## The runs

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
SEEDS=62000000..62007500 cargo test --profile sim --workspace --test control work_goes_on_whenever    # working set
SEEDS=62000000..62002200 cargo test --profile sim --workspace --test control work_goes_on_among       # racks
FIRST_SEED=62000000 SEEDS=300 cargo test --profile sim --workspace --test edges after_a_storm         # clients
cargo run --profile sim -p anabranch-sim -- ledger --seed 62000000 --seeds 98000 --max-failures 50    # or another scenario
```

A panic ends those tests, so each of their seeds had a process of its own. The simulator's had one for every 200 seeds of `ledger`, or 5 of the others.

## What they do not show

- **95% of the storms are of `ledger`,** which has logs but no containers, controller or clients. There was CPU for only 5,025 seeds of the whole store. `make soak` runs 100,000 of each.
- Only the racks have security and long outages of storage among their lasting faults, and security at every other seed. That is 1,100 secure clusters.
- Batches so small skip the check that every rare path was reached.

## Every failure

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
