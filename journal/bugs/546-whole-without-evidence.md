# Bug 546: `node wait` calls an unsound cluster whole

Independent tests of the operator's tools and of zones found it, on real processes, in three ways.

## How it showed

The cluster was called whole with two copies after a removed log server's successor failed to start, with unclaimed storage, and with an object in the wrong file store.

## Cause

The census wanted only as many copies as there were machines. The claim showed only once a put had failed. The listings of all file stores were joined, though a read asks one.

## Fix

A status has a `node_down` problem while the log servers that have joined cannot hold all copies. A drained server still counts there, since the operator meant that.
A host's check of storage requires the claim. A listing keeps only the objects that belong to the store that was listed.

## Tests

`a_cluster_is_not_whole_while_a_removed_log_server_has_no_successor`, `a_cluster_whose_log_servers_start_on_copies_of_their_files_tiers_once_its_storage_is_claimed` and `an_object_in_another_place_than_its_own_is_not_listed`.

## Cost

`node wait` never ends in a cluster that is run with too few log servers on purpose.
