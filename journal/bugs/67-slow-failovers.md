# Bug 67: failover misses its time limits at some seeds

This bug is **open** in part. Nothing is lost or repeated in any of these runs.

## How it showed

- With up to a quarter of all links among the nodes broken at random, some writes, reads and stages still wait after the first 3 s, where the test allows 100 ms for a write.
- A host that loses one packet in twenty was found slow after 3.75 s, where 3 s is allowed, at one seed in 24.
- With three hosts of nine frozen at once, a client stalled for 3.06 s, where 3 s is allowed, at one seed in 100.
- With half of all links broken, 10 of 300 seeds stalled for 200 s.

## Causes and fixes

Most of the stalls were one timeout that began only when another had ended.

| cause | fix |
| --- | --- |
| A gateway found that it could not reach a host only when a move made it need that link | Each host calls all the others in turn, so it knows beforehand |
| A host that had lost the leader kept old routes, and so did its clients | It takes later routes from the hosts that it probes, if they have shared a leader with it |
| A new leader gave the full timeout to a host that it had long been unable to hear as a standby | That silence counts, and one missed try is enough |
| A container went to a host that could not reach long-term storage, and its readers waited 7 s for the verdict | All hosts probe the storage after a move. A container that is away from home leaves a host that waits while another is answered promptly |
| A pull was relayed through a host that was known to be out of reach, and never through a sick one | It avoids the first, and tries the second after a failure |
| An owner without a quorum was given 5 s to roll to other log servers, though it had lost the registry and could not | It is not waited for. The loss is noticed a quarter of a timeout after a watch on the registry fails |
| A gateway dropped its check of a link when that host was declared down, and a new leader then gave the host a container | A host that is declared down counts as silent until it answers |
| Evidence that came and went within one quarantine doubled it each time | That counts as one relapse, and adds nothing to a real one. It had made `node wait` take 16 s |
| Lost packets may by chance spare most of a host's observers for seconds | A host is also slow if it is the common end of three bad links, its own probes included |
| All of a client's watches on the routes were at frozen hosts | A watch at a host that has fallen silent is replaced |

## What is left

In the test of random links, 13 of 40 fresh seeds missed a limit before these fixes, and 4 of 240 with all or all but the last of them. One of the four was the slow `node wait`, which the last fix is for. These remain:

- The leader cannot reach a quorum of any log servers, and each standby lacks one server of its log. A standby then waits for the leader to roll to others, and commits stall for 6 s. A leader could say that it cannot roll.
- A leader without the registry is replaced after about 10 s, by one that cannot reach some host. Writes then stalled for 0.8 s. A directed test did not reproduce that.
- The leader and two owners lost the registry and log servers together. A write waited until 3.1 s, which is 5 ms too long. That has no test.

The ten stalls with half of all links broken were not traced one by one. `work_goes_on_whenever_a_working_set_is_left` breaks up to half of the links for good. It passed at its 40 seeds and at 60 fresh ones, which is too few to show that they are gone.
`work_goes_on_among_distant_racks_after_long_outages_of_storage` adds racks, outages of storage, lost writes to the registry and security, and passed at 60 fresh seeds too.

## Tests

In `cargo test --workspace --test pipeline`, `load_finds_the_nodes_that_still_work_when_random_links_break` passes with its first limits and seeds. Any change to the store draws other links at those seeds, and may meet an open case.

Expected to fail: `a_leader_without_log_servers_is_soon_replaced_by_a_standby_that_lacks_one`.

These were written with the fixes:

- `a_container_that_goes_home_stalls_no_client_of_a_gateway_that_cannot_reach_it_there`
- `the_clients_of_a_host_that_has_lost_only_the_controllers_soon_get_the_new_routes`
- `the_clients_of_a_host_that_cannot_learn_of_the_new_leader_soon_get_the_new_routes`
- `a_new_leader_does_not_wait_again_for_a_host_that_it_could_not_hear_as_a_standby`
- `load_soon_leaves_a_host_that_has_lost_the_registry_and_a_quorum_while_a_log_server_is_down`
- `evidence_that_comes_and_goes_within_one_quarantine_is_one_relapse`, and `evidence_that_came_and_went_does_not_lengthen_the_quarantine_for_a_first_relapse`
- `host_whose_own_probes_are_late_is_found_before_most_of_its_observers_complain`, and `host_that_watches_three_slow_hosts_is_not_blamed_for_them`
- `clients_get_new_routes_though_their_gateway_and_their_first_watches_are_at_frozen_hosts`
- `a_container_soon_leaves_a_new_owner_without_storage_though_most_hosts_lack_it`
- `a_container_that_has_failed_over_stays_when_long_term_storage_is_slow_for_all`
- `a_host_that_was_briefly_down_stalls_no_client_of_a_gateway_that_cannot_reach_it`

The fix for pulls has no test of its own.

## Cost

Each host makes up to ten more calls a second, and keeps a connection to every other host. Every move makes each host read one small object. A client may have six watches where it had three. The reply to a probe has a new field.

## What failed on the way

When a host's own probes first counted as much as those against it, two neighbouring hosts that stuttered together were never found slow. An earlier fix for the frozen watches only moved the failure to another seed. Routes were at first taken only from a host that followed the same leader, which left out a host that could not learn of a new one.

## Attempt to break it

An independent review ran the first fixes at other seeds. Random links missed a limit at 2 of 72. The lossy host passed at 48 of 48, and the three frozen hosts in 120 runs of 120.

It found five faults, and mended them. No one else has tried to break those changes.

- Both of those seeds had a gateway that had dropped its check of a link.
- A gateway forgot that a host was silent if the host came up during its last call to it.
- One relapse could count as two.
- A terminal on a congested network opened one connection too many, and an older test failed. Its watch at a host to which it was still connecting had been replaced.
- Where storage was slow for all, a container that had failed over was moved again, because its host was the last to be answered.

Each of the first four tests in the list above, and of the last three, fails when its fix is turned off. So does the fifth, without the quicker notice of a lost registry. That was not tried for the others.
Only read: routes are taken only from a process that has shared a leader with the caller, which no process of a copy of the cluster has.
