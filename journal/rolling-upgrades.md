# Rolling upgrades, as built

**The problem.** Every check of a version demanded equality, so an upgrade stopped 40,000 terminals. [versioned-formats](versioned-formats.md) has the design.
The level, the frozen schemas and the test with two builds are as designed there. Six other parts changed on the way.

## What changed from the design

| part | the design | what was built | why |
| --- | --- | --- | --- |
| A new caller meets an old server | It is refused, connects again, and remembers | The server passes over its first calls. The caller sends them again on the same connection, translated | A second TLS handshake for each of 40,000 terminals is dear. The refusal would also reach every caller as an error, and count against the host's health |
| The version among nodes | That of the level, with reconnections when it rises | That of the older side, always | No connection has to change. What is new is refused where it is judged, whatever the connection could carry |
| Learning the level without the registry | With each connection | In six spare bits of each frame | Connections outlive the finalising |
| An old node sees that the level is being raised | It waits | It takes the mark off, and the command then finds that node | A command that crashed would have kept every old node from starting |
| Old records in the registry | The command rewrites them | They stay, and so do their rules | A log's owner takes any other write of its record for a takeover, and writing a journal mark ends the registry's incarnation. Both are there to keep data safe |
| New errors | Each declares an old one to stand for it | That follows from the error's kind | Nothing is left to forget |

Three further choices were not in the design.

- **The hello kept its 24 bytes.** A caller's release takes the three spare bytes of the version. The server's hello leaves those zero, because release 0.1.0 prints them as part of the number.
- **A datagram has the version of the level,** which comes with the routes. Guessing, as connections do, would cost a timeout, since a host ignores what it cannot read.
- **Credit counts a frame as it was sent.** Counting the translated reply would let a stream whose replies shrink run out of credit for good.

Errors stayed `WrongVersion`, in place of new `TooOld` and `TooNew`. It has both numbers, so each build can word the advice.

## What went wrong

- A field that is `derived` was first checked against today's bytes, where the rule expects the released ones. A round trip of every kind of rule found that at once.
- The example's first build panicked as it started, because the registry's frozen schema named two records twice and the migration read each once. There were three lists of the kinds of record. There is now one.
- A container that is idle never looks at its log, so it would not have taken the snapshot that retires the old entries. The release after the next could then not have read it. A rise of the level now wakes each owner.
- Reading every use of the registry's version found [bug 255](bugs/255-old-journal-mark.md).

## Two builds under load

`make test-upgrade` runs the runbook's commands on a secure cluster of 4 hosts, 4 log servers and 3 controllers, under the audit's load. That load scales a stream about twice a second, so some write always needs the leader.
Both whole runs saved about 500,000 writes, and broke no promise but the limit of 250 ms. **That limit has not been met yet.**

| the longest wait, in ms | upgrade | roll back | second upgrade | finalising | a restart with one build |
| --- | --- | --- | --- | --- | --- |
| Plain restarts, on 24 cores with a load average of 60 | 1,307 | 1,319 | 3,197 | 124 | about 2,000 |
| Hosts drained first, and no calls held back, on 4 cores of its own | 447 | 265 | 259 | 54 | 230 |

In the first run, most waits of over a second were the audit's own doing: it holds calls back on purpose, and their clients wait for a timeout. The scenario now turns that fault off.
The rest came with restarts. A takeover from a host took 70 to 750 ms there, since the successor replayed the log while writes waited. With a drain it replays beforehand, and 31 of 32 moves took under 60 ms.

In the second run every miss came at a restart of the leader.

- The script restarted the controllers in order, so it often stopped the one that had just taken over. In three of four rolls, two standbys then fought for the lead, which is [bug 256](bugs/256-restarted-controller-is-deposed.md). That gave the 447 and the 259 ms.
  The runbook now restarts the leader last, so that the lead moves once. That order has been run, but not on quiet cores.
- One plain failover gave the 265 ms. Standbys do not replay the controller's log ahead of time, as a container's successor does. Doing so is the next step.
  It was left out of this release: a standby would have to keep following the log through rolls and truncations, and every takeover would begin from that state. Bug 256 has been fixed since these runs.

## Left for the next release

- A backup is read only in the versions that wrote it. The next release that changes either log must migrate backups too.
- `--finalise` does not wait for each log's snapshot. A host of the release after the next refuses a log that still has older entries, and changes nothing.
- The simulator's storms run one build. Mixed builds have been tried only with planned restarts, and not with crashes or partitions.
