# Upgrading the real 0.3.0, and the older reproductions

The tester is a model that did not write the upgrade, and its verdicts are model-labelled. It ran release builds of 542beb5d, 1e2d5d67 and a55e8217 on twelve cores of a machine whose load average was 100 to 490, so most times here mean little.
The scripts are in [`real-upgrade.patch`](unfinished/README.md).

Nothing was lost, repeated or reordered. It found [bug 2400](bugs/2400-upgrade-leaves-objects-held.md) and [bug 2401](bugs/2401-early-host-refuses-http-for-good.md), and that `make test-upgrade` no longer built. All three are fixed.

## The upgrade

Four machines in three zones each had their own network, host name and `/dev/shm`, and three ran etcd. The nodes ran the command line of 0.3.0's unit, with its settings file, and a shared folder for storage. A script stood in for systemd. The runbook's commands were read from its page.

The clients were 0.3.0's, and ran throughout: named, anonymous and HTTP writers, readers that saved their positions, a Python stage with state and timers, a Rust stage with a shared transaction, a sink, a compacted stream, transfers, four long transactions, a scale about every second, and the command's `write` and `read --follow`.
After the upgrade, new workers joined the old ones' groups, and a zone was killed, except where a machine was dead already. The clients' records were then checked against the cluster, a restore of 0.3.0's backup, a later backup at the same location, and the standby's location, both copied and promoted.

| scene | 1e2d5d67 | a55e8217 |
| --- | --- | --- |
| The runbook | Passed with security. Without it, no verdict, since the script stopped its reader too early | Passed with security |
| New nodes start before the command, the operator goes back, and then upgrades. An old node starts afterwards | **Both HTTP clients stopped** (bug 2401) | Passed without security |
| All nodes are killed, the command is killed six times, and so is the first start | Passed with security | Passed without |
| Power cuts before the command, after it, and in three starts | Passed with security | |
| A zone is cut off, so the command overlooks its old nodes, which then return | Passed without security | |
| A machine is dead, and is declared lost | Right as far as the second restore, when the tester deleted its folder | With security, **one run failed** and one passed |
| The old standby is left running | Passed with security. It stops, and says why | |

In the failed run, writes waited for 60 s, about two minutes after the upgrade, and 0.3.0's `write` ended at its `--wait` with a true report. The load average was 490, and every host was found silent in turn, so starvation is the likely cause. The checks that did not need that command's count held.

With the plain runbook the longest wait of a native write was 3.0 and 3.5 s, and of an HTTP write 9.5 and 3.6 s. Those include the killed zone.

0.3.0's benchmark also ran `zone-loss.toml` at a tenth of its load against 1e2d5d67's servers, with TLS and etcd. Every event was verified in both runs. The longest stall was 3.2 s on quiet cores with files in memory, and 18 s on crowded ones with a disk. So old clients do not gain from stand-ins.

## The documented programs of 0.3.0

These ran against 1e2d5d67.

| what | outcome |
| --- | --- |
| The README, the tutorial, the pages on Python, state and replay, and both Python examples | They run, with the old package and with the new |
| The pages on HTTP and compaction, and the demo | They run. Today's Rust examples are those of 0.3.0 but for two lines |
| Commands and flags, from every `--help` | Only `salvage` and `--accept-stale-registry` are gone, and only `--containers` shows another default |
| Its 254 Python tests, with its own package | Seven fail. Six meet changes that the changelog lists. One, about the order of two processes' log lines, passed alone, and is not explained |
| The same with the new package, but for `test_released.py` | About 75 fail. Those whose errors were read meet the rules for copies of a batch, `on=`, failed writes and two containers. The errors in `test_copies.py` were lost with a crash of pytest |

The changelog lacked three changes to Rust's interface, and that `anabranch up` takes Kafka's port. The page on backups was not run word for word, and nor was S3.

## `make test-upgrade`

It had stopped building, since the example's tree lacked `deploy/`. **It has still not passed as a whole.** One run of `rolling-upgrade` takes over five minutes, and quiet cores could be had for four. So its waits below come from the records of runs that were cut off in the last rolling restart, before the audit's own verdict.

| build | scenario | outcome |
| --- | --- | --- |
| a55e8217 | `rolling-upgrade`, secure, quiet cores, files in memory | The longest wait was 57 ms in the upgrade, 56 in the roll back, 67 in the second upgrade, and 59 afterwards. The limit is 250 |
| 1e2d5d67 | The same without security, on a disk that compilers shared | **One wait of 270 ms,** and no other over 70. A drained host's container took 186 ms to fence its log, while all of etcd's members reported a slow request |
| 1e2d5d67 | `rough-upgrade`, secure, crowded cores | It passed, with 1,847,956 events |
| a55e8217 | The same without security | It passed, with 2,218,184 events |

So the [earlier misses](rolling-upgrades.md#two-builds-under-load) at a change of leader did not show in eight such changes.

## The reproductions

184 of [the 185 scripts](testing-losses.md#the-reproductions) ran on a55e8217, with the earlier ports. **Every one that held on 0.3.0 holds.**

| scripts | outcome |
| --- | --- |
| 160 | They hold. `outside/21`, `outside/24` and `scaling/2` did not on 0.3.0 |
| `commits/4` and `6`, `design/6` and `7`, `log/2`, `3` and `7`, `suspected/13` and `18` | They hold once ported. Their events were zeros or one letter, which now compress, so storage did not fill and damage fell past an object's end. The ports write random bytes, and change nothing else. `commits/4` had held without any damage. The port of `design/7` gave no verdict on crowded cores, where no commit waited, and held on quiet ones |
| `suspected/41` | It holds unchanged. It cannot decode the ported library's bytes |
| `stress/6` | **It showed on the crowded cores,** with a stall of 24 s, and held on quiet ones, as in the last run |
| `operations/7` and `10`, `record/2`, `suspected/19` | They hold, with the example of a next release |
| `suspected/22`, `23`, `24` and `35`, `stages/8` | They show, as on 0.3.0, where they were judged not to be bugs |
| `scaling/4` | It shows, as on 0.3.0. Beside 9,900 quiet streams a writer got 12.4 of its 20 MB/s, on the crowded cores |
| `operations/5` and `6`, `suspected/33` | No verdict, since 0.1.0 was not built |
| `scaling/3` | Not run |

No one else has checked the new ports. About fifteen other scripts also write events that compress. They held, but were not read for a trigger that compression has taken away.
