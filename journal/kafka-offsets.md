# What a group's offset is checked against

## The problem

Three wrong answers had one cause: a coordinator stored or gave an offset by what it already knew.

- Its view of a topic could be 100 ms old, so it took a topic that had been made again for the old one.
- A transaction's offset for the old topic [replaced the new topic's](bugs/2082-old-topics-offset-hides-the-new-ones.md).
- It did not know that a backup's cut had measured a consumer's output and [had yet to measure the commit](bugs/2086-backup-with-a-commit-but-not-its-output.md).

The second needed only the topic's id in the row's key. None of the losing designs below was built.

## The topic's identity

| choice | against it |
| --- | --- |
| A lease: the controller keeps a deleted topic's name unused for 100 ms | It costs nothing while running, but would be the first answer that depends on clocks. Commits would still have to stop without a controller. |
| Store the offset without an id, and bind it when the controller next answers | An old topic's offset could be bound to the new one, which skips records. That is worse than having none. |
| Ask the old topic's container whether it still exists | A new topic can be made before every container has dropped the old. |
| **Ask the controller after the request has arrived** | One more round trip, and no commit or fetch of offsets while no controller leads. Native stages cannot commit then either. |

Requests share the call. A listener makes one at a time for each topic, and at most 250 a second, however many consumers commit.

## The cut

A cut is one record, which queues a measurement at each container. They measure at different moments.

| choice | against it |
| --- | --- |
| Measure the coordinators' log first, in a cut of its own | A transaction between the two would be torn. Within one cut, every merge behind the second step would wait for the first. |
| Have a restored coordinator pass over the plain commits that are too new | Compaction may already have removed the older row. |
| Hold commits until the cut is complete | One stuck container would stop every group. |
| **Hold a commit until its own segment has been measured** | A commit that meets a cut takes a small cut of its own, which its shard's other commits share. |

The controller's answer about the topic says whether a cut of it is under way. If none is, any later cut has the output, which was acknowledged before the commit arrived.
If one is, the coordinator takes a cut of its shard's segment. A segment is measured in the order of its cuts, so the commit then lies after the backup's.

This also covers output in a native stream, or in any topic. It does not cover a backup of a dead cluster's files, which takes no cut.
