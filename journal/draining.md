# Draining and restarting

An operator must be able to restart or replace any machine under load, with no stall over 1 s, and must know when the
next step is safe.

## Choices

| question | chosen | instead | why |
| --- | --- | --- | --- |
| Where is a drain noted? | A flag in the node's registry record | In the controller's log, or a record of its own | Every owner already watches those records, and a draining server is then just one that is always shunned |
| Is it an order? | A preference: the node is still used if nothing else would do | A ban | A failure during a drain should not cost a quorum that is there |
| Who says that it is safe to stop? | The leader asks the log servers what they hold | Each owner reports | It needs no new state, and takes no stuck owner's word |
| How do terminals leave a host? | It relays nothing, and is left out of the routes | A new message to clients | An error already makes a client ask for routes, and an idle terminal has no timers |
| What of a removed host's container? | Its segments are spread by a scale, and the next new host adopts it | Always make a new one | Each replaced machine would leave one more container for ever, each with a share of some host's cache |
| Does SIGTERM hand over? | No | Drain first | See below |

## A graceful stop was not needed

The plan was to hand over on SIGTERM. We measured first. A process that ends closes its sockets, so nothing waits for a timeout,
and a planned move is the same takeover as an unplanned one. Longest wait for an acknowledgement:

| | simulator, worst of 150 seeds | `make bench-restart`, 2,000 events a second |
| --- | --- | --- |
| nothing is done | | 114 ms |
| a rolling restart of every node, with no drains | 94 ms | 209 ms |
| a host is drained or removed | 53 ms | 211 ms |
| a log server is drained or removed | 58 ms | 167 ms |

The right column is one run, on 32 cores with a load average of 250, so it is mostly noise. A drain is for what closes no
sockets, such as a machine that is unplugged, where the stall is 1.2 s.

## Can the tests fail?

They all passed at once, so we planted four bugs: a drain that does not wait for copies, a drained host that goes on
relaying, a restart that forgets the drain, and two drains that are checked at the same time. The simulated tests caught each.
**The test with real processes passed with the first**, probably because repair outruns its wipes at so small a load.

## A stale etcd

To write the runbook we restored a snapshot that was three host restarts and 100 events old. We expected recovery to wait, or
the events to vanish. Instead every log was taken over, `node wait` called the cluster whole, one long-term object was deleted,
and reading the stream hung. Nothing detected this then. Log servers [now do](../docs/operate/registry.md#a-stale-registry).
A snapshot taken with every node stopped restored exactly.

## Left undone

Terminals do not return to a host that has come back, so after a rolling restart their relaying is spread unevenly until they reconnect.
