# What terminals wait behind

## The problem

A terminal's write shares a host's thread, a log and that log's room with transactions and pulls, which come in waves and will take all that there is.
Two things were known. `commit-crash-scale` had an acknowledgement p99 of 33 ms against a limit of 20. And in `slow-storage`, terminals were slow for seven seconds after their own backlog had gone.

## What was measured

A temporary build recorded, for each second, the bytes that each kind of append stored, the bytes on their way to the log, each entry's time, and each task's CPU time.
It ran on a machine with a load average of 50 to 150, with data in memory. Its counts can be trusted, and its times cannot. Times below are from the simulator, or from earlier runs on a quiet machine.

| suspect | what was found |
| --- | --- |
| Pulls after a scale in `commit-crash-scale` | **Not the cause.** They last for the ten seconds after a scale, and in the quiet runs those seconds had a p99 of 12 to 16 ms, apart from moves and the first two after one scale. With data in memory they added about half a millisecond to the mean. |
| The log's room | **A cause.** When storage is back, the stages catch up as fast as tiering frees room, so the log stays throttled until they have finished. Terminals had one lane in four, and stalled again whenever tiering fell below four times their rate. |
| The log server's disk | **A cause.** Each container could have 1 to 4 MB of transactions on its way, and a log server serves three. |
| Retries | **A cause.** Hosts turned away 2.35 million appends in one run of `slow-storage`, up to 218,000 in a second, when terminals offered 25,000. |
| A new owner | It let four times as much of transactions through for 2 s. And it counted the snapshot that it had restored as records to replay, so about half of all takeovers began with another snapshot. |
| A snapshot | Encoding one took up to 9 ms of the thread, for 1.7 MB. |

## The rule: transactions and pulls take what writers leave

### Of the log's speed

The test fills three log servers' disks of 200 MB/s for a second. A terminal's p99 is 12 ms without that. Every row kept the disks full.

| the window for transactions and pulls | p99 in a wave of commits, ms | in pulls |
| --- | --- | --- |
| What takes twice as long as a small entry, from 1 to 4 MB, as before | 35 | 26 |
| The same, from 256 KB | 31 | 26 |
| What takes 2 ms longer than a small entry, from 256 KB, in three seeds | 26, 28, 45 | 22 to 24 |
| **What takes 2 ms longer than twice the log's best time, from 256 KB, in five seeds** | 20 to 24 | 16 to 19 |

The first three time a small entry while other logs' bytes are in the same queue, and so take those for distance. Each log then widens its window because the others have.
The last is the rule of LEDBAT, the congestion control for background transfers: all aim for one delay above the least that they have seen. That least time must be able to rise, since a log may move to distant servers.
It rises only while the window is at its narrowest and entries are still late, so the logs cannot drive each other up. A round trip of 30 ms still gets a wide window: 500 usual windows take 6.6 s, against 15 s for one in each round trip.

A window can now be smaller than an entry, so a batch that fills it is written at once if others are waiting. What remains of the delay is mostly one append of 256 KB beyond each window.

### Of the log's room

In the test, storage takes 5 MB/s, terminals write 1 MB/s, and three stages write as fast as they can.

| option | terminals' p99 | what is wrong with it |
| --- | --- | --- |
| An even share for each lane, as before | 446 ms | A terminal also waits while the throttle earns back each large append. |
| A larger share for writers' lanes | not built | The second wait stays. |
| Throttle writers only when less room is left | [tried earlier](room.md#tried-and-dropped-sparing-terminals) | If writers alone want more than storage takes, the stages stop altogether. |
| **Reserve three quarters of the rate for writers** | 13 ms | Under a long throttle with hungry writers, the stages share a fifth of the rate, where they had three quarters. |

### Retries

A throttled host answers what it queued seconds ago while it refuses all that is new. The client took each such answer to mean that the host had room, and sent another 256 KB.
Now only the answer to a probe does. For 53,000 events in the simulator, appends that were sent in vain fell from 88,700 to 4,800. In `slow-storage`, with 2.75 million events, hosts turned away 0.68 million in place of 2.35.
Having the host delay its refusals would have needed a second queue, and would have left the client without a reason for its wait.

## The end of a throttle

In a quiet run before these changes, storage came back at 60 s, when terminals were about 33 s behind: some 730 MB, allowing for what had got through. All of it was acknowledged by 64.3 s, with the 107 MB that came meanwhile.
That is 195 MB/s, or eight times the load, so the wait until then is the backlog's alone. The p99 of the next six seconds was 22 to 58 ms, against a usual 13. That was the stages catching up, which the two rules above are for.

## On real processes, afterwards

Each is one run, with data in memory, on cores that builds were also using. Old and new ran at the same time where both are given.

| workload | result |
| --- | --- |
| `slow-storage` | Passed. Terminals were about 32 s behind, less what three quarters of 20 MB/s had let through: some 500 MB. It was gone 3.1 s after the throttle, which is 185 MB/s with what came meanwhile. The next six seconds had a p99 of 16 to 23 ms. From 75 to 87 s it was 21 to 84 ms, when the machine had few or no idle cores, and the catch-up reader ran. |
| `commit-crash-scale` | Passed, with a p99 of 12.5 ms. In a second run, with no idle core, acknowledgements took 14 s, logs changed hands 26 times, and the pipeline did not drain. |
| `pipeline`, at half its load | The score was 14,417 against 14,348. The commit p99 was 69 ms against 38. |
| Workers that commit together, on log servers capped at 60 MB/s | The acknowledgement p99.9 was 20 ms against 37, and the p99 12.4 against 13.5. |
| `bursts` | **Missed,** with a p99 of 25.5 ms, most of it from one second. It missed before too. |
| `scale-under-load` with a commit every second, for 50 s | **Missed,** with an acknowledgement p99 of 34 ms, a commit p99 of 154 ms and a stall of 0.31 s. Its slow seconds were mostly those with 16 segments. |

## Not settled

- **None of this has been timed on a quiet machine, or on a real disk.** On a log whose syncs are slow for other reasons, the window stays at 256 KB where it was 1 MB, and stages catch up more slowly.
- **The miss in `commit-crash-scale` is not explained.** Its slow seconds came when a log server or a controller restarted, in both quiet runs, and in one spell of three seconds that only one run had.
  Restarts show with data in memory too. The benchmark forks to start a server, which may stop its own terminals, but a small run with and without the fork showed no difference.
- **A catch-up reader's first second** had a p99 of 49 ms in the quiet run, and its next 14 ms. No step of the host's thread was found to be long then.
- **A snapshot is still made in one step,** and goes through the log ahead of later appends. It grows with the backlog, by the number of appends in it.
