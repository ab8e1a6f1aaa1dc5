# Overload, measured and mended in part

[One rule for waiting](one-rule-for-waiting.md) was built in the simulator, and its targets had not been measured on real processes. Offered 2, 4 and 10 times its capacity, the pipeline should deliver 90% of its best rate.
Among one second's writes the p90 should be under twice the p10.

Every figure here is one run on a machine whose 32 cores had a load average of 50 to 170. The runs had priority on their cores, TLS, etcd, and their files in memory.

## What was wrong

`scripts/bench-overload` offered four times what two cores carry.

1. **The rule on a stage's lag did not hold writers.** It left them a sixteenth of the window, which turns over so fast that they stored 70,000 to 90,000 events a second. It also lapsed whenever the container's share of overloaded time fell under a quarter.
   A trace showed that share at 0.15 to 0.45 on two full cores, and under 0.04 on idle ones, so it lapsed about half of the time. Each lapse forgave the lag. And it slowed the writers of every stream.
2. **Clients sent their whole backlogs.** Fifty buffers of 32 MB met six queues of 62 MB. Hosts decrypted the rest and turned it away, and each client that was hit sent nothing until its probe had been through the queue.
3. **New events rode with old ones.** When a lane had its turn, it sent all that it had.
4. **Slow disks held writers to the narrowest window.** `zone-at-peak` showed that, on a disk with spells of 100 ms syncs. A window of 256 KB then carries 2.5 MB/s, and writes took 2 s.

## The rules now

| rule | it replaces |
| --- | --- |
| After ten seconds behind, and once a stage has lost about as long, its stream's writers get only what it reads. A rest runs the clock backwards, and forgives nothing | the sixteenth of the window, the threshold of a quarter, and a tolerance of 3 s |
| After an answer that took over a second, a client has a congestion window at that container, as in FAST TCP | sending everything |
| Lanes that wait go by their oldest unsent event, and no event overtakes one that is over 100 ms older | going by the time of their last turn |
| The log's window binds writers only on a host that is short of processor time | binding them whenever the log is late |

The tolerance rose from 3 s because the hold is now a real one. A stage that stumbles for a few seconds after a zone's loss must not stop payments.
The price is that a stage which is slow by itself, on a host that stays behind for another reason, sets its writers' pace.

## Results

The capacity is about 33,000 events a second. No container moved in any run, and each run of full length was normal 10 s after its backlog.

| build | offered | delivered a second while writers pressed | p90 over p10 |
| --- | --- | --- | --- |
| before, a release build | 160,000 | 26,700 | 6.6 |
| congestion windows, and a real hold under the old thresholds | 100,000 | 31,500 | 2.6 |
| the new thresholds | 132,000 | 29,600; 30,300; 34,000 | 3.2; 3.4; 4.1 |
| all four rules | 132,000 | 33,000 | 3.5 |
| the same | 330,000 | 31,800 | 3.0 |
| 9f48b3b0, beside a full run of the tests | 66,000; 132,000; 330,000 | 28,900; 34,200; 27,000 | 3.9; 2.9; 3.0 |

All but the first are development builds, which are slower. In the second and third an event could overtake others by a quarter of its append's age, and in the next two by a sixteenth. Only the last has the limit of 100 ms.
The old figure, from 0.2.0 on a busy machine, was that at worst 60% of the best rate was delivered. **Both targets are still missed:** the last row has 84%, 100% and 79% of its best. Runs of one build differ by 15%, so these do not show what each rule gains alone.

## Wrong guesses

- **A simulated test of slow syncs** had 200 writers send 20 KB each at once, every second, to disks that took 100 ms. The longest write took 0.81 s with the fourth rule and 0.83 s without, so something else bounds it. It was not kept.
- **An event could ride with one that had waited a third longer.** That looks like a spread of a third. But the front of the queue moves at the capacity, so at four times that, riding 4 s ahead saved 15 s. One client's writes to one key in one second waited from 11 to 27 s.
- **Holding only writers that have a queue already** would never harm a prompt write. It was not built: at twice the capacity the cooler containers have no queue, and would take the rest's share.

## What stands in the way

- **Containers get equal rates and have unequal loads.** In a history of one run, one second's writes to a key in the hottest container waited 28 s at the median, and those in a cool one 12 s. Only slowing the cool containers would even that, which on separate machines gains no one anything.
- **Only the first stage is tied to its input.** It ran at about 45,000 events a second while the third ran at 30,000. Holding transactions to the next stage could deadlock a cycle of streams, and was not tried.
- **A container cannot see that its machine is full.** Its thread sleeps often, and waits for a core when it wakes, which counts as rest. The kernel's figure for that wait would be a better signal than the log's delay.

## Slow storage

This is `slow-storage.toml` for 90 s with only its first fault: storage takes a fifth of 25,000 events a second from 15 to 45 s. The logs' traffic is what their servers wrote, by `/proc`.

| build | stages back at their rate | backlog gone | logs, MB/s: calm; 45 to 60 s; from 60 s | longest write |
| --- | --- | --- | --- | --- |
| before, a release build | 5 s after | 29 s after | not recorded | 5.5 s |
| with the first three rules, a development build | 5 s after | 32 s after | 85; 112 to 122; 84 to 85 | 1.2 s |

So the logs were calm long before the stages had caught up. But while storage was slow the stages fell to a fifth of their rate, with commits of 5 to 16 s. The busy machine made containers count as behind, and those wait for objects. An idle machine had shown no stall.

In the simulator, with capped networks, the logs now take 534 MB from 20 to 30 s after storage is back, and a calm 164 MB in the next ten. With one container for each host they were calm ten seconds sooner. The cause of the difference was not traced.

**Uploads and repair still do not yield to writers.** [Bug 175](bugs/175-slow-recovery-from-full-packet-queues.md) was the reason to build that, and its tests fail with no uploads at all. A window that yields to a standing queue would also starve tiering in an overload, when objects are the cheap way.

`make squeeze` passed with no choke and with an ordinary machine's, before these changes. With the leader's it failed, as [bug 176](bugs/176-slow-recovery-near-the-packet-limit.md) says. Its trouble began 5 s before the choke, with no core idle.
