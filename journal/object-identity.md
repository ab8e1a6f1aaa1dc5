# Keeping a copy of a cluster from destroying the original's objects

## The problem

An object's name, and the right to delete it, followed from what was on the disks. A copy of the disks has all of that ([bug 74](bugs/74-copy-of-a-running-cluster.md)).
Five checks tried to *detect* a copy: the badge's generation, the log servers' machines, a challenge, receipts, and spare objects. Each narrowed the case and none closed it, since to a copy of whole disks its start is a power cut.
The challenge then caused [bug 114](bugs/114-no-deletions-from-full-storage.md). Receipts overwrote one name up to 11 times a second, where some stores allow one write. An idle host made three requests to S3 a second.

## The choice

Make an undetected copy harmless, and keep detection only as an alarm.

| option | outcome |
| --- | --- |
| An object counts only once it has a receipt | Built earlier, and [undone](bugs/74-copy-of-a-running-cluster.md#making-an-object-wait-for-its-receipt). It stalled workers, and did not close the case. |
| A counter in the name | A copy counts alike. In a model, it deleted the original's object after six steps. |
| Delete only what the log says we made | A copy inherits those records. The model lost an object after five steps. |
| A claim that is stored and survives restarts | A copy inherits that too. |
| **Random bits in the name, and no deletion of anything older than the last break** | Chosen. It costs one command after each power cut, and up to twice the storage until then. |

The model had one container, two events and two takeovers, and no alarm. The chosen rules held in all of its 1.7 million states.

## Decisions on the way

- **A maker has a number of its own, and not the owner's epoch.** An owner that outlives a break needs a second maker. With a number, the index and its records keep their size, and the 64 bits are stored once, in a table. A number that is not in the table is a maker of the last release.
- **One nonce for each owner is not enough.** The surviving owner could log its old maker again under the new leader. But a host can survive into a *copy's* history, and would then release objects that the original refers to.
- **A new maker is logged only when the old one is held,** and not at each change of leader. Each maker costs two header reads for each stream in every later check.
- **An owner logs its maker at once, and not before its first put.** Otherwise a stale copy that is restarted often enough would grow its log past the foreign object's position, and the alarm would stop. Only a full log puts that off.
- **The header keeps its 24 bytes.** The cache computes an event's block without knowing the object's name, so a longer header would have had to reach all of that code. Both sizes now have 32 bits, which places in an object had already. Only differences of the running total are used, so it may wrap.
- **A manifest names the foreign makers, and not its own.** Its own would add nine bytes for each takeover to every write, within a rate that all containers share. A replaced owner's leftover can still pass for a missing object in another host's check, as before. The owner's own check is exact.
- **A foreign object stops the host only if the container has not tiered since the break.** If every first listing did, each takeover in a running original would stop one more host, until none was left.
- **`--strict` and the record of machines stay.** They keep a copy on other machines from adding objects, which would cost the original an operator's command.
- **`--accept-foreign` also adopts the newest badge.** A copy that runs for a while deletes the original's badge, and leaves the storage generations ahead.

## What an idle cluster asks of the storage

Every host used to read the badge, the challenge, the receipt and a spare every 2 s. Now three hosts read the challenge every 4 s, the first also probes as often, and any other idle host probes once a minute.
On a file store that is 75 requests a minute and 2 more for each host, where by count it was over 150 for each host. A container's looks for its latest objects, which a first version overlooked, double their pause while it is idle. A routine listing is made less often the more pages it has.

Probing only after a call to the storage failed two older tests. A host with a backlog makes no call for up to ten seconds, so its verdict came 7 s late. And an idle cluster was called whole on an unfinished copy that had been swapped in.
So a backlog counts as use, and the first host's doubts pass round the ring of observers. A fault of one idle host's own link or mount can now take a minute to show.

Hosts that start together no longer each list every container. They skip those whose owner has changed, since they wait for that owner's verdict anyway.
Two rare checks still grow with the square of the hosts, since each host must see its own storage: after a swap, and for containers whose owners give no verdict for 5 s.

## Many file stores

On 80 machines with a file store each, the cluster made 15,000 requests to storage a second. By count, probes made 6,400 of them, since each asked every file store twice. Most others were listings, since a container with few objects asked every file store before each put.
A probe now asks two places in turn, and a container lists before puts only once in 2 s for each further place. A doubt carries its place. Otherwise the first host to meet a dead file store would be blamed, while the others were answered by live ones.

## The storm

The simulator's `copies` scenario takes snapshots at a random moment, in a quarter of its seeds up to two seconds apart. Both clusters then run and crash, and the copy writes, truncates and deletes. Half of the seeds turn every alarm off (`Settings::looks_for_copies`).
A seed takes about a quarter of a CPU second in a development build.

## What failed on the way

A challenge at first remembered which boots were its own cluster's, to save reads of the registry. But a cluster also objects to the earlier boot of a host of its own that has restarted. A third host took that for another cluster's objection, and stopped.
`the_manifests_list_just_the_objects_that_retention_keeps_while_nodes_fail` found it. An objection is now checked against the registry as it is.

A maker was at first logged in the reserve whenever a put waited for it. While storage was out, each takeover then left one more entry that nothing could free, and five tests of the reserve failed. On a full log, an owner now first shows that the storage takes a tiny put.
Storage that takes tiny puts and no objects still costs an entry for each takeover.
