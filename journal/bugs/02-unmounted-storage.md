# Bug 2: storage that is unmounted under a running host swallows events

## How it showed

The mount of a long-term folder went away, and left an empty one. Hosts put objects there, and truncated their logs. When the mount came back, it hid the only copies. Nothing showed it.

## Cause

A host looked for the storage's badge once, as it started, and trusted the storage for ever after.

## Fix

Every put is conditional on the badge (`LongTerm::put_beside`). For a folder and for a file store, the look and the put go through one open handle on the folder, so a mount that goes and comes back between them cannot part them. For S3, which has no mounts, the look comes just before the put.

While the badge is missing the storage is unavailable. Uploads are tried again, and the events stay in the log. A read says "unavailable" and not "does not exist". A listing fails, and a deletion does not count as done.
`status` says `CANNOT TIER` and why, and `AnabranchStorageNotRecognized` fires. All of it ends unaided when the storage is back.

A listing goes through the same handle as its look for the badge (`LongTerm::list_beside`), and a read says "does not exist" only if such a listing lacks the object. They used to look in calls of their own, and a mount that flapped between those gave false answers.
A deletion still does, so such a mount can leave garbage until the next listing.

## Tests

- `cargo test -p anabranch-cli --test cli absent_folder::`, and `--test cli operators::storage::`: the reproductions. A run with a real `umount` read 0 of 2,000 events before the fix, and all of them after it.
- `cargo test -p anabranch-host --lib badge`: every kind of call on an empty folder, and a mount that flaps under puts, reads and listings.
- `cargo test -p anabranch-storage --test storage conformance::`: a real folder that keeps changing places with an empty one, as a directory and under a file store.
- The storms of `pipeline` and `redelivery` now lose the mount, and require that nothing is put under it.

## Cost

One more small read before each put to S3, beside each deletion, and before each listing of S3. A read of a missing object costs a listing, and a listing of a folder needs `/proc`. A put to a folder or a file store takes no further round trip.
The file store's protocol changed (`Put::beside`, `List::beside`), and so did `ContainerReport`.

## What failed on the way

Looking for the badge before and after each put was rejected without being tried, since a mount can go and come back between the two looks.

## Attempt to break it

An independent review read each kind of storage for a put that could pass the badge, and found none. It ran the reproductions again, and the attack on renewals that [bug 11](11-old-copy-of-storage.md) describes.
A false "does not exist" needs the mount to be away for both reads and back for both looks for the badge. That has since been fixed.
A later review, on real processes, swapped a file store's folder with an empty one and back 2,695 times in 30 s, under writes and reads. Nothing was put into the empty one, no object was called missing, no read failed, and all 50,000 events were read afterwards.

It checked the change to the storms that lets a host stop for want of the badge. That excused any host from the mount's loss to the end of the run. It now excuses only one that started before the mount came back.
