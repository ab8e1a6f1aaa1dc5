# Large clusters

## The problem

The store had been tuned with three hosts. No separate machines could be had, so 80 hosts ran as processes on one overloaded machine, and
in the simulator. The [reports](reports/scale) `fenwick-light`, `eighty-hosts`, `many-commits` and `crowd` are of the runs that finished. This has those that broke down, and what was changed.

## Three runs that broke down

| run | what happened |
| --- | --- |
| 80 hosts, 3,000 workers, 30,000 events/s | It got about eight cores, and never kept up. Stopped by hand. |
| 6 hosts, 3,000 workers, 30,000 events/s | It kept up for 25 s. Then hosts were declared down one after another: 14 takeovers without a fault, and a stall of 20 s. It recovered after the load ended, and every event was verified. Why the first host fell silent was not found. |
| `fenwick.toml` with small events, at load factor 0.03 | It kept up until the first scale, after which 3,000 workers connect to some 50 more hosts each. At least 195 times a host was declared down, and hardly a commit was made in the next 145 s. Stopped by hand, so not checked. |

In the third, 60% of the sampled clients' time was on the terminals' thread, and the kernel's table of closed sockets was full. A request that
had waited for a second made its client ask another host for routes, up to five times a second, and for a terminal each time was a new
connection. Each answer was then compared with the last, every host against every host.

## What was changed

- **A relayed request that is merely slow asks another host once in 2 s.** Its own host notices a lost owner, and an error still brings the
  quick questions. In a stall of 4 s a terminal made 11 connections, and now makes at most 2. Stalls after a crash, a freeze and an isolation
  stayed under 1.3 s in the simulator. With this change the third run drained, with every event verified and one host wrongly
  declared down. The kernel then had 17,000 closed sockets, not 262,000. That is one run each, and the first had more rivals for the CPU
  (the power cuts ran beside it), so it does not prove that the change was the cure.
- **A transaction goes on gathering while its appends would be under 8 KB,** if there are more than four. By arithmetic, a Fenwick worker
  would have sent each of 256 segments an append of about two events, seven or more times in a transaction. It now sends two or three times.
  The price is that it hears of a scale later, so more of its events are carried. The saving was not measured. The first version could wait for
  ever without a flush, which the shadows' randomised test caught, so the wait ends after 16 lingers.

## What was not

- **A longer wait before relaying.** At 80 hosts a terminal's event is nearly always relayed alone. The guess was that gathering for longer
  would cure that. But a host has only 47 events a second for each owner, so 16 ms in place of 4 saves 23% of the calls, for 12 ms. Tried
  with 20 hosts at that rate for each owner, it scored 4,770 and 4,449 against 3,649 and 5,073, which is noise. It was left out.
- **Relaying in two steps,** over a grid of 9 by 9 hosts. On paper it makes as many calls as one step does, at 4 ms.
- **Slowing takeovers when many hosts seem to fail.** It is the likely cure for the second and third runs, but it trades against the 3 s
  limit on a stall, and should be tuned on machines that are not starved. It was [built later](failure-detection.md#a-busy-host-must-not-look-dead).
