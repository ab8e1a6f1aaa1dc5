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
| A container went to a host that could not reach long-term storage, and its readers waited 7 s for the verdict | All hosts probe the storage after a move. A container that is away from home leaves a host that waits while most are answered |
| A pull was relayed through a host that was known to be out of reach, and never through a sick one | It avoids the first, and tries the second after a failure |
| An owner without a quorum was given 5 s to roll to other log servers, though it had lost the registry and could not | It is not waited for |
| Evidence that came and went within one quarantine doubled it each time | That counts as one relapse |
| Lost packets may by chance spare most of a host's observers for seconds | A host is also slow if it is the common end of three bad links, its own probes included |
| All of a client's watches on the routes were at frozen hosts | A watch at a host that has fallen silent is replaced |

## What is left

In the test of random links, 13 of 40 fresh seeds missed a limit before these fixes, and 1 of 57 after them. Three of its first twelve seeds missed one too, before the rule for an owner without the registry. These causes remain:

- A container goes to a host without storage, and half of the hosts that report lack it too. Readers of a stage's output then wait 7 s.
- An owner has lost the registry and a quorum, while another log server is down or the leader changes. Writes then wait up to 4 s, since the loss of the registry takes 2 to 3 s to notice.
- `node wait` once took 15.9 s after the links were mended, where 15 s is allowed. That was not diagnosed.

The ten stalls with half of all links broken were not traced one by one. `work_goes_on_whenever_a_working_set_is_left` breaks up to half of the links for good. It passed at its 40 seeds and at 60 fresh ones, which is too few to show that they are gone.
`work_goes_on_among_distant_racks_after_long_outages_of_storage` adds racks, outages of storage, lost writes to the registry and security, and passed at 60 fresh seeds too.

## Tests

Expected to fail: `load_finds_the_nodes_that_still_work_when_random_links_break` in `cargo test --workspace --test pipeline`. Its limits are unchanged. It now goes on past its first twelve seeds until one fails.
`no_container_is_left_unserved_when_random_links_break` keeps what has been reached.

These were written with the fixes:

- `a_container_that_goes_home_stalls_no_client_of_a_gateway_that_cannot_reach_it_there`
- `the_clients_of_a_host_that_has_lost_only_the_controllers_soon_get_the_new_routes`
- `the_clients_of_a_host_that_cannot_learn_of_the_new_leader_soon_get_the_new_routes`
- `a_new_leader_does_not_wait_again_for_a_host_that_it_could_not_hear_as_a_standby`
- `load_soon_leaves_a_host_that_has_lost_the_registry_and_a_quorum_while_a_log_server_is_down`
- `evidence_that_comes_and_goes_within_one_quarantine_is_one_relapse`
- `host_whose_own_probes_are_late_is_found_before_most_of_its_observers_complain`, and `host_that_watches_three_slow_hosts_is_not_blamed_for_them`
- `clients_get_new_routes_though_their_gateway_and_their_first_watches_are_at_frozen_hosts`

They have not each been run without their fix. The fixes for storage and for pulls have no test of their own. The rates of the second and third cases above were not measured again.

## Cost

Each host makes up to ten more calls a second, and keeps a connection to every other host. Every move makes each host read one small object. A client may have six watches where it had three. The reply to a probe has a new field.

## What failed on the way

When a host's own probes first counted as much as those against it, two neighbouring hosts that stuttered together were never found slow. An earlier fix for the frozen watches only moved the failure to another seed. Routes were at first taken only from a host that followed the same leader, which left out a host that could not learn of a new one.

## Attempt to break it

None yet.
