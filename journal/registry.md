# The registry

It is on no append's path, but every takeover and every roll waits for it. So what matters is how long it stalls
when one of its own members fails, and what it costs while nothing happens. The load to expect is about 100 nodes,
each holding three watches, and 100 writes a second of other keys (the log servers' marks).

All figures are from a debug build (`opt-level` 1) on a 32-core machine that was busy with other builds, with a
load average of up to 49. They are rough.

## The embedded registry

Reads are answered from memory. Writes that arrive during one redb commit share the next. The commit runs off the
runtime's thread, because a blocked thread sends no heartbeats, and callers would take a slow disk for a dead node.
Heartbeats then hide a disk that hangs, so a write has its own limit of 5 s.

For the simulator there were two options: redb on its in-memory backend, or a two-method `Store` trait.
The worry was that redb would be too slow to open in 100,000 short runs. That was a wrong guess, measured only after
the trait had been written: opening and closing takes 0.28 ms (28 s in all), and a commit 0.06 ms. The trait stays for another
reason. A redb commit takes no simulated time, whereas `MemoryStore` waits before and after a write takes effect, so
crashes fall on both sides of it. The price is that redb is tested only by killing real processes, not by power cuts.

## etcd

`etcd-client` runs `protoc` in its build script, and the build must need only Rust and a C compiler. Everything
that the registry does is one of two calls, `Txn` and `Watch`, so their messages are written out by hand, over tonic.

A frozen member answers nothing, and a proposal that was forwarded to a lost leader is dropped in silence.
A short limit on each try would get past both, but would never finish on an etcd that is merely slow. So tries
overlap: after 250 ms of silence the request also goes to the next member, and the first answer wins. A
compare-and-set may then conflict with itself, which `Registry::swap` already had to allow for, as with a lost reply.

A watch on a frozen member looks like a quiet one. etcd allows a ping only every 5 s, and a member that is cut off
from the others still answers pings. So while a client has watches, it makes one linearizable read whenever it
has had no answer for 750 ms, and moves its watches if another member answers. Without these probes the test of a frozen member fails.

Five runs of each, with etcd's default election timeout (an election starts after 1 to 2 s), from
`cargo test -p anabranch-cli --test cli etcd_faults -- --nocapture`:

| fault | until a write succeeds | until 24 watchers have all seen it |
| --- | --- | --- |
| a follower is killed | 4 to 61 ms | 0.10 to 0.12 s |
| a follower is frozen | 3 to 269 ms | 0.99 to 1.02 s |
| the leader is killed | 1.17 to 1.73 s | 1.22 to 1.74 s |
| the leader is frozen | 1.04 to 1.55 s | 1.09 to 1.56 s |

So when a machine with etcd's leader on it fails, the election alone can use more than half of the 3 s that a stall may last.

## Deletions leave a mark

"Has anything here changed since revision R?" cannot be answered from live keys alone. Waking whenever it is in doubt
would make a watcher of an old record spin, and etcd's history may have been compacted. So both backends keep the
revision at which a key was deleted. Keys are named for logs and nodes, so the marks stay few.

## What it costs

CPU of the registry's processes, as a share of one core, over 10 s, with 100 clients:

| | embedded | etcd, all three members |
| --- | --- | --- |
| no calls | 0.0% | 3.4% |
| 300 idle watches | 0.3% | 12% |
| and 100 writes a second | 5.0% | 50% |
| a write, median and 99th percentile | 1.0 and 6.2 ms | 1.7 and 6.8 ms |

With etcd, the log servers' marks cost four times what the watches and their probes do. If that matters, write marks less often.

## Noticing a stale restore

A takeover trusts the registry's list of ledgers, so one that is restored from a backup loses whatever came after. The options were compared by argument.

| witness | gap |
| --- | --- |
| The registry's own revision | a restored registry counts up again, and soon passes what anyone has seen |
| The fenced servers know a later ledger | a later ledger may be on other servers altogether, and a roll writes to its ledger before the registry has it |
| Each server numbers its marks, and keeps the number on its disk | only as fine as the marks: about a second |

The last is used, with the second as a check at each start. A mark is written only by compare-and-set on the last, so a stale registry can never catch up by itself.
A server that stores nothing also writes a mark after a fence or a truncation, since those prove that the registry has changed. The number first went in the manifest, through the journal's
queue. On a slow disk, entries then waited behind two more syncs, so it has a block of its own.

Servers stopping is not enough: a takeover that was waiting for the registry may reach it first. So it compares the numbers of all the servers that
answer its survey with the registry's, for one more read. An owner whose write conflicts with anything but a later epoch stops too.
