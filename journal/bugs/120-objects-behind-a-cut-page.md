# Bug 120: a copy of the storage was called whole though it lacked old objects of a stream with a retention

This is fixed. It could lose acknowledged events.

## How it showed

An independent review of [bug 11](11-old-copy-of-storage.md)'s fix found it by reading. In the simulator, a stream's retention had cut into a page of its index, and the hosts were restarted on a copy that lacked an object with retained events.
`node wait` ended and `status` named nothing, which is the runbook's sign to retire the old storage. New objects were put into the copy too.

## Cause

The checks and the manifests went by what a container knows without reading pages. Of a partly truncated page, that is only the object which holds the page. The older objects that it refers to were left out, since some of them have been deleted.
A page covers 256 extents or more, and a sealed segment has one page for all. So a stream that retention was truncating usually had such objects. The collector did read those pages, but what it found missing was put through the same filter.

## Fix

A container remembers where each stream's objects begin, as its pages have shown (`Floors`, in `container/collect.rs`). The check after a takeover reads the cut pages before it lists, and each round of collection moves that point on before it deletes.
The checks and the manifest include all from there. A new owner that has cut pages leaves the last owner's manifest in place until storage has answered.

## Tests

These are in `containers`, and fail without the fix:

- `a_copy_that_lacks_an_object_behind_a_partly_truncated_index_page_is_not_called_whole`
- `nothing_is_put_into_a_copy_that_lacks_an_object_behind_a_partly_truncated_page_of_a_container_without_an_owner`

`the_manifests_list_just_the_objects_that_retention_keeps_while_nodes_fail` holds the manifests against the storage amid power cuts, pauses and outages. It passed on 162 seeds.

## Cost

The check after a takeover reads the cut pages, which the collector did five seconds later. No format changed.
A new owner cannot tell which objects lie behind a page that is itself damaged or given up, so it does not look for those. Readers cannot reach them either.

## What failed on the way

Nothing.

## Attempt to break it

An independent review read the fix, and found no hole. Another ran 12 seeds with scales, commits, pages of two to eight extents, and a retention that cut at random.
It restarted the hosts without each of the 133 remaining objects in turn. Each was named as missing, and the cluster was whole once it was back. That test is not kept.
