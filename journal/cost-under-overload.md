# An event must not cost more under overload

## The problem

A transaction's events usually [bypass the log](bypassing-the-log.md). Whenever an object would have been late, they took the log instead. That is right when storage is slow, and wrong when the host is.
At twice the reference load the pipeline logged 11.3 bytes for each byte, in place of 4.5. Writers also went first without limit. With the servers on one core and 20,000 events a second offered,
about 16,000 a second went in for 30 s, and 500 came out.

## The options

| option | verdict |
| --- | --- |
| Never take the log once an append has been deferred | Not built. Every hiccup of storage would then delay commits, which two tests forbid |
| Take whichever way is expected to be quicker | Not built. For one small append that is always the log, however overloaded |
| Let a worker with a backlog ask for the cheap way | Not built. It acts only after the dear way has made the backlog |
| **Use the log to save time only while the container has time to spare** | Kept |

A container is *behind* if, for most of the last second, its thread was never idle or its log had a standing queue. Those are the resources that the log uses. Slow storage shows in neither.

## Writers' share

This limit [has been replaced](one-rule-for-waiting.md).

The first rule held writers back only while a transaction's append was overdue. **That was a wrong guess.** A trace of one container showed writers storing 15 MB/s and three stages 3 to 6 MB/s, with about 1 MB held.
The stages were waiting where no queue showed it, presumably in sockets and for deliveries. So writers are now held back whenever stages are at work on a container that is behind.
In the same kind of run, the stages then stored 16 to 36 MB/s, and the longest commit fell from 9.6 s to 2.8 s. Large detours were stopped in the same step, so that gain is not the share's alone.

That rule alone would punish writers for an overload that others caused, such as a reader that catches up. So they also keep the rate that they had before.

## In the simulator

| case | rules off | rules on |
| --- | --- | --- |
| A stage copies 100 MB while the log's disks are slow | 64 s, 77 MB logged | 6.9 s, 0.9 MB logged |
| A flooded host that could carry 2.0 MB/s through one stage | 2.9 MB/s in, 0.4 out | 1.5 MB/s in, 2.1 out, since the stage was still catching up |

"Rules off" has both the bypass under overload and the share switched off. Neither was measured alone.

## On real processes

These are single runs of `scripts/bench-overload --capacity 35000`, in a development build, with TLS, etcd and data in memory. The servers had two cores, and the machine's other cores had a load average of 30 to 95.

| offered | delivered a second while writers pressed | log bytes for each byte | moves | 10 s after the backlog: ack p99, longest commit |
| --- | --- | --- | --- | --- |
| 1 time, on an earlier commit | 28,200 | 5.3 | 0 | 26 ms, 62 ms |
| 2 times | 32,100 | 5.2 | 0 | 18 ms, 32 ms |
| 4 times | 43,300 | 4.7 | 0 | 16 ms, 30 ms |
| 10 times | 36,300 | 4.9 | 0 | 13 ms, 23 ms |
| 10 times, on the earlier commit | 34,400 | 4.6 | 0 | 17 ms, 113 ms |

No overload delivered less than the load that just saturates. But the script asks for 90% of the best of all runs, and **two of these miss that,** with 74% and 84%. Whether that is the machine's noise is not known.
At 10 times the generator handed over only about 120,000 events a second. Overload is not shared fairly among writers: some events waited nearly a minute, while the median was 7 to 17 s.

Three more runs used a release build of cb25b944 and `--capacity 50000`. A full run of the tests began on the same cores before or during the second.

| offered | delivered a second | log bytes for each byte | moves |
| --- | --- | --- | --- |
| 2 times | 42,300 | 3.6 | 0 |
| 4 times | 35,700 | 3.8 | 0 |
| 10 times | 25,400 | 3.9 | 0 |

**These miss too,** with 84% and 60%. The capacity had been guessed too high, so each backlog lasted to near the end of its run, and the script found no time in which to judge recovery.

## Thin transactions

With 3,000 workers on 80 hosts, an append has about 12 KB, and less once the stages fall behind. The first version left appends under 16 KB to the log if they were in a hurry, which would have missed that workload.
They now wait 400 ms for each other, in a stream that has enough of them for an object. That case has been run only in the simulator, where 1.5% of such bytes take the log.
Its test first failed because the log's best time drifted up by 1 ms a second, so a steady delay of 50 ms soon passed for distance. The drift is now a fifth of that.

## Slow storage

Five hosts uploaded objects of up to 16 MB, two at a time, to storage that took 5 MB/s. All ended together, half a minute later, and the throttle had spent the log's room long before.
In the simulator, with ten times that rate offered:

| change | longest small write to another stream | the flood's rate in 5 s periods, from 50 s on |
| --- | --- | --- |
| none | 12.8 s | 0 to 16.9 MB/s |
| objects shrink until an upload takes 3 s | 12.8 s | 3.5 to 7.5 MB/s |
| the throttle's horizon is one upload's time, up to 8 s | 14 ms | 0.4 to 14.7 MB/s |
| both, with a horizon of four uploads | 9 ms | 4.5 to 6.9 MB/s |

The first uploads begin before anything is known of the storage. While they last, the flood still falls to 0.2 MB/s for a few seconds.
