# A stream's stored size

Scales during open transactions once left five to six times the events' size in long-term storage, and one test filled its store that way.
No command showed it, since a stream's size counted only what could be read. The options below were reasoned about, and not measured.

| option | outcome |
| --- | --- |
| Record each object's size in the container's log. | Snapshots would grow with the number of objects. A running total alone cannot fall, since a deletion does not know its object's size. |
| List the storage for each description. | Exact, but any client with a right to a stream could make the cluster list millions of objects. |
| Have the collector keep every object's size in memory. | Simple, but memory grows with a stream's history, which the paged index exists to prevent. |
| Have the collector keep a total, and the sizes of the oldest 4,096 objects and of recent uploads. | Chosen. Objects are deleted oldest first, and deleting one of unknown size brings the next listing forward. |

The collector already listed its folder every ten minutes, so listings now give sizes too. Uploads are noted by name, so one that
overlaps a listing counts once. A size that is not known yet is null rather than 0, since 0 would be untrue.
