# Bug 2694: a power cut emptied the certificates

An independent test found it. After a power cut soon after its first start, `anabranch up --secure` did not start again.

## Cause

Keys were synced, and certificates were not. Both were written in place, and so was the administrator's token. An empty `ca.pem` counted as an authority.

## Fix

One function, `whole_file::replace`, writes all of these and the position file: to a draft, which is synced and renamed. Their folders are then synced too. An authority whose certificate an earlier release has left empty gets a new one for its key.
The command's other files are the nodes' logs, which nothing rests on, and journals, objects and the registry, which were already synced.

## Tests

`a_file_is_never_written_in_place_and_keeps_its_links_and_permissions` and `certificates_that_a_power_cut_has_emptied_are_made_again_under_the_same_key`. No test in the suite cuts the power under these files.
