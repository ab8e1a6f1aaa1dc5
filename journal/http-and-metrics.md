# HTTP is a client, and metrics are read rather than kept

## The API

It could hand appends straight to the host's containers, or be a gateway over the Rust client. The first saves a trip over
loopback, but would need its own copy of retries, of following scales and of the rights, which is where the promises live.
So it is a gateway, with a client for each token. The direct way was not built or measured.

The simplest gateway opens the named writer afresh for each request, and keeps nothing. But opening asks the controller, and
then every sealed segment for its final mark. These are microseconds of CPU for a request with one 1 KB event, summed over
the nodes of each role. Two runs of 4,000 requests from `curl --parallel`, on a stream that had gone from 16 segments to 256
and back, in a development build on a busy machine, so only the ratios mean much:

| | hosts | controllers | log servers |
| --- | --- | --- | --- |
| a named writer, opened for the request | 229, 212 | 62, 54 | 183, 158 |
| a named writer, kept open | 56, 68 | 2, 1 | 41, 30 |
| anonymous | 61, 58 | 1, 1 | 56, 46 |

Opening costs about four times as much, and puts the one controller on every append's path. So the last 1,024 writers of each
token stay open. A request takes its writer out while it runs, and a replay always opens a new one. Both are then the same to
the store as a writer that has restarted, so nothing depends on what is kept.

## Metrics

Counters that are bumped on the append path cost something for every event, and gauges that are set there can go stale. A host
already builds a report for the controller, so its metrics and its readiness are made from that report when they are asked for.
Only latency cannot be had that way. It is timed once for each request, which is two clock reads and an uncontended lock: about
105 ns in a loop of the same steps. Its effect on the score was not measured.

Prometheus sees no rise in a counter's first sample, so a rule on `increase()` would miss the first lost quorum. The counts that
rules name start at 0, and a test checks that.

## What looking showed

- With two of three log servers dead, a restarted controller said only that it heard from no leader, and `recovery_waiting`
  stayed 0. It does not claim a log that it cannot reach, so no takeover had begun. It now says what it is waiting for.
- The first page showed 0 events a second for busy streams just after a scale. The controller's rate is smoothed for each segment,
  and starts from nothing in a new one. The page shows a stream's growth instead. `anabranch stream list` still has that dip.
- At two pixels each, 256 smoothed ribbons made one solid block. They are now drawn on whole pixels.
