# Forgetting a named writer, when any call may come late

**The problem.** An independent check paused the host that relayed a named writer's append. The client repeated the append
through another host, finished, and forgot the writer. The paused host then woke and passed the first copy on. The container had no
mark, so it stored the event again. That made a new mark, and the name's next use had its first two events skipped as repeats.
A late request to forget had the opposite effect: it dropped the marks of the name's next use, so a replay was stored twice.

The cause is that an append could create its writer's entry. "No entry" meant both "new" and "forgotten".

| option | why not |
| --- | --- |
| Keep a tombstone for each forgotten name | It must be kept for ever, so forgetting frees nothing. It also cannot tell a late append from the name's next use. |
| Keep tombstones for some time | Safety would depend on how long a host can be paused. |
| The controller issues generations, and sends them to containers as commands | It is atomic, but 40,000 writers on 80 containers make 3.2 million commands, and a scale must hand every writer to each new container. Opening a writer would write to the one log that all commits share. |
| Each container has its own random generation for the name | A forget that is half done leaves old marks in some containers, and they swallow the next use there. A running writer cannot tell a container that has forgotten it from one that it has not met. |
| **One container issues the generation, and the others follow it** | Chosen. |

## The design

An append names a generation, and is stored only under an entry of exactly that generation. Only a registration makes an entry.
Each name has a *primary* container, which its hash picks among the segments that the stream was created with. A stream never loses those.

- **Generations are ordered.** Each container counts its changes to named writers in a *revision*, and a generation is the primary's revision when it
  registered the name. A request to forget says "every generation before this number", so a late copy spares the next use. A random generation could not say that.
- **A registration is conditional** on the revision that the client has just read. It is ignored if the name has been registered or forgotten since. To know that without a
  tombstone, a container keeps the revision of the last forget for each client and each first byte of a name's hash: at most 256 numbers for a client, which are folded into
  one for the whole container every few minutes. With one number for each client, a client that forgot 100 names a second could have starved its own registrations, which take several round trips.
- **The primary is told first.** Forgetting takes effect at that moment. If the client then crashes, other containers keep entries of a generation that is over. The next use
  replaces them, and repeating the forget frees them.
- **Other containers hear of a writer before its first append there.** The client reads that container's revision, checks with the primary, and registers. So a writer that is
  still running when it is forgotten stops, even if a scale has just given it a new container. A writer with one key has entries in at most two containers for each epoch, not in all 80.

Registering only when an append is refused would save a round trip. It was dropped because the writer could then not tell a first visit from a container that had dropped its marks
when an administrator freed its client, and would store an event that was in doubt again.

**The cost.** A name's first opening takes two more round trips, and its first append to each other container takes three more. Opening it again takes one more, or two if it is not yet
registered everywhere. Later appends cost one or two more bytes. These are counts, not measurements.

## HTTP

An HTTP request used to open its writer implicitly, so a host that was paused with a request in hand opened the name again on waking. No design inside the host can mend that,
because the late request is identical to the first request of the name's next use. So a client now opens the writer once, and each request carries the generation. Making that optional
was considered, and would have left the simplest use unsafe. The generation includes the stream's id, since the stream's name can be used again too.

What remains is that a late request to *open* a writer leaves the name open, with no events. It counts as one named writer until it is forgotten.

## A test that could not fail

The first simulator test paused a random host at a random moment, for 60 seeds, and passed with three of the new rules removed. With 1,000 seeds it caught one of them. A call is
inside a relay for a fraction of a millisecond. The test now pauses each host at every one of its steps, about 2,000 runs in all, and catches each at once.
