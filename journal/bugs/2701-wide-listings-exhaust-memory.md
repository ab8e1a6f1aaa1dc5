# Bug 2701: listings of wide topics exhaust a host's memory

It is open. An independent test found it, on real processes. It has no test yet.

So does one that lists hundreds of topics of 4,096 partitions on many connections. It has the cause of [bug 2700](2700-small-fetches-exhaust-memory.md).
