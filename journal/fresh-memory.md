# Fresh memory, and stalls of a host's thread

## The problem

In `commit-crash-scale`, acknowledgement p99 came in waves that matched no scale or commit: 127 ms at 13 s, 14 ms from 17 to 22 s,
307 ms at 24 s. The hosts spent 139 s in the kernel and 74 s outside it. We suspected the benchmark's clients, connections and the disk. The busiest
thread of workers was 38% busy at most, and the disk was at half the rate that it reached in other seconds.

A small program then touched 3 GB, one huge page at a time, on the same kind of virtual machine (a busy one):

| ms for 2 MiB | mean | p99 | longest |
| --- | --- | --- | --- |
| the first run | 5.15 | 13.1 | 57 |
| the same again, on pages that the hypervisor had just backed | 0.34 | 1.1 | 7 |

A host whose cache grows by 20 MB a second takes ten such faults a second, on the thread that serves every terminal.

## What was done

- **Another thread touches the next 93 MB** of a host's heap, once it has answered 500 writes. It allocates three blocks to learn where they
  are, frees them at once, and has the kernel populate them. Holding them while it did so would send the serving thread to the cold
  memory beyond. Touching all of `--memory` at the start would be simpler, but would make every idle host take gigabytes.
- **Free memory is given back every 5 minutes, in whole huge pages.** We had believed that the allocator gave back what had been free
  *for* 20 s. It gives back all that is free, *every* 20 s, and in small pages. The serving thread's faults went from about 20 a second to between 100
  and 3,000 after the first such purge. They now stay under about 25, except in one run on an overloaded machine.
- The benchmark does the same for itself, since its stalls count as the store's.

The gain in latency was not measured apart from the other changes in [carrying-ahead](carrying-ahead.md).

## Another stall: very many small shadows

`make bench-commit` makes 90,000 shadows of 126 bytes a second. A full object then held over 100,000 of them, and planning and recording
it took a tenth of the servers' time, in steps that nothing could interrupt. An object now ends at 4,096 shadows. On a
busy machine, with the data in memory, commit p99 went from 304 ms to 24.8 ms, in one run each. The price is objects of half a megabyte at such a load.
