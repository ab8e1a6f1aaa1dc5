# The servers stop once for 0.4.0

## The problem

Release 0.4.0 changes how a log is taken over, so that no copy of the registry can make a log go back. A rolling upgrade would have to keep the old design running until it was finalised, with the fix off meanwhile.

A review of the code found a second problem. About 25 fixes of 0.3.0 asked `is_finalised()`, which compared the cluster's level with *this build's*. Raising the level would have switched all of them off again during the next upgrade. One of them keeps a commit by id from landing half.

Running beside 0.2.0 also kept bugs open that no new code could fix: [1120](bugs/1120-old-client-commits-half.md), [1243](bugs/1243-abandoned-drain-undoes-a-direct-undrain.md), [1331](bugs/1331-use-that-opens-during-a-backup.md) and [632](bugs/632-half-a-transaction-between-cuts.md).

## The options

| option | for | against |
| --- | --- | --- |
| A rolling upgrade from 0.3.0 | No stop, and a way back | Two designs of takeover at once, and reverse rules for every new stored field. It was not built |
| Stop everything, as for 0.2.0 | The least code | Every client must be upgraded at the same moment |
| **Stop the servers, and keep the clients** | One design at a time. The clients' protocol needs only the translator that existed | No way back, and one stop |

## The design

- `OLDEST_LEVEL` is `LEVEL`. `anabranch upgrade` takes any cluster of a lower level, by the one write that it already made for 0.1.0. Stored data is read through a chain of frozen schemas as it is found, so there is nothing to convert, and an unfinalised cluster is no special case.
- The checks of the level are deleted. A new one names its level: `is_at_least(Level(4))`.
- Protocol 20 is translated only for the services that clients call. So the nodes' own messages change without rules, and an old node that was overlooked can reach no log server.
- The command refuses while an old node runs. For 0.1.0 it had looked for a hello of a wrong version, which would have missed 0.3.0, whose hello is accepted. It had also missed standby controllers, and taken a paused node for a stopped one. Now a port that accepts a connection and stays silent counts as running.

The first check for a paused node passed `None` to `Env::with_tls`, which keeps the TLS that there is, so its handshake timed out too. The test showed that.

`anabranch up` upgrades its folder without being asked, although [bug 401](bugs/401-up-finalises-unasked.md) was just that. This build cannot run the folder in any other way, so a flag would only add a failed start. The changelog says to copy the folder for a trial.

## The cost

The real 0.3.0 ran three log servers, three controllers and three hosts on one busy machine. Its own Python package ran four writers, a stage with state and a reader, at about 4,500 events a second. Its command wrote and followed a second stream, and a transaction was open.
A script stopped the nodes, ran `anabranch upgrade`, and started a debug build of the new ones.

| registry | the command, s | the longest wait of a write, s | from the start until `node wait` returned, s |
| --- | --- | --- | --- |
| etcd, three runs | 0.14; 0.08; 0.09 | 0.92; 1.16; 0.97 | 0.8; 1.1; 1.1 |
| embedded, and restarted too, three runs | 0.15; 0.16; 0.11 | 1.56; 0.93; 2.06 | 6.5; 0.9; 6.6 |
| etcd, with 45 s before the command | 0.23 | 47.6 | 1.0 |

In every run each event came once and in order, the stage's counts were exact, no client saw an error, and the transaction committed afterwards. The logs were small. A first start replays each log, as after any restart of the whole cluster.

The `backup` command of 0.3.0 does not keep working. It is sent the catalog in the new stored format, and stops with an error that says to upgrade it. Serving it would have kept the writer of the old format, and its backups would have lacked whatever is new.

## The tests

The fixtures of all three releases open, and the backups of the last two are restored. A folder of 0.2.0 that the real 0.3.0 had run without finalising was checked by hand, and so was the refusal of the real 0.3.0's nodes afterwards.

No test needs an old program. Today's client poses as 0.3.0, so that every call and reply passes through the frozen schema in both directions, and a reply that cannot be written for it fails. That cannot show a change of meaning under the same names.
