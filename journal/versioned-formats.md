# Versioned formats, for rolling upgrades

This is the design as it was first written. [rolling-upgrades](rolling-upgrades.md) says what was built, and where that differs.

**The problem.** A payments team cannot stop 40,000 terminals to upgrade, but every check of a version demands equality. Nodes and clients one release apart must work together,
and an operator must be able to go back until they say that they will not. Events, entries, objects and the commit path will all change again before the next release, so a change must stay cheap.

Below, *old* and *new* are two consecutive releases.

## One number: the cluster's level

A release has a *level*, which stands for a version of each format and a set of features. A build runs at its own level or the one before. The cluster's level is in its registry record, in place of today's list of versions.

**Until the level is raised, a new build stores, sends among nodes and does exactly what the old one would.** Rolling back is then only a restart with the old program.

| option | verdict |
| --- | --- |
| A level for each format or feature, as Kafka has | Five formats give 32 mixtures to test, and one change usually spans several: a new order touches the protocol and both logs |
| Raise the level unaided once all nodes are new, as etcd does | The way back would close just as the last node starts, before anyone has seen the new release at the peak |
| **One level, which an operator raises** | Chosen. `init` starts at the build's level, and `up` raises its own |

`anabranch upgrade --finalise` must not race with an old node that is starting:

1. Every node, standby controllers included, registers its release and its highest level, *then* reads the cluster's record, and only then does anything else.
2. The command writes "raising to L" in that record, *then* lists the nodes. If one cannot run at L, it takes that back and names the node, which must be upgraded or removed even if it is down.
3. Otherwise it writes "L". An old node that reads "raising" waits, and one that reads "L" stops. The command can be run again after a crash.

One of the two always sees the other's write. Nodes learn the level by a watch. It also goes with every connection among nodes, and a log's owner takes it from the entries that it replays,
since only a raised level can have produced either. So a node that has lost the registry still understands its peers. A restored registry has a lower level, and is caught as any stale registry is.

## Stored types, apart from memory

| option | a change costs | verdict |
| --- | --- | --- |
| Rust types for each version, with conversions both ways | A copy and two conversions of the type and all above it, among 145 | The compiler checks it, but this is the cost that makes people avoid changes |
| Protobuf or another encoding with tags | A tag | An old node would skip a field or a record that it does not know. A replicated state machine then diverges in silence, so a gate is needed anyway. It also costs a byte a field, and our typed ids |
| **Frozen schemas, with rules in both directions** | One line, or two | Chosen. [migration](migration.md) has the reading half, and its speed |

The stored types are the schema files. To write at the old level, a build encodes its own types and rewrites the bytes by the same planner, with the two schemas exchanged:

| rule | written at the old level |
| --- | --- |
| `renamed`, or another order | needs nothing more |
| `added` | the field must be empty, and is left out |
| a new variant | cannot be written |
| `derived` | the field is left out, and must equal what would be derived |
| `dropped`, `converted`, `replaced` | needs the inverse function, or the migration does not build |

A feature that needs a new variant or field asks `level.require(Feature::Headers)` where its request is judged. That gives the client a typed refusal which names `--finalise`.
If the check is forgotten, the record cannot be encoded. A record is encoded before it is applied, so that halts the log's owner, and nothing unreadable is stored.

Rewriting took 1.6 µs for a record with a function, without optimisation. At 1.2 million single-event appends a second that is under two cores in the whole cluster, and only until the upgrade is finalised.
The planner should also mark the types that have not changed, so that those are passed through.

A change of *behaviour* in `apply` needs a new record, even if no layout changes. Recorded replays check that in both directions.

After finalising, each log takes a snapshot, and the command rewrites the registry's old records. It ends when that is done, and the next release refuses a cluster where it is not. So each build has one set of rules.

### What is never rewritten

These outlive any number of releases, so their readers stay for good. Each is laid out by hand, and small.

| | has its version | a change |
| --- | --- | --- |
| an object | in each block's trailer | is written only at the new level. A page should be decoded by the version of the block that it came from, with a migration like any other |
| an event | nowhere. The top byte of its payload's length is zero | sets a flag there, such as for headers or a tombstone. Hosts refuse flags above the level. Events without flags never change |
| an entry's label | only as its state machine's version | raises both logs' versions |
| a journal | in its manifest, for the whole folder | needs a version for each file there. A server begins a new file when it learns the level |
| a cut or a position | in its first byte | is printed in the oldest version that can hold it, so old clients can still take it |

## The hello

A caller sends its calls straight behind its hello, before it has heard the server's. That saves a round trip for each of 40,000 terminals after a failover, and should stay.

| option | verdict |
| --- | --- |
| Wait for the server's range, as Kafka's clients do | A round trip more on every connection, for something that changes twice a year |
| A version for each call | Calls share their types, so nearly all would change together |
| **The caller names the version that it speaks, and the server answers with its range** | Chosen |

- A server takes any version in its range, and keeps it for the connection. It rewrites heads by the frozen schema of that version, which lists each call under its number. Bodies are events, and pass as they are.
- Nodes speak the version of the cluster's level, so they never guess wrong. They reconnect, one peer at a time, when it rises.
- A client speaks its newest. If that is refused, none of its calls has been read, so it connects again with the older one and remembers that for the cluster until the routes show a higher level.
- A datagram has the version in its first byte, and is answered in the same one. A host that forwards a call rewrites it first, so only the first hop knows of old clients.
- Old clients outlast finalising, so replies must be writable in their version. A new error declares an old one of the same kind to stand for it. A reply's new field may be declared safe to leave out.
  An old reader that comes to an event with flags is refused by type, and never skips it.

**Refusals are types.** A caller outside the range gets `TooOld` or `TooNew`, with the server's release and range, in the part of the hello that never changes. Its own build words the advice.
The hello also carries the caller's release, so that `status` can count old clients before an operator moves on. No build may compare another's sentences.

## The test with two builds

| option | verdict |
| --- | --- |
| A flag that makes one build act as the old one | It shares the new code's mistakes. It is still worth having in the simulator, where storms can raise the level at any moment |
| The last release against today's tree | The real thing, from the second release on. But 0.1.0 cannot roll, and a later pair might happen to differ in nothing |
| **Today's tree against a patched copy** | Chosen, beside the other two |

The mutants' runner already builds a copy of the tree with edits, and a test checks that those still fit. The edits here freeze the unreleased schemas and raise the level. They add a field to `Write` and to a reply,
rename a field of a snapshot, convert a record, and add a gated record that a client can cause. The audit takes both programs. Under its load, with old clients throughout, it rolls to the new build, back, forward again, and finalises.
It requires that nothing is lost and no write waits over 250 ms, that the gated call is refused before and works after, and that an old node is then refused and changes nothing. Each roll must follow a snapshot by the other build.
