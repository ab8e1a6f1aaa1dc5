# How to tell that a mirror is whole

IsMirrored compared each partition's last record. That passed with [records](bugs/2676-check-passes-behind-an-open-transaction.md), [offsets](bugs/2677-group-loses-its-place-in-an-empty-partition.md) or [a setting](bugs/2618-mirror-could-change-no-setting.md) missing, and [failed for good](bugs/2678-check-never-passes.md) once either side had rightly deleted that record.

| option | why not, or why |
| --- | --- |
| Compare MirrorMaker's stored offsets with Kafka's ends | It shows what was sent, and not what the mirror still has. It would have passed the mirror that lost 100 of 101 records to an old limit |
| Compare counts | Offsets count markers and aborted records, so a count needs a full read anyway |
| Compare from the oldest record on | The two logs begin at different records, and identical ones make the starting point a guess. A mirror that is behind shows only at the end |
| **Compare from the newest record back** | The ends must agree, so nothing is guessed. It fails at once while the mirror is behind, and needs memory for one window |

Only the last was built. Compacted topics are compared by each key's latest record, since each side removes the others in its own time.

The first design required every record of Kafka's. But Kafka deletes whole files, so it keeps records beyond their limit that the mirror has deleted, and that check would never have passed either. So a record may be missing if the topic's settings in Kafka let it go, and the group has read it.
That has two soft edges. A tombstone's age is taken from its own time, so an old-dated one may be absent if its key is too. Against `retention.bytes`, a record counts uncompressed and with 200 bytes of framing, which is more than it takes.

The check prints missing offsets and does not set them. It is run again and again beside MirrorMaker, which writes the same offsets, and a check that changes nothing is safe to point at the wrong cluster.

The cost is a read of both copies while the application is stopped. `--newest` bounds that, and prints a different verdict. A file of progress would let most of the reading happen earlier, but what was compared then may have been deleted since.
MirrorMaker now copies settings every 30 s in place of ten minutes, so that the check does not wait for that. Each round is one call to the controller for each topic.
