# Bug 114: a host that starts on storage that takes no puts deletes nothing there

**Fixed.** Deletions no longer wait for a challenge, and the spares are gone ([object-identity](../object-identity.md)). Both tests that were expected to fail pass unchanged.
After a restart of the controllers and log servers together, older objects are held until a claim, which needs `--skip-challenge` on such storage. The rest of this file describes the earlier fixes.

The challenge of [bug 74](74-copy-of-a-running-cluster.md) caused it. It broke O11 of [the promises](../../docs/reference/promises.md), and lost nothing.

## How it showed

An independent review had the simulator's storage hold every put, restarted the host, and deleted a stream. Two minutes later all 20 of its objects were still there. Without the restart, none was.
Storage that is full, or over its quota, refuses puts too. Neither retention nor a deletion then makes room, so tiering stays stopped until an operator makes some. That was not run on a real disk.

## Cause

A starting host deletes nothing until it has put its challenge ten times and no other cluster has objected (`badge/challenge.rs`). With several file stores, only the first one counts.

## Fix

A challenge that one host has passed now counts for later hosts, for as long as the cluster has been running without a break (`claim.rs`).

Each renewal of the badge says, in the lowest bit of its nonce, whether its host had passed. A host whose own challenge has taken 20 s looks at that record in the registry.
It may delete if a log server that registered before that renewal takes it for a member. A copy's log servers register after all that the original wrote, and the original's refuse a copy's hosts, so a copy inherits nothing.
The host's own challenge goes on, and an objection still stops it.

No badge can be renewed without puts. So a host that has passed without them says so in the registry itself, and again whenever a log server has restarted.

Nothing is inherited if every log server has restarted since, as after a power cut. Such a cluster looks just like a copy of whole disks, and the two can signal to each other only by deletions.
So the storage keeps five tiny *spares* for that, four questions and a consent (`badge/spares.rs`). A host notes in its registry that it takes the next question, and deletes it. Every host watches the question that its own registry has as the next,
and deletes the consent if that goes. A host whose consent lasts ten seconds may delete. One question serves all hosts until every log server has restarted again, and new spares are made as soon as puts work.

While deletions wait for longer, `status` says `CANNOT DELETE` and why. `anabranch node claim-storage --skip-challenge` ends the wait. A claim alone does not, since a copy that has been claimed by mistake must still find a running original.

## What remains

The fifth whole restart, with no put since the first, waits for the operator. Of any number of rolling restarts in a row, only the first counts as one, if some host runs for 20 s before the last log server restarts. The first restart waits too if the storage has taken no put since the cluster's first ten seconds, when the spares are made.

Some such limit cannot be avoided. After a whole restart, a cluster cannot know that it is not a copy, whose original is running and reaches only the same storage. It must not delete until that original could have objected, and the original
can notice it only by a change there. A question that was deleted in an earlier run is no change. So each restart uses up an object, and the storage has only so many. Going ahead without asking would let a copy delete a running original's objects.

## Tests

- In `pipeline`, `a_host_that_starts_on_storage_that_takes_no_puts_deletes_what_is_not_needed` was expected to fail, and passes. `a_deleted_streams_objects_are_deleted_from_storage_that_takes_no_puts` is its control.
- `a_whole_cluster_that_starts_on_storage_that_takes_no_puts_deletes_what_is_not_needed` was expected to fail, and passes unchanged.
- `a_whole_cluster_that_starts_five_times_on_storage_that_takes_no_puts_deletes_what_is_not_needed` is expected to fail, at the fifth. The two tests after it have the status, the operator's step, and new spares.
- `rolling_restarts_on_storage_that_takes_no_puts_never_hold_deletions_up` has six rolling restarts.
- `cargo test -p anabranch-sim --test sim takes_no_puts` gives such storage to a copy. Both tests lose the original's objects if the log server's age is not checked, and one does if its answer is not.

## Cost

One bit of the badge's nonce has a meaning. No layout changed, and a host makes no further call unless its challenge is held up. It then asks the registry and the log servers every 20 s.

For the spares, every host reads a new record of the registry (`StorageSpares`) and one small object every 2 s. Deletions begin about 30 s after a whole restart on such storage. `ContainerReport` has a new field.
A host that has passed without puts writes to the registry once for each restart of a log server, until puts work.

## Attempt to break it

An independent review ran the tests above on 20 more seeds, and each did as expected. By reading, it found no way for a copy to inherit a pass, since a copy's log servers register anew. It tried no new fault. That was before the spares.

A later review found that each *rolling* restart used up a question too, so that deletions waited for an operator after six, though the cluster had never stopped. The argument above does not cover that, and holds only for whole restarts.
Hosts now hand their pass on. In the runs for [bug 74](74-copy-of-a-running-cluster.md#attempt-to-break-it), exactly five spares were left every time, and deletions went on after one more power cut without puts.

A further review ran seven rolling restarts in a row in 24 ways: with two or three hosts, hosts or log servers first, 1, 5 or 15 s between nodes, and with or without a minute between rounds. Deletions went on in 18, and in all with 15 s between nodes or in the runbook's order with the minute.
In the other six they stopped. A host looks for a pass only after 20 s, so a round in which every log server restarts before then counts as a whole restart. `quick_rolling_restarts_that_begin_with_the_hosts_never_hold_deletions_up` shows that, and is expected to fail.
A host could look as it starts, and remember the answer. That adds calls to every start, and was not tried. By reading, handing a pass on gives a copy none.
