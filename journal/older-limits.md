# The limits that were known at 52adcb5

An independent review went through every open failure, limit and caveat in the documents at 52adcb5. This is what became of each one that could lose data, give a wrong answer, crash, hang or let someone in.

## Those that were bugs

| limit | bug |
| --- | --- |
| A client of a cluster without security names no cluster | [6](bugs/06-another-cluster.md) |
| `redelivery` seed 18501379 makes no progress, and a takeover that waits is moved again and again | [30](bugs/30-moves-restart-a-wait.md) |
| Writes wait too long when random links break | [67](bugs/67-slow-failovers.md), [31](bugs/31-stranded-by-a-verdict.md) |
| A host stayed sick, so `node wait` hung | [62](bugs/62-verdict-never-lifted.md) is the likely cause. The run never repeated it |
| A worker's transactions time out while it works off a backlog | [39](bugs/39-throttled-worker-times-out.md) |
| The reserve can be used up, and small logs make too little progress | [23](bugs/23-reserve.md) |
| A damaged source gives a permanent marker of loss, and the runbook was wrong about a missing one | [3](bugs/03-one-bad-read.md) |
| Appends do not go on without the registry once a host pauses | [31](bugs/31-stranded-by-a-verdict.md) |
| A host whose uploads fail while its reads succeed is not relieved | [71](bugs/71-read-only-storage.md) |
| Two controllers that are cut off from each other change places | [28](bugs/28-duelling-takeovers.md) |
| Standbys ask only the first seven hosts whether the leader answers | [126](bugs/126-seven-witnesses.md) |
| Hosts that are short of CPU are taken for dead in turn | [63](bugs/63-cluster-short-of-cpu.md) |
| Old segments are never forgotten | [65](bugs/65-old-segments.md) |
| An event that no longer fits a lowered budget stalls its segment | [43](bugs/43-large-event-never-pulled.md) |
| Two processes under one name both count an event as stored | [15](bugs/15-named-writers-counts.md) |
| A waiting drain and the setting of quotas can take effect twice | [21](bugs/21-later-change-undone.md) |
| A host that is cut off from the registry honours revoked tokens | [58](bugs/58-revocation-needs-the-registry.md) |
| Group names can be squatted, and one client can fill a relay | [49](bugs/49-squatted-group.md), [59](bugs/59-one-client-fills-a-relay.md) |
| A detour's voucher covers only its last append's keys | [83](bugs/83-voucher-for-other-keys.md) |
| A restored registry may go unnoticed | [7](bugs/07-takeover-on-a-stale-registry.md), [8](bugs/08-roll-on-a-stale-registry.md), [68](bugs/68-accepted-stale-registry.md), [73](bugs/73-no-witness.md) |
| A server that is away for 30 s counts against the minority, and a journal that ends before its mark blocks a takeover | [1](bugs/01-believed-after-a-wait.md) |
| A first registration that arrives late brings a removed node back | [75](bugs/75-late-first-registration.md) |
| The embedded registry does not sync every folder that it creates | [81](bugs/81-registry-folders-not-synced.md) |
| A takeover's copies go to servers that are full | [89](bugs/89-takeover-copies-to-the-same-servers.md) |

## Those that break no promise

| limit | why it does no such harm |
| --- | --- |
| An anonymous writer stops with "unknown" once its mark has expired | That answer is true, and nothing is stored twice |
| An HTTP request without an id can take effect late | The store cannot tell a caller's retry from a new request unless the caller says so. [The API has ids for it](../docs/guides/http.md#requests-that-arrive-late) |
| `rotate-key` was in no test of late calls | `rotated_key_voids_undecided_receipts_once_and_outlives_the_leader` sends the same request again to the next leader |
| Nothing scrubs a log server's disk, and damage to the last batch looks like a torn write | Every entry is checked when it is read, and another copy is used. A server that has restarted cannot prove that an entry is absent until all members have answered ([bug 1](bugs/01-believed-after-a-wait.md)). Loss takes damage to a majority of one entry's copies before it is tiered |
| Merges that must read a tiered piece wait while long-term storage is down | The promises allow commits to be delayed while storage lags, and they resume unaided |
| A member of etcd once ended with a panic | The cause is unknown, and [it has not happened again](audit-runs.md). To the store it is a crash of one member |
| A container that meets a bug halts | It acknowledges nothing more, and the others go on. Any halt that is seen counts as a bug |
| The guard for a shadow that a late append makes again had lost its test | It has one again: `a_pull_does_not_read_a_shadow_that_a_late_append_has_made_again_after_its_merge` |

## Those that remain, and are not promised

`--memory` is not a hard limit, so a host with no room above it can be killed by the kernel. That is a crash like any other, and loses nothing.
[suspected-security.md](suspected-security.md) has the limits on forged datagrams and on copies of a running process, and [suspected-host.md](suspected-host.md) those on barriers and sweeps.
Nothing on disk is encrypted, and there is no quota on events. Real S3, torn blocks on real disks, and the present code on 80 hosts have not been tested.
