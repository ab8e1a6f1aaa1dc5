# The simulator

The failures that matter most need several things to go wrong within milliseconds of each other. Real processes reach
such a moment rarely, and never twice. So whole clusters run on one thread, where one seed decides everything.

```
make soak                                                              # 100,000 seeds of each scenario
make soak FIRST_SEED=300000 SEEDS=50000                                # other seeds
make mutants                                                           # can the checks fail?
WORLD_LOG=debug cargo run --profile sim -p anabranch-sim -- ledger --seed 7    # watch one
```

## Async code over an `Env`, on an executor of our own

Only the last of these was built, so the comparison is by argument and has no numbers.

| option | for | against |
| --- | --- | --- |
| Step sans-I/O nodes directly | fastest; no executor | The drivers would go untested: retries, timeouts, reconnection, the order of awaits. Or every protocol, a takeover included, becomes a hand-written state machine. |
| turmoil | ready-made; plain tokio code | We need to freeze a node for 20 s while its sockets fill, to tell power loss from a crash, and to let the seed choose the order of tasks within a node. |
| `Env`, with `testing/world` behind it | the drivers run too; any fault can be added | An executor and a network to own, and one dynamic call for each sleep, spawn or socket operation in production. |

Two things would break repeatability. tokio's `watch` wakes its receivers in an order that it draws itself, so the
executor sorts the tasks woken by each poll before the seed picks one. An unbiased `select!` draws too, so a test
refuses any in the tree. One gap is left: two receivers of one `watch` inside one `FuturesUnordered`. A takeover did
just that, and 2 seeds in 150 did not repeat. Comparing 24 seeds between processes had missed it, so now 400 are compared.

## The `ledger` scenario

Each seed draws 3 or 5 copies, 0 to 2 spare servers, 1 to 3 logs, journal files of 4 to 32 KiB, and about half of 21
kinds of fault. Half of the faults strike just after some node has counted an event, the rarer the likelier. Hosts take
logs from each other at any time, and no owner is told. Then the faults stop, and within 60 s each: the owners must work
(unaided, if they survived), every ledger must be read back from a full set of servers, new owners must read all that
they inherit, and the files must be freed.

The judge, `history.rs`, has one rule: an owner begins within its predecessor's proposals, and not before the last that
the predecessor is ever told is safe. That fixes the contents of every read.

Faults that destroy data keep to the fault model, which `faults/loss.rs` states. A victim counts as failed until an
auditor has read every entry back from a full set of servers. Not covered: two log servers on one machine, etcd, and
flipped bits where `believe_after` is short or never.

## Speed

20,000 seeds took 803 CPU-seconds, on a machine whose 32 cores were all busy with builds: 40 ms a seed, for 14
simulated seconds and 21,000 polls. That is 1.9 µs a poll, the real code's work included. On 16 threads it took 85 s,
with a peak of 342 MB against 301 MB for 500 seeds, so worlds are freed. None of these failed, nor of the next 40,000.

## Mutants

| planted bug | first seed that catches it | how |
| --- | --- | --- |
| no fence | 0 | an acknowledged entry is lost |
| acknowledging at one copy | 5 | the same |
| no write-back | 8 | an inherited entry is on too few disks |
| no boot binding, in a takeover | 9 | an acknowledged entry is lost |
| a roll acknowledges on the new ledger alone | 78 | the same |
| acknowledging before fsync | 96 | the same |
| no boot binding, in appends | 120 | the same |
| a roll acknowledges on the old ledger alone | 310 | the same |

These are of 298bb05, and move with any change to the code. Two of these survived 3,000 seeds at first:

- **No write-back** does harm only if the sole copy is wiped in the second before a repair. Waiting for that was
  hopeless, so the scenario now looks at the disks themselves after a takeover.
- **No boot binding in appends** needs an old owner that hears of neither the fence nor the restart. Independent faults
  never arranged that. One fault now does: a process sleeps through a restart of all the others.

## What it found

No lost, changed or doubled entry. Four ways to stop making progress, each in `bugs.md`: an empty disk taken for a
damaged one; the reserve leaking away through takeovers; a wait for a copy whose server had died; and a repair that went
one entry at a time.

Wrong turns:

- Seed 18367 "made no progress" because its storage outage never ended. The order to begin it had waited in a paused file store's socket,
  and was read after the order to end it. The scenario now gives the second order twice.
- The first injector let a second machine go for good once the first one's entries had been truncated, though no spare
  had replaced it. That is a lost majority, and it accounted for the failures to find a quorum that were traced.
- The first fix for the dead server's copy restarted the 30 s wait whenever the believed end moved down. The next run
  showed a takeover waiting 30 s again for an entry that had proved rotten. Now only a holder's going away restarts it.

A journal that ends before its mark cannot be told from one whose last header is damaged. [Bug 1](bugs/01-believed-after-a-wait.md) says what a takeover does about it.

## The `pipeline` scenario

The same storms, on the whole store: three controllers, 1 to 4 hosts (and sometimes one more that joins), a file store that
slows and fails, and 1 to 3 machines of real clients, which are struck too. The clients run up to three stages, and
beside them terminals, named terminals, transactions, readers, cuts, scales and deletions. `paths.rs` lists the uncommon
paths that must be reached.

**How to judge it.** The benchmark's checker works from a generator and its workload. Here the actors do arbitrary things,
so each event instead carries its own number, and the history holds one fact for each: who made it and when, what they were
told, and where anyone saw it. One last reading, after the hosts have restarted, is the truth. Every other reading must
equal the truth between its two positions, key by key. A stage is exactly-once if, for each key, the inputs that its
outputs name are that key's events, in order. Any refusal that no fault explains is a failure as well.

Retention would make "lost" mean nothing, so it runs on one stream, where an event may be missing only if it lies before
the head and the limit allowed that. Garbage is judged without knowing how objects are laid out: at the end every stream is
deleted or told to keep nothing, and the file store must become empty.

**Crash points are enumerated, not sampled.** `Node::pause_after` freezes a node after its k-th poll. For a commit, a
scale, and both in either order, each host and the leader is crashed, restarted or frozen at k = 1, 2, … until the
operation ends first. At 298bb05 that was 6,774 runs, all from one seed. None failed.

**Speed.** About 150 ms of CPU a seed (1,404 s for 9,000, on a machine busy with builds), for 20 simulated seconds and 88,000 polls.

### What it found

No lost, doubled, reordered or half-applied event. Seven ways to stop making progress, each in `bugs.md`. Four are about a
full log, and the later ones showed only once the first were fixed: such failures fell from about 1 seed in 400 to 1 in 7,500.
The rule that they all broke is the design's own: nothing that frees room may wait for room. It had been applied to tiering
and to snapshots, but not to what gives a container its owner.

The reserve is still finite. With storage down and the log full, every takeover writes a few entries and frees none, and a
server cannot tell the takeover that will help from those that will not. In one run, 16 takeovers of the controller and up to 11
of each of 8 containers used up 25 KB. That is stated in the guarantees, and the reserve of small budgets was raised.

**100,000 seeds.** Seeds 0 to 99,999 were run at 6e5bda1, at about 100 a second on 32 busy cores. None broke a promise. Three made no progress
in the time allowed after healing (29644, 43939 and 81676), all with a nearly full log. [room](room.md) has their causes.

**Again, after the work on speed.** Seeds 0 to 81,999 were run at 298bb05. None broke a promise or failed to make progress, but in two (66969 and 75668) a host
stopped on an assertion: carrying ahead read a shadow that had been merged and then made again by a late append ([bugs](bugs.md)).
With that mended, at c88565c, all of seeds 0 to 99,999 passed, in runs of 2,000, and so did 10,000 of `ledger`. It took 17 minutes of 32 busy cores.
All 52 uncommon paths and all 4 rare ones were reached. The rarest, `position_conflict`, came in 5 seeds. The mended path came in 3.

**Snapshots against the budget.** In the first 20,000 seeds, seed 8573 stopped for good, with nothing lost. A minute of storm had grown
the controller's snapshot past 37 KB, and it needed more than the whole reserve of a 512 KB budget. Three things were wrong, and each
showed only once the one before was mended:

1. The reserve knew nothing of snapshots. Owners now say how large their next will be, and servers keep that much more, up to half the budget.
2. A half-full server asked for its older files back, and those held the latest snapshot. So the same 40 KB was written again every 50 ms.
   A large snapshot is now moved only once as much has been logged after it.
3. Snapshots were cut to the size of entries, here 128 bytes, which more than doubled them on disk. Their parts are now 1 KB or more. That
   changes nothing at real settings.

The limit has moved, not gone: a budget must still hold two of every snapshot with room to spare. At that time, nothing forgot a stream's old segments.

Servers at first kept those sizes only in memory. After a restart of them all, in the test of stopped storage, 32 KB came back and two appends of
20 KB in all got in. The size is now in the log's record in the registry.

Wrong turns:

- "A replaced worker committed" was the scenario's mistake, twice. The worker was repeating a commit that had won before it was replaced.
- Three tests, written for known bugs, passed with those bugs put back. One took a cut that did retention's work for it. In one the
  old owner heard of its fence before it could list any object. In one the new leader had nothing to write. Every regression test of
  the whole store has since been seen to fail.
- A test required that nothing at all be acknowledged after a restart with storage stopped. When it failed, it was loosened to the room that
  was left. The test had been right, and requires nothing again.

### Mutants

| planted bug | first seed that catches it | how |
| --- | --- | --- |
| marks not restored at takeover | 0 | an event is stored twice |
| a merge applied twice | 0 | the same |
| no carry | 0 | a stage never catches up |
| a successor read early | 0 | the same |
| a replaced worker not fenced | 0 | a replaced worker commits |
| truncation before tiering | 0 | a read is refused |
| a merge skipped | 1 | a stage never catches up |
| orphaned objects kept | 2 | the file store never empties |
| pieces in the wrong order | 7 | a key is out of order |
| an order obeyed twice | 11 | the container's own assertion |
| a retry too old to check is stored | 18 | an event is stored twice |
| "not applied" said of an unknown outcome | 18 | the event appears |
| answering before the log | 21 | an acknowledged event is lost |
| an open transaction's object deleted | 79 | a read is refused |
| a bypass recorded before its object is durable | 153 | the same |
| positions not checked | | a named test, since the client almost never offers a wrong position |
| a bypass answered, or verified, before its record is durable | | a named test, which holds the log still at that moment |

With three that the controller's tests catch, that makes 29, and all were caught on the servers' code of 298bb05. It took two runs. The first stopped at
"a merge applied twice", which no longer compiled since a field had been added. `make test` checks that a mutant's text still fits, but not that it compiles.

At bc20119, `pipeline` seeds 200,000 to 214,999 and `ledger` seeds 200,000 to 202,999 all passed.

With datagrams and vouchers, at 4160709, `pipeline` seeds from 300,000 passed until 329,400, which was [too slow](bugs.md) with a cache smaller than a block. After that was mended, seeds 329,400 to 357,399 passed at 924394f.
At f634eb4, `pipeline` seeds 400,000 to 424,999 and `ledger` seeds 400,000 to 409,999 passed, and all 45 mutants were caught.

## The `redelivery` scenario

Independent checks on real processes lost acknowledged events to calls that arrived late, after 100,000 seeds of `pipeline` had passed. This scenario is `pipeline` with two things added: any call may be
delivered again at any later time, and administrators change their minds throughout. It is a scenario of its own so that the seeds of `pipeline` keep their workload.

### How calls are copied

| option | for | against |
| --- | --- | --- |
| Pause gateways more often and for longer | no new mechanism | It reaches only the calls that happen to be in a socket, so hardly ever a rare one, and each only once. |
| A hook in the code that makes calls | knows each call's type | The product would carry a test's code, and a call made some other way would be missed. |
| Copy frames from the simulated wire | covers every service, and calls that are added later | It must know the layout of a frame's header. It checks each header's checksum, and so fails loudly if that changes. |

The last was built. Each kind of call from each role is copied about once in 1, 4 or 15 s, depending on the seed, so a deletion is as likely to be copied as an append. A copy is sent on a new connection, to its own server or to every
node of that role, after 1 ms to 16 s, and again for as long as a coin says so. All copies are sent three more times near the end of the run. The store's memories are drawn as short as 300 ms, so copies outlive them, and outlive takeovers and restarts.

A third of the copies are *held up*: the first never arrives, and its sender's connection is reset. **No sender hears "no" while a copy of its call is kept.** Its connection is reset in place of that answer. A real copy outlives only an attempt
that went unanswered, and no store could truthfully say "not applied" if the network went on to repeat that very attempt. A sender may hear "yes", and its call still arrives again.

A third of the seeds run a secure cluster. TLS draws random bytes that no seed decides, so there a caller names its token in the clear. Tokens, rights and quotas are the real ones, but every client has every right. HTTP is not simulated.

### How it is judged

Each thing that administrators set is a *register*: a stream's settings, its number of segments, a group's existence, a node's drain flag, a token, a quota. The scenario looks at them all five times a second. Each must hold what the last answered call said,
unless a call that had not ended when that one began explains it. A call that was refused, or not applied, explains nothing. Beyond that:

- An event may be gone only if its stream may have had a retention limit at some time since the event was written.
- A deleted stream is never listed again, one creation makes one stream, and nothing that is begun after a deletion's answer is acknowledged.
- In each life of a group, the outputs name the source's first events, each once. A member with a ten-minute timeout is never replaced, and a transaction lasts as long as its last renewal said.
- A forgotten name's next use begins again from number 1, and the ordinary checks require that all of it is stored, once.
- `commit()` is called up to four times, and any error but "unknown" is taken at its word. So is the error of a writer's flush.

### What it finds

On the code before the fixes (3ae7653), all of seeds 0 to 299 failed, most of them on a register. To see the harm itself, the registers were then switched off, and one administrator was run at a time, on seeds 0 to 149:

| bug | what the check saw | first seed | seeds of 150 |
| --- | --- | --- | --- |
| a late configuration | an acknowledged event lost to a limit that had been lifted | 1 | 32 |
| a late deletion of a group | one life of a group processed its inputs again | 8 | 22 |
| a late append after a name was forgotten, or a late request to forget | an event stored twice, or missing from a cut | 5 | 44 |
| a write after a deletion's answer | it was acknowledged | 2 | 57 |
| a second `commit()` | "not applied" or "refused" of a transaction that had committed | 14 | 11 |
| none: copies, but no administrators | nothing | | 0 |

The last row is the lesson. Late copies alone break nothing, and it takes someone who has changed their mind. The scenario then found [two bugs in the fixes, and an older one](bugs.md#found-by-delivering-calls-again-in-the-simulator).

Eighteen mutants of the rules for late calls were tried on it, and sixteen were caught: thirteen by seed 44, and the rest by seed 428. Three of those survived 300 seeds at first. They need a call that its sender has *given up*, and a
retry had nearly always overtaken the held copy. So administrators now abandon a third of their calls within 100 ms. Two were not caught in 300 seeds, and are left to their named tests: `late-begin`, which only delays a round, and
`node-change-not-confirmed`, which needs a leader to stall at one step of a drain.
