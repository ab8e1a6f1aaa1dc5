# Where the time goes at twice the peak

## The questions

`fenwick-double.toml` has never run. On one machine its smaller copy, `zone-at-peak.toml`, misses its limits while a zone is out, but there all nodes and clients share 32 cores and a loopback network.
The simulator counts calls on 300 hosts, and not what they cost. So only separate machines can answer these:

1. At a fifth of the size, with the same load on each machine: does a secure cluster with keepers, shards and stand-ins start, verify every event and meet the limits? How long do its machines compute, send, write and wait?
2. If that works, at the full size: what grows with the number of machines, and what does losing 50 hosts at once cost?
