# The tests of upgrades run with the default of two containers too

They had pinned one container for each host. So had the Python tests of 0.2.0's and 0.3.0's data, since `anabranch up` does. No one else has checked this yet.

| tests | change |
| --- | --- |
| `upgrade::{crashes, deployed, old_clients, storage}` | Each test that reads events runs twice: with one container and all its old assertions, and with the default. |
| The same, with the default | A description is compared without what later scales have added, and a scale may give a later epoch. `deployed` also waits until a segment has moved, and then checks everything again. |
| `nothing_is_lost_when_everything_is_killed…` | It watches only the release's logs for each step. A new container's log has no ledger at first, and would end the wait too early. |
| `await_total`, in `storage` | It waits for as many containers as the hosts have, where it waited for two. |
| `upgrade::refusals`, and the test of refused nodes | They run with the default. No host of theirs serves an event. |
| `test_released.py` | Two new tests start each node by itself, with the defaults. The older ones only share helpers with them. |

The four tests that failed with two containers did so by the assumptions in the third and fourth rows, and the product needed no change.

`scripts/bench-ceiling` fails again if no rate passes.
