# Bug 1722: members of etcd that were added, moved or learners were miscounted

This bug is **fixed**. It lost nothing.

| the member | what happened | cause | fix |
| --- | --- | --- | --- |
| a learner | It counted as a fourth voter that is down, so no zone was called spare | `isLearner` was not read | Learners are dropped as the list is read |
| added | Running nodes did not connect to it. One that was given a lone member lost etcd with that member | The list was read again only after an election or a broken connection, and an addition brings neither | The member in use is asked every 30 s, and a status takes in the lists that it reads |
| moved, with its data | Running nodes never looked for it | Its last answer at the old address made it pass for a named member | Only an open connection shows where a member is |

## Tests

The four of `registry::members::`, on a real etcd.

## Cost

One more request from each process every 30 s, which a member answers without its peers. An address in `--registry` that a member has left is shown as a problem until the leader is restarted without it.
