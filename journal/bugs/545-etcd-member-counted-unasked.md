# Bug 545: `status` counts a member of etcd that has lost its peers

An independent test of the operator's tools found it, on real processes.

## How it showed

`status` said that any zone's loss would be survived. Stopping one stopped writes, since etcd had no quorum.

## Cause

A member counted unless a fault was on record, and only the member in use was ever probed. The quorum's size came from `--registry`.

## Fix

A status probes every member, and counts those that answer, once each by id. The size comes from etcd's own list.

## Tests

`only_members_that_answer_a_probe_count_towards_the_quorum_that_etcd_itself_needs`.

## Cost

Two small reads of each member for each status, which already lists three folders and asks every log server. A silent member holds a status up for one second. Hosts' monitors send none.
