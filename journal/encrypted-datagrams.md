# Encrypting datagrams

## The problem

A secure cluster had no [datagrams](datagrams.md), so every small write was relayed over TLS. On `pipeline.toml` it scored 14,600 to 17,700 against 22,400 to 26,500, and on ten hosts 6,300 against 10,800.
A host of Fenwick's gets about 4,000 packets a second from 40,000 different clients, and a client sends to one host about once in 11 seconds. So whatever is paid for each pair of client and host is paid 3.2 million times.
[security.md](../docs/internals/encryption.md#encrypted-datagrams) describes the protocol. This entry says why it is that one.

| option | |
| --- | --- |
| DTLS or QUIC to each owner | A handshake costs a host [0.11 ms](tls.md), so 3.2 million cost the hosts six minutes of CPU, and each pair keeps a session. Not built |
| a signature on each packet | It costs tens of microseconds to check, where the whole append costs 13. It hides nothing |
| **one key for a client, which every host derives from a ticket, as in PSP** | Chosen. A host keeps no keys of clients, and a client makes one call |

## Replays

PSP leaves replays to the layer above. Marks already stop a copy from being stored twice, but that is less than "changes nothing": a write that was turned down once could be stored by a replay.

| option | |
| --- | --- |
| a timestamp in each packet, and a cache of recent ones | Its memory follows the packet rate, and not the clients. But a host that restarts with its clock set back accepts old packets, and a host whose clock is a few seconds off accepts none |
| a challenge from each host on first contact | It needs no clock, but doubles the first 3.2 million exchanges, and the client must keep each plaintext to send it again |
| a window for each ticket, and nothing else | A restart empties the windows, and another host never had them |
| **a window for each ticket, and the host's boot in each packet** | Chosen. Boots travel with the routes, which a client has anyway. It costs the controller one record for each start of a host |

A window cannot be evicted, so it lives as long as its master key, and clients have a quota of them. A packet for an earlier boot is answered with a failure. Silence would be as safe, but would cost a client with old routes a timeout.

Answers needed a window too. An answer to a write is taken only once anyway, but a replayed "I still hold your write" would have kept a client waiting for a dead host for ever.

## Where the master keys are

| option | |
| --- | --- |
| derived from the vouchers' key and the hour | No new state, but one stolen key opens all traffic that was ever recorded |
| in the registry | The registry has held only hashes so far, and is what gets backed up. `rotate-key` would have needed a second write to another store |
| **in the controller's log, told to hosts with their containers** | Chosen. That message has a version that only rises, so a retired key cannot come back without its windows. One record replaces the vouchers' key and retires these |

There are three at a time, so that no host meets a ticket for a key that it has not heard of yet.

## Deriving or caching

`crates/wire/examples/encryption_cost.rs` decrypts 1,100 bytes, checks the window and encrypts an answer, for 40,000 clients in random order, with cold caches before each batch of 40.
These are medians from three runs, on a shared machine with a load average over 100.

| for each packet | microseconds | kept for each ticket |
| --- | --- | --- |
| **derive the key, and expand it again for the answer** | 1.33 to 1.52 | the window, 48 bytes |
| derive the key, and keep the expanded cipher until the answer | 1.22 to 1.38 | the same |
| cache the key | 1.16 to 1.31 | 16 bytes more |
| cache the expanded cipher | 1.65 to 1.77 | 544 bytes more |

Caching the cipher was expected to be the fastest, and is the slowest: fetching nine cache lines takes longer than computing them. The second row gains only because its cipher is still warm,
which it would not be after a log write. Caching the key would save 0.2 microseconds of the 50 or more that an event costs. So nothing is cached.

The layer allocates nothing for a packet. It takes four locks that nothing contends for: one for the keys and windows, one for the tokens, and two for the segment's stream.

## On a cluster

20 seconds of `pipeline.toml` at load factor 0.5, with the embedded registry, in alternating runs. The machine was shared, with a load average of 40 to 65 on 20 cores, so latencies mean nothing and only the first run met its limits.

| | without security | with `--tls` | ratio |
| --- | --- | --- | --- |
| score | 19,050, 17,525, 17,989, 18,547 | 13,701, 13,412, 15,643, 15,904 | 0.72, 0.77, 0.87, 0.86 |
| UDP packets for each event | 1.70 to 1.99 | 1.77 to 1.97 | |

In a profile of the secure hosts, tickets, key derivation and the check of rights together took about 2% of their time, and the cipher's inner loops 6%, for datagrams and TLS together. Copying took 10%.
What is left of the gap is mostly [TLS between nodes and to workers](tls.md#the-steady-cost-is-mostly-not-the-cipher).

These runs include one more change. TLS reads ahead before it hands over a call, and that took a busy writer's socket out of the set that is read only before a log write, to be put back when the call was seen.
The first read after a successful one now yields instead. Its gain was not measured apart, and writers that use datagrams do not need it.

## Under faults

1,500 seeds of the simulator's `redelivery` scenario passed. About 500 were secure, and half of those drew a master key every 3 s. The audit passed on a secure cluster with 8 faults while its tap sent 60,425 packets again,
of which hosts counted 27,666 as replayed. The tap could read no event there, and 11,401 in a shorter run without security.
Both counted some sound packets as forged. In the simulator those were at hosts that had no keys yet, which now have a counter of their own. The audit was not run again to confirm that.

## Named writers

The reason to keep them out had been that a late copy could bring back a writer that was forgotten. [Generations](writer-generations.md) had since ruled that out. The plan asked for random generations,
but these are counted, and need only never repeat. Two other things could still be falsified by a copy, where datagrams are not encrypted:

- A copy is told "stored already", and the writer counts its own event as skipped. That answer is now believed only as "stale" is. At first the half second for that included the host's own time,
  so a slow log made the counts inexact. Now only the network's share counts.
- A copy is refused for want of room for marks, and a later one is stored. That refusal now counts as unknown.

Counting "denied" as unknown would have told a client without the right that its write "may have taken effect". So a stream's first write goes by a connection, and datagrams follow only if that is stored.
