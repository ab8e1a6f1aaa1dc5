# Bug 178: an original can refuse its own storage after a copy has run there

## How it showed

The storm of copies found it at seed 7008816, after 8,834 fresh seeds had passed.
The copy renewed the storage's badge three times, and lost power. The original was then given `--accept-foreign`, and found that one place lacked the badge that it had adopted. It stopped collecting, and its host refused the storage when it restarted. No event was lost.

## Cause

The copy had put its fourth badge in only one of two places. The original adopted the newest badge that the listings of all places had. But the simulator's file stores share a folder, so each listed the other's object too.

The copy's renewals were no fault. It said that the storage was unclaimed until 4.43 s, when the storm gave it a home, as a copy of whole disks has. It put its first object at 4.59 s, and a renewal follows only a put.

The wider cause was that badges had been left out of the rule for objects, by which a history counts on and deletes only what it has made. Reading the code for that gave three more cases.

- After 16 renewals, an unclaimed copy deleted the badge that the original's registry named.
- A copy from before the first badge made a first badge of its own, and deleted the original's as the loser of a race. The original then refused the storage.
- A host that was paused for 16 renewals could put a badge on top of one that the registry had yet to name. If both hosts then died, the storage was two generations ahead, and hosts refused it.

## Fix

- The registry names a badge only after one of its own hosts has put that badge in every place. `--accept-foreign` makes a new badge of the newest generation that any place has.
- A host deletes only the badges that its own process has put. Those that a restart leaves behind are deleted once the cluster is known to have had no break, or has been claimed.
- A renewal that does not find the named badge reads the registry again before it builds on a later one.

A renewal now takes one put and one deletion in each place. It also took a read and a listing.

## Options that lost

| option | why not |
| --- | --- |
| Only filter the listings by place | It is done too, but alone it leaves the other three cases. |
| Give the new badge the generation *after* the newest | Every host acts on an acceptance. Each would build on another's half-put badge, and a loser that died could leave the storage two generations ahead. |
| Never renew the badge, and rely on the manifests | It would delete about 200 lines. But two hosts that are given two complete copies would divide the objects between them until the next takeover, and a host would start on an old copy. |

## Tests

`cargo test -p anabranch-host --lib badge::tests::copies` has a partly put badge in either place, and both kinds of deletion. The paused host has no directed test. The storm's seed is kept in `seeds`.
