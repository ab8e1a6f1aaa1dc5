# The benchmark, and how its checker works

The benchmark is the judge of every other claim, so it has to be exact, independent of the store, and never the cause of what
it measures. [docs/benchmark.md](../testing/bench/README.md) says how to use it.

## The checker

A run only records. Judgement comes afterwards, from the history alone, and uses no code of the store's. Each delivery is
a 32-byte record: the event's id, a digest of its bytes, the attempt that wrote it, its segment and offset, the time, and the
attempt that it was input to. An *attempt* is one worker's part in one transaction. The benchmark numbers attempts itself and
writes the number into each output, so the store's commit numbers are not used at all.

1. **Outcomes** come from what workers asked and were told. A commit that was never answered counts as committed if anyone saw
   any of it, and must then be whole. Asking the store would have been simpler, but lets the accused testify.
2. **What a stream must hold** follows: acknowledged events for stream 0, and for a later stream one event for each input of
   each committed attempt, carrying that attempt's number.
3. **Where it holds them** is put together from everybody's deliveries, even those to workers that then aborted. Two readers
   that find one event in different places show a duplicate.
4. **Order** is one array: each event's forerunner in its account, taken from stream 0. Every stream and reader is held to it.
   A missing forerunner is a loss, so a skipped event is a violation even in a run that never drains.
5. **Atomicity.** Sorted by place, a transaction must be one run in each segment. Runs that follow each other give a graph, which
   must have no cycle. Five cuts, each taken just as a commit is requested, must leave every transaction on one side.
6. **Readers** end by reading to one last cut, so what they lack is lost, and not merely late.

It does trust two things that the store says: an event's segment and offset, and that a segment's id is higher than its
predecessors'. The final and tail readers' order is judged by delivery, which rests on neither.

**Who reads the middle streams?** Reading them after the drain costs the score nothing, and tests tiered data, but retention may have
taken them. Extra live readers would add to the servers' measured CPU. The workers read them anyway, so their inputs are recorded, and
every stream is also read again after the drain, where an event may be missing only if it was old enough. The audit stream has no
worker, so it alone gets a live reader, and only under retention.

**Size.** A made-up history of 30 M events, with four streams each read twice (240 M deliveries), took 23 s to check and 1 s more to
report, with a peak of 14.5 GB, of which the history is 9 GB. That was one run, on 32 cores with a load average near 70.
Histories are CSV so that a person can search them and spoil them. That costs about 450 bytes an event.

**Does it catch a real store?** Besides the hand-made cases in its tests, two faults were put into the host for one run each.
With repeats stored again, dropping the clients gave `Doubled` and 12 wrong balances. With one commit's merge skipped in a quarter of
the segments, it gave `HalfApplied` and `Lost`. The first also showed a bug in the checker's own count ([bugs.md](bugs.md)).

## The load

- **One generator for each client instance.** Each event picks its writer uniformly, so each instance's events are an independent Poisson
  process. They are then the same on any number of threads or machines, and no machine generates what it will not send.
- **Bursts need no buffer.** Redrawing a share of a Poisson process's points leaves two Poisson processes, so the bursts are a second
  one, squeezed into its windows.
- **A kernel timer paces terminals.** Tokio's rounds up to a millisecond, which would be in every latency.
- **Threads by kind:** terminals, workers, tail readers and other readers never share one. At 40,000 events/s the four terminal threads
  used 27 microseconds an event, client library included, and a profile was flat. But with a load average near 70 they waited 27 s for a core
  against 11 s of work, and 62% of events were offered over 1 ms late. So the report gives that share: where it is high, the latencies are
  the machine's. It has not yet been measured on a quiet machine, nor at 150,000 events/s.
- **Workers are tasks, not processes,** since there may be 3,000. Each has an `Env` of its own through which all its client's tasks are spawned, so
  they freeze or die together, without the client's help.
- **More clients than a process has sockets** are spread over further processes, as if they were machines. 30,000 have been run that way.

## One design for one machine and for many

A fault "0 to 5 ms after the first commit request" needs a worker on one machine to set off a kill on another, and the drain needs every
machine's counts. A shared start time cannot do either, and going through the store would add load and fail with it. So the parts have
a link to a director. It carries facts (time 0, whom fault 3 fell on, the drain is over) and no commands, and a run on one machine uses the same
link. Under that load average, six such faults began 1.9 to 6.0 ms after their request. The report gives both times.

`isolate` has been run with three network namespaces for machines. Nothing has run on separate machines yet.

## Measuring from outside

CPU and bytes written come from `/proc`, read at time 0, before each kill and at the end of the drain. Memory and disk are sampled every
50 ms, so a shorter peak can be missed. Takeovers are rises of a log's owner epoch, looked for once a second, so two within a second
count as one, and a container that moves back to a restarted host counts again. A commit is *across a scale* if its output stream
entered a new epoch between its first event and its answer.

The kernel kills the servers if the benchmark dies. Only a survivor can delete their data, so a shell waits on a pipe to do it.
