# Detours and repeated requests

A commit is answered at its decision, so the servers wait for no host. The client still did, in two places. Its flush needed an answer from every container that
it had written to, and its requests to the controller all went through one host, the *gateway*. With one host frozen, either wait lasted until the failover, over a second later.

Both are now cured by sending again elsewhere. That is easy to get wrong, because sending twice to a cluster that is merely busy makes it busier.

## When a container is late

| option | what is wrong with it |
| --- | --- |
| A fixed timeout | In a wave of aligned commits every host exceeds it, and every byte is sent twice. The mutant `lateness-is-absolute` shows this. |
| A multiple of a smoothed latency, as TCP has | It remembers the quiet seconds before a wave, and learns of the wave only from answers, which come after it has fired. |
| A detour at once on any error | A second rule, which would also fire for routes that are a moment out of date. It would save 40 ms after a crash. |
| **25 ms plus twice the median of the other hosts' containers** | Chosen. A call that is still unanswered counts as what it has taken so far, so the limit grows with a wave from its first moment. |

Only the last option and the first were run. A container that is failing or throttled counts as infinitely slow in that median, so trouble in most of the cluster causes no detours.
The holder is drawn at random from the containers that have just answered and are no slower than the median, or than 25 ms.

The clock starts only when somebody is waiting, and after appends at leisure have been hurried. A write that waits for room is four times as patient as a flush, because all that follows a detour
is pulled too, and a bulk load waits for room all the time. Each holder is given twice as long as the one before, and after six detours a lane waits where it is.
If a holder refuses an append, perhaps because of its own limit on shadows, the lane goes back to its own container, and only a refusal there fails the transaction.

## When a request is repeated

A late commit request may mean a frozen gateway, a slow controller, or 999 participants that have not finished. Repeating helps only in the first case.
So the client probes its gateway, and 12 ms later probes another. It repeats the request only if the other answers first. A lone participant's probe goes on to the controller,
which also finds a gateway that is cut off from it. A probe from one of a crowd stops at the gateway, since a thousand of them would load the controller.

## Numbers

These are from `crates/client/tests/cluster/slow_hosts.rs`, in simulated time, where computing takes none. Eight clients commit to 32 segments on ten hosts, and each time runs from before `begin` to the answer.
Each row is the worst of twelve seeds.

| one host's fault | median, ms | p99, ms | longest, ms |
| --- | --- | --- | --- |
| none | 5 | 16 | 24 |
| frozen for 5 s | 5 | 52 | 112 |
| crashed, with its takeover held up for 2 s | 9 | 53 | 62 |
| stopped for 150 ms in every 250 | 18 | 54 | 93 |
| without a quorum for 20 s | 7 | 53 | 64 |
| cut off from every other server | 6 | 53 | 103 |

In a transaction of 1,000 participants, waiting two seconds for the last of them cost about ten probes each and no repeated receipt. When a host then froze, about a tenth repeated theirs,
and all had the answer within 230 ms. Most of that is the pause between probes, which grows to 250 ms during a long wait.

## Wrong guesses

- The first probe was a request for an id, which looked harmless but writes to the controller's log. It now asks for the outcome of a transaction that does not exist.
- A controller that woke from a pause answered both probes at once, in either order, and a receipt was repeated for nothing. The gateway now has 6 ms more.
- The gateway was first drawn from the quicker half of the hosts. A thousand clients agreed on which those were, and one host of ten relayed for 210 of them. Differences within 25 ms are now ignored.
- A test of throttling passed with the rule on throttling removed, because a throttle tightens gradually and the limit followed it. The test now has other containers that are known to be quick.
- A stream's first plain append waits for the stream to be opened. An owner that was cut off held it without writing to its log, and so did not learn that it had lost its quorum.
  A terminal's wait rose from 1.6 s to as much as 2.5 s. The owner now writes to its log when it begins to hold one. `terminals_leave_a_home_that_is_cut_off_within_two_seconds` found this.

## What is left

- A client learns of throttling from answers. One that has never heard from a throttled container cannot tell it from a frozen one, and may make a detour or two.
  In the same way, a client that writes to a single container tries two others before it concludes that all are slow.
- A container that was throttled and then freezes is waited for until its connection times out.
- A client that has timed no append in the last 30 s takes one to need 50 ms, so it gives up on a host after 125 ms instead of about 40.
- For one of a crowd, a gateway that is cut off from the controller between the flush and the commit is waited for until it gives up by itself.
