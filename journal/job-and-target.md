# The job and the target

## The job

Fenwick Pay's fraud pipeline: 40,000 terminals append about 1 KB events to a stream. Three stages of 1,000 workers each
read one stream and write the next, committing output and positions in one transaction every 10 s. A last reader keeps
balances. Streams split from 16 to 256 segments and merge back while transactions are open. There are 80 hosts.

In order of rank:

1. No broken promise, under any fault.
2. Verified terminal events per CPU-second of all servers, with the latency limits met.
3. The longest stall when a machine fails: 3 s at most.

## What follows from the ranking

Each terminal event is written four times, once to each stream. Each of those bytes goes through about ten socket or disk
operations: in to the host, out to three log servers and in again, onto three disks, out to long-term storage and to a
reader. That part of the cost is fixed by the promises, so the design has to win on everything else:

- **Messages cost more than bytes.** A terminal sends one event at a time, and a small request with its reply costs as
  much CPU as copying tens of kilobytes. So everything behind the terminal's socket works in batches: one log entry for all
  of a container's segments, one sync for all of a server's ledgers, one call for all of a container's orders.
- **Wake-ups cost more than work.** Each server is one thread by default, and a request runs on the task that read it.
- **Nothing is parsed twice.** An event is encoded and checksummed by its writer, and those same bytes reach the reader.

## Choices made before any measurement

| choice | instead of | why |
| --- | --- | --- |
| Decisions in modules without I/O, driven by async code over one `Env` | purely sans-I/O nodes | Takeover, tiering and reads are long sequences of waits, which read well as `async` and badly as hand-made state machines. With `Env` the simulator runs those drivers too. See [simulator.md](simulator.md). |
| postcard for heads, raw bytes for bodies | protobuf | Typed ids and enums go on the wire as they are, with no second set of types and no `protoc`. The price: a type can only gain variants, so other changes need a new format version. |
| Our own small call layer | gRPC | Bodies are never copied or parsed, all that is queued leaves in one system call, and an idle connection has no timer. Heartbeats flow only while an answer is owed, which gives every caller the same failure detector. |
| Clients reach the controller through a host | a second socket | 40,000 terminals need one socket each, and the controller has one connection for each host. It costs a commit one more hop. |
