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
| A standby that lacked one server of the log waited 3.4 s for the leader to roll, though the leader reached no servers | A leader says when it cannot roll |
| A standby that reached some quorum of log servers, but not the log's own, deposed a leader that was about to roll, and then could not take over | It holds back for 5 s |
| A container stayed for 1.6 s with a new owner that had no registry, because the leader had lately lacked a quorum | That allowance is not made for a host that cannot even claim the log |
| A host that had been down for over 3 s came up under a new leader and got a container, and a gateway had forgotten that it could not reach it | It is silent again until it answers |
| Two controllers that reached neither each other nor any one host took turns to lead, though only one could serve | One that has been deposed by such a rival writes a heartbeat to the registry in its next term, for 5 s and then while all containers are served. The rival does not claim meanwhile |
| A leader that had lost only the registry was replaced after 9 s by a standby that lacked some host, whose containers then failed over blindly | The standby first has the leader hand those over, and waits up to 30 s for that |
| A container failed over to a host that was known to have lost log servers | Hosts that have lost the fewest are tried first |
| Only hosts with a verdict reached a container's log, and they were tried after 5 s | They are tried as soon as the others have failed, if the owner cannot take the log over |
| An owner without a quorum was given 5 s to roll, though too few other servers answered it | It says so, and is not waited for |
| A leader whose hosts all lacked long-term storage kept leading, though a standby reached a host that had it | If some host is down, such a leader says that it lacks an owner, and the rule for that replaces it |
| That standby lacked a quorum of the leader's ledger | It asks the leader to avoid those servers, as it can ask it to vacate hosts |

## What is left

In the test of random links, 13 of 40 fresh seeds missed a limit before these fixes. Before the last four, 4 of 600 did (167, 227, 249 and 468), and those four fixes come from them. Those seeds now pass. Of 200 fresh ones, one still misses (1017), which is too few to show that the rate has fallen. These cases remain:

- At seed 1017, two controllers that had no host in common each deposed the other once while it served, since neither had yet had a rival, and so neither wrote heartbeats. Commits waited for 8 s. A leader now writes heartbeats whenever some controller does not follow it, which ended the duel.
  Later changes drew other links at that seed, so a test makes such a split by hand. It stalled for 8 s at each of three seeds. In the one that was traced, the last move came 4 s after the split.
  So most of the stall comes after the duel. Probably the clients keep the routes of the side that lost, whose hosts hear of no later ones. [That was the cause](#the-clients-of-the-side-that-lost).
- If no other host can take a container from one that the standby lacks, the change of leader is only put off by 30 s, and then stalls that container as before.
- A leader that lacks both the registry and an owner for some container tells standbys only the first, so it is replaced some seconds later. This is from reading.

With half of all links broken, 20 of 400 runs were still stalled after 120 s. Each was checked against the ledgers that were open at the end.

- In 19, there was no controller that reached the registry and a quorum of its ledger, and also, for each container, a host that reached the registry, storage and a quorum of that one's. Three other log servers that work are no help, since the missing members may hold acknowledged entries.
  Six of them were traced. The test's "working set" is therefore not enough for progress once a cluster has more log servers than copies.
- In one, two controllers reached neither each other nor any one host, and only one had hosts that could serve every container. The heartbeat is for that.

`work_goes_on_whenever_a_working_set_is_left` has three log servers, so its working set is enough. It breaks up to half of the links for good, and passed at 400 seeds.
`work_goes_on_among_distant_racks_after_long_outages_of_storage` adds racks, outages of storage, lost writes to the registry and security, and passed at 60 fresh seeds before the last nine fixes.

## Tests

In `cargo test --workspace --test sim pipeline::`, `load_finds_the_nodes_that_still_work_when_random_links_break` passes with its first limits and seeds. Any change to the store draws other links at those seeds, and may meet an open case.

`load_soon_settles_on_one_of_two_controllers_that_have_no_host_in_common` passes with its first limits and seed, though [not at every other](#the-second-search).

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

The last nine fixes have these, in the table's order:

- `a_leader_without_log_servers_is_soon_replaced_by_a_standby_that_lacks_one`
- `a_standby_that_could_not_take_the_log_over_does_not_depose_a_leader_that_is_rolling`
- `a_container_soon_leaves_a_new_owner_without_the_registry_though_the_leader_has_had_to_roll`
- `a_host_that_was_long_down_stalls_no_client_of_a_gateway_that_cannot_reach_it`
- `a_controller_whose_hosts_can_serve_nothing_does_not_keep_deposing_one_that_it_cannot_hear`
- `a_leader_without_the_registry_is_replaced_without_a_stall_by_a_standby_that_lacks_a_host`
- `a_container_fails_over_to_a_host_that_has_lost_no_log_server`
- `a_container_soon_goes_to_a_host_with_a_verdict_if_no_other_reaches_its_log`
- `load_soon_leaves_a_host_that_has_no_log_servers_to_roll_to_while_a_log_server_is_down`

The fix for pulls has no test of its own.

## Cost

Each host makes up to ten more calls a second, and keeps a connection to every other host. Every move makes each host read one small object. A client may have six watches where it had three. The reply to a probe has a new field, and a leader one more standing.
If a quorum of the controller's ledger has been declared lost, the takeover that gives it up begins up to 5 s later.
A leader writes to the registry every 0.8 s for as long as some controller does not follow it. If it dies, a standby that never heard it claims 1.6 s later. Clients that reach only the rival's hosts get no turns.
A leader without the registry is replaced up to 30 s later, and a host that the standby lacks gets a verdict meanwhile. The record, the call `Vacate` and that verdict are new.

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

The tests of the last nine fixes each fail without theirs. An independent review read the last five, and ran the split above against the heartbeat.
The fifth had broken the older test `container_whose_log_only_a_silent_host_reaches_does_not_go_back_and_forth`: a host that had been found silent got a container on its last word, though it might be frozen.
It must now have reported since the failed takeover began. No one else has attacked that repair.

Each of the first four tests in the first list above, and of the last three, fails when its fix is turned off. So does the fifth, without the quicker notice of a lost registry. That was not tried for the others.
Only read: routes are taken only from a process that has shared a leader with the caller, which no process of a copy of the cluster has.

A later review only read the changes to standbys, to the relay, and to moves from a host without the registry. It found no wait without an end, and nothing that safety depends on.

## The clients of the side that lost

A trace confirmed that clients kept routes which listed only hosts that had lost the leader. They asked one further address every 3 s, and so stalled for 11 s. Asking unlisted addresses first still left 9 s, and was not kept.
A host that has been fenced, and has no news of it 250 ms later, now says that it is cut off, and its clients ask other hosts at once. In the test, from 3 s after the split, the longest write fell to 167 ms and the longest read to 1.6 s, where 100 ms is allowed.
A subscription was still refused with `NotOwner` there. That was thought to explain the read, and was a wrong guess.

## The second search

A trace showed that clients change sides twice. The old leader first moves all containers to its own hosts, and clients leave the others. A second later a standby takes over, and moves them all back.
A client that had searched for a sound host then had to wait 2 s for each host that it had asked. A search could also end at a host that found itself cut off a few milliseconds later.

Each row gives the longest write, read or commit from 3 s after the split.

| change | seeds that miss | longest wait |
| --- | --- | --- |
| None | 8 of 8 | 7.5 s |
| (a) Such a host tells readers and relayed writers too that it is cut off | 8 of 8 | 6.4 s |
| (a), and (b): it also tells those who call the controller | 8 of 8 | 7.4 s |
| (a), and new routes end the wait between searches. Not kept, since changing routes would lift the limit on dials | 6 of 8 | 1.9 s |
| (a), (b), and four dials on credit, with 250 ms between searches | 3 of 16 | 4.4 s |
| (a), (b), and (c): the same with 500 ms. **Chosen** | 2 of 16, and then 4 of 24 fresh ones | 0.9 s |
| (b) and (c) | 1 of 8 | 0.5 s |
| (a) and (c) | 1 of 8 | 0.2 s |

So the gain comes from (c). Neither (a) nor (b) shows one while the other is there, and (c) was not run alone. They are kept for clients that only read, or only call the controller.
A client's long-run rate of dials is unchanged, but it may make four more at the start. That has not been measured with 40,000 clients.

In the one miss that was traced, a client was told three times that its host was cut off before it searched again. It had probably used up its credit.
A standby that did not replace a leader which still serves would save the second change of sides. It would have to wait for a heartbeat at every failover, so that was not tried.

## Since stand-ins

The split missed at 4 of 24 seeds, with a last wait that ended up to 5 s after it. `load_settles_within_three_seconds_of_every_such_split` tries seeds until one misses, and is expected to fail.
