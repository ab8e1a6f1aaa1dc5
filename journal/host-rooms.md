# Dividing the host

## The problem

The host was one crate of 24,000 lines. Its type `Host` had 73 methods in 13 files, and every file could reach every field. Two things are planned
that this left no place for: a shard for each core, and front ends for other protocols. `Host::write` also trusted its caller, so rights held only
because the one listener screened its frames first. The aim was to divide it with no change of behaviour.

## The crates

`container-state`, `storage-guard`, `container` and `host` each import only those before them. Five imports pointed the wrong way:

| import | cure |
| --- | --- |
| The state's migration named a backup's `StreamCopy` | It moved down, with the layout of objects that it needs. Both are stored formats without I/O, so one crate now has all of a container's formats and their fingerprints |
| A test of the state used the container's `Tails` | `Tails` moved down. It is a function of the state and a log position |
| The storage checks used the container's `OutsideCheck` | It moved to the guard, with `sizes`. It never needed a running container |
| The badge, and a backup's names, used a constant of `first_start` | It moved beside the objects' names |
| The container used the host's `Settings`, beat and batcher | They moved to the container |

The first plan had the objects' layout in the guard. That would have put `StreamCopy` above the migration that reads it, or divided one migration between two crates.
`Settings` moved whole, though a few of its fields are the host's alone. Dividing it would have changed every test that builds one, and gained nothing yet.

## Inside the host

[The architecture](../docs/internals/architecture.md#inside-a-host) has the result. These were the choices.

**Node and shard need each other,** since the node passes assignments down, and the shard needs the node's storage, routes and probes. The node defines both sides
of that: a trait of four messages for the shard, and a handle whose fields are private. So the node imports no shard, and a second shard needs no new kind of call.
The handle is wider than was hoped, at 20 methods, because the service and the front end will run on a shard's thread too, and so must use it as well.

**Routing is in two parts.** One `route` module was the first plan, but a shard's pulls need other hosts, and routing needs the shard. So `relay` is below the shard, and `route` above it.

**Modules, not crates.** Privacy between modules is enough to protect `Authorized`. Six more crates would have made every one of these types public.
The price is that the compiler does not keep their order.

**How a checked request gets from the gate to the service.** The gate used to decode a call, amend it, and encode it again for a handler, which decoded it once more.
A value cannot pass through bytes, so there were two options:

- Let the handler make an `Authorized` value for any call that has reached it. That is the old hole with a new name.
- Let the gate take the call itself. This was built. A client's write is now decoded once where it was decoded twice and encoded once. The gain was not measured.

Nodes, and all callers in a cluster without security, need no rights, so there must be a way past the check. It takes a `Trusted` value, which only the RPC server can make,
for a caller that it has let in without a token. Another listener can offer only a client's principal or `Anonymous`, which a secure host refuses.
This stops a check from being forgotten. It cannot stop code that makes up a principal.

An `Authorized` value is its request and one pointer, which is null unless the right is to a changelog and so can lapse. An append allocates nothing more.

**A read is pulled.** A trait for the reader's connection would have kept the old loop as it was, but a protocol that fetches would then have had to fake a connection.
So `Reader::next` gives bytes, and the front end has the loop. It asks for the client's room only after it has waited for events, as the old loop did.

## How it was checked

One seed decides a whole simulated run, and the trace is a hash of every poll and every byte sent. The division changes the order of a few steps within one poll:
the node's part of an assignment now comes before the shard's, and the tasks are started in another order. So the old code was given just those reorderings, and compared with the new.

The traces were equal for 12 seeds of `pipeline`, 6 of `copies` and 4 of `stateful`. For 6 each of `redelivery` and `restore`, the simulated time and the number of polls were equal,
and so were the logs of the three seeds of each that were compared. But three of those six hashes differed.

The comparison found two things that reading had not. Making the RPC server starts a task, so where it is made matters. And the first draft counted a call as load before
its rights were checked, where the old code counted it after. That is the likely cause of those hashes, since hosts report their load.
It has been put back, but the comparison was not repeated.

Two differences remain. A host without a datagram socket no longer starts two tasks that ended at once, which reshuffles the `offline` scenarios.
And the end of a salvage that has nothing to read now waits for the client to have room, as every other delivery does.

## What a second shard still needs

- `Supervisor` holds one `ShardHandle`. It must divide an assignment among several, and join their reports.
- `NodeHandle::container_context` and `log_client` give every shard the node's own log connections, storage checks and claim. Those are behind locks.
- The route table, the forwarder and the gauge are shared, and are reached by calls and not by channels.
- `Router` knows this shard and other hosts. Another shard of the same host needs an address of its own in an assignment.
- The container's own checks of the storage are still spread over `tiering/`, and not behind one guard.
