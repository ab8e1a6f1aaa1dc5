# Only a change takes room

## The problem

While long-term storage is out, the log servers fill, and only their reserve is left. Recovery needs that reserve. Three habits of the controller spent it:

- A read proved that its leader still led by waiting for an empty log entry, which costs a server 4 KB.
- Each request id was a record.
- A record was applied before anyone knew that it had room. It then waited in the open batch, and the next placement carried it into the deepest part of the reserve.

Each had been patched with a share or an exception. Bugs [150](bugs/150-no-deletion-without-security.md) and [151](bugs/151-request-ids-use-up-the-reserve.md) were what the patches missed:
about 80 request ids blocked a deletion, and 28,000 stopped writes for good.

## The options

| option | verdict |
| --- | --- |
| Take only eight ids into each batch on a full log | Tried before. Fifty ids a second with 1,200 restarts still stopped writes |
| A budget of its own for the controller's log | Not built. Reads and ids would fill that one in the same way, only later |
| A lease, so that reads need no round trip | Not built. Safety would rest on clocks |
| **Reads and ids write nothing, and a change gets its room first** | Kept |

## What was built

**A read asks the log servers whether the leader is fenced.** It needs a quorum of members that are neither fenced nor restarted, in both ledgers during a roll.
Those are the conditions on an append, less the disk. The ledger model checks that in every state, and finds a stale answer if any of the three is dropped.
The check reuses the call that surveys a server, so the protocol has no new message.

**A request id is the leader's epoch and a count.** The state needs the highest id in two places: a member that leaves supersedes all requests that have begun, and ids expire.
So the highest id is logged with the next change, or the next sweep. A model of its own covers that.

**A call that may change the state waits outside it while its class has no room.** Reads are listed, and every other call counts as a change, so a new call is safe by default.
That deleted the listings' layer of the reserve, the 4 KB of grace, and the second for which an administrator's call waited before it could use the reserve.

## What the first plan missed

- **Refusing changes at once** would have been simpler than a queue. But a log can be without room for a moment, and every caller would then retry. So 256 calls wait, and further ones are refused.
- **Room is shared with other logs,** so a change that was given room can still lose it. Every read would then wait behind that change. Such an entry may use the administrators' layer.
- **Reads must not wait for the whole state.** A full log holds back what the leader has only observed, such as a host's restart, for as long as no container has to move. No answer rests on those records, so none waits for them.
