# Bug 26: with the last hosts cut off from each other, a commit is never readable

## How it showed

A commit that needed a pull was answered, and could never be read, if its two hosts had no way to each other. Either host alone could have done everything.

## Cause

A pull went directly or through one third host, and tried for ever. One bad link gives no verdict, so nothing moved.

## Fix

Hosts report the pulls whose last call failed. Once one has failed for 5 s while both containers were served, the leader moves one of them to the other's host. An order of hosts that all pairs share decides which, so containers gather and do not swap. Both are then kept from going home for 10 s, and for twice as long after each relapse, up to 80 s.

## Tests

- `a_commit_becomes_readable_though_the_link_between_the_only_two_hosts_is_broken`
- `a_commit_becomes_readable_with_two_hosts_left_that_cannot_reach_each_other`
- `a_pull_goes_on_when_the_link_between_the_last_two_hosts_is_broken`
- `commits_become_readable_though_no_host_reaches_another_and_containers_go_home_once_they_do`

`the_cluster_is_not_called_whole_while_a_merge_cannot_reach_its_piece` held its merge back by this bug. It now turns moves off, as its neighbours do, and asserts all that it did.

## Cost

`HostReport` has a new field. While the link stays broken, containers go home every 80 s, and the next pull waits 5 s again. After it is mended, a drain or `node wait` may take up to 80 s more.

## What failed on the way

Nothing.

## Attempt to break it

An independent review ran `work_goes_on_whenever_a_working_set_is_left` at 400 fresh seeds, and found no pull that failed to end. Containers are not brought together on a full log. So it
flooded a 4 MiB log behind a pull that could not succeed, but the log did not stay full, since the later events were tiered.

It checked the changed test, which has the same assertions, limits and seed as before.
