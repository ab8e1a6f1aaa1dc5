# Bug 256: a controller that takes over just after its restart is deposed

**Fixed.**

## How it showed

In a rolling upgrade under load, the controllers were restarted about half a second apart. In three rolls of four, one that had just restarted began to take over, and another logged that it "is sick: it fell silent toward most of the nodes that watch it".
The other then took the lead from it, and once it took the lead back. Writes that needed the leader waited up to 447 ms. Nothing was lost.

## Cause

A host keeps what it has measured of a controller under that one's address, for 3 s after its last probe. When a restarted leader led again within that time, each witness's first report still had the old process's unanswered probe.
That was a majority for silence, before any had probed the new process.

## Fix

A standby counts a leader's silence only from when it learned of that leader's term.

| option | outcome |
| --- | --- |
| Complaints name the boot that they are about | It changes a message, and was not built |
| A host forgets a controller when it stops probing it | A standby whose stream of reports broke would lose true evidence. Not built |
| Silence counts only within the term | Chosen |

The cost is that a controller which hosts already could not reach gets the usual 300 to 600 ms again if it claims the log.

## Test

`a_restarted_leader_that_leads_again_is_not_deposed_for_the_silence_of_its_earlier_process` restarts the leader twice. The lead moved four times, with two verdicts, and now moves twice, with none.
