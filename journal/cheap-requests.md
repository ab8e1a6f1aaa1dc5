# What a cheap request can cost

Bugs 52 to 57 and 59 had one fault: a request that is cheap to send cost memory or time that nothing counted. This is the search for others like them. It was made by reading, and each bug that it names has a test.
The controller's calls are in [bug 56](bugs/56-flood-of-openings.md), and the HTTP routes in [bug 82](bugs/82-http-answers-uncounted.md).

## A host's calls

| call | what it holds or takes | what bounds that |
| --- | --- | --- |
| any | the thread, and the buffer that it came in | slices of time ([84](bugs/84-flood-of-cheap-calls.md)), and copies ([85](bugs/85-slices-keep-large-buffers.md)) |
| `Write` | its events, in a container's queue, a lobby or a relay | each has a limit in bytes ([59](bugs/59-one-client-fills-a-relay.md)) |
| `Subscribe` | a delivery, turns at the thread, and fetches from storage | [54](bugs/54-readers-hold-memory.md), [86](bugs/86-deliveries-uncounted.md), [87](bugs/87-one-streams-readers-hold-up-others.md), [88](bugs/88-abandoned-reads.md) and [98](bugs/98-followers-woken-together.md) |
| `GetMarks`, `ChangeWriter` | up to 4,096 marks, and room in the log | a head counts 32 times its size, names have a quota, and neither may use the log's reserve |
| `FindOldNumbers` | turns at the thread, and fetches from storage | it uses its client's share, as a subscription does, and ends when its caller leaves ([16](bugs/16-used-numbers.md)) |
| `GetRoutes`, `GetTicket`, `ListSegments` | a reply, made at once | it counts among the connection's unsent bytes |
| `WatchRoutes` | a task, for 2 s at most | it counts as an unanswered call |
| a call for the controller | its head, of 4 MiB at most | the same, and then the controller's quota |
| tokens and quotas | | only an administrator of the cluster may make them |
| `Pull`, orders and probes | | closed to clients |

## Hash tables

Our hash function has no secret key, so a client must not be able to choose many of a table's keys ([55](bugs/55-colliding-writer-ids.md)). The controller and the HTTP crate have no such table.

| table | its keys |
| --- | --- |
| a host's names of streams, and a container's tails and loads | ids that the controller has issued. One is entered only once it is known to exist |
| a host's routes and relay lanes | containers that are in the routes |
| a container's runs and cached blocks | numbers that the container issues |
| replay windows | serial numbers of tickets, which hosts issue, and only of packets that have been authenticated |
| a connection's waiting calls, and peers | the caller's own counter, and nodes' addresses |
| the writers of the gateway's clients | an HTTP caller chooses their names. But each token has a client of its own, with 1,024 idle writers at most, beside those of its requests under way |

## Suspected, and not tested

- Watches all end when the routes change, and each reply is counted only once it is queued. With 80 hosts a reply is about three times what its watch was charged.
- A read fetches pages of the index before it joins its stream's line. That matters only if a stream's pages do not fit in the cache.
- A write to a transaction that does not exist makes the host ask the controller whose it is, which is charged to no client. A connection has one such question under way at most.
