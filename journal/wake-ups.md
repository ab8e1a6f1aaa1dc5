# Spending less on wake-ups

## The problem

The first run of `workloads/pipeline.toml` (commit 89b661b) was correct, and scored 15,200 with an acknowledgement p99 of 49 ms, on an
eight-core machine. Profiles of a host showed no hot spot in our own logic, which was about a fifth of its time. The rest was:

- waking other threads and being woken: 10 to 18%;
- first touches of new memory: up to 15%, because the cache grew to 1.2 GB though nearly all of it had been read;
- the kernel's path for 10,000 small replies a second.

The slow acknowledgements came during the stages' bursts. Each pass of the host's thread served every backlogged reader 256 KB, and an
append needs several passes.

## What was tried

Commit 540b5b8 has every option behind a switch. These are single runs of a 25 s variant of the workload with commits every 5 s, one
after another on an otherwise idle 32-core virtual machine. Runs of one setting differ by about 5%, so small differences mean nothing.
All include turns for bulk work, and a client linger of 5 ms unless stated.

| first series: each client makes one call, through its home host | score | ack p99 ms |
| --- | --- | --- |
| as it was | 14,700 | 39.2 |
| the allocator keeps freed memory | 15,500 | 26.9 |
| and log servers write on their serving thread | 16,700 | 21.1 |
| and hosts nap 0.5 ms between rounds | 19,300 | 19.5 |
| naps of 1 ms instead | 18,400 | 21.0 |
| log servers nap, and write on another thread | 17,800 | 21.8 |
| linger 8 ms, gather 2 ms | 17,500 | 22.9 |

| second series: naps, writes on the serving thread, read blocks dropped | score | ack p99 ms | host memory MB |
| --- | --- | --- | --- |
| through the home host, gather 4 ms | 18,400 | 26.4 | 551 |
| and hosts relay and write on a common beat | 18,900 | 21.5 | 557 |
| **the same, but busy clients go to owners directly** | **18,400** | **17.0** | **534** |
| through the home host, clients on the beat too, 8 ms | 21,500 | 23.5 | 542 |
| the same, 10 ms | 21,500 | 27.4 | 536 |

Five more runs of the second series are left out. Another tenant began to use the machine, and a repeat of the second row scored 12,000.

## What was kept

- **Turns, naps and the hosts' beat.** A quiet node neither naps nor waits for a beat.
- **Dropping blocks once they are read.** It halved a host's memory. The score did not move on a machine whose pages had all been touched
  before, which was a surprise after the profile.
- **Going to owners directly.** The wrong guess was that fewer messages must win: a third fewer calls from clients bought nothing,
  because each relayed event is handled twice. It cost 4 ms at the 99th percentile.
- **Not the clients' beat.** It scored best, and missed the limit of 20 ms.
- **Not writing on the serving thread**, though it saves about 4%. A disk that stalls for a second would silence the server's heartbeats,
  and disks on one machine stall together.

Copying payloads, which we had expected to matter, was 4 to 9% of a host's time, so the copy into the log's entry and the copy into an object
both stay.
