# Changes to older tests

An independent review checked these changes since 52adcb5, which no bug's file covers. It only read them, unless it gives figures.
The changes since 441d3de7 have [a review of their own](changed-tests/review-of-compression-stages-and-crowds.md).

## The waits after a throttle

`a_throttle_causes_no_storm_of_retries_and_soon_after_its_end_writers_wait_as_usual` now measures its two seconds on disks that have no slow operations. Its limit, seed, load and throttle are the same.
That does take a fault away, so the review counted the seconds whose p99 was over the limit, of 20 on each of six seeds.

| | With no throttle | After the throttle |
| --- | --- | --- |
| Usual disks | 8 of 120 | 7 of 120 |
| Steady disks | 0 of 120 | 0 of 120 |

So the old test failed as often without a throttle, and was wrong. The new baseline is never higher than the old, so the limit is as strict. It would not show a throttle that only left writers more exposed to slow disks.

## A datagram is late at 35 ms

This change to the client made `no_write_waits_over_50_ms` pass with its limit unchanged. By reading, it only has the routes watched sooner. When a client enquires or gives up is still reckoned from when it sent the datagram.
The cost is that a terminal whose writes take 35 to 50 ms now keeps up to three watches open, as slower ones already did.

## The rest

- The marks of bugs 36, 54, 57 and 59 in `hostile` have the same limits, and excuse fewer failures. `known_bug` still lets a test pass if its bug does not show.
- `a_journal_of_an_unknown_version_is_refused` still offers the next version, and requires both numbers in the error.
- In `security/cases.rs`, fewer tokens may join another's group, and each is still tried.
- The ledger's model only renamed the rule in `four_of_five_lacking_an_entry_does_not_prove_it_absent`.
- The simulator's storms have more faults. They excuse a read that is not intact, and a host that stops for want of the badge, only in runs that had the new fault which causes it.
- The audit's storms keep their full load and their limit for a stall. An unreadable event is excused only while a scenario says that it has taken objects away.
- The other lines that tests have lost are new fields and arguments, and helpers that two tests now share.

## Changes since 41a8a51

Another independent review, which wrote none of them, read every line that a test has lost since 41a8a51. That covers the test programs, the unit tests, the simulator, the audit, the fuzzers and the planted bugs.
No test of the Python package lost a line, and no workload changed. It ran only the tests that it changed, and planted no bug. **Each change is as strict as before, with the same limits and seeds, unless its entry says otherwise.**
A test that only lost its mark as a known bug is not listed.

### Three that had become looser, and are restored

A later review read the first and the last of these restorations against the tests as they were. The first again covers every number that the old storms required to be skipped.
The last leaves the older test's steps and limit as they were, and adds a case. Both are as strict as before.

- **Used numbers in the storms (bug 16).** A flushed number among a name's last eight had to be skipped, whatever its key. The storms came to excuse a refusal as "too old" for any number with two keys, however recent.
  Such a refusal is again a failure for the last eight that were saved when the writer was opened.
- **Renewals of the badge (bug 74).** `no_host_takes_the_right_storage_for_an_old_copy_whatever_befalls_the_renewals` sets the registry back, and a host now starts after that only in a read-only cluster. So the test declared one,
  which turned the new refusal of newer storage off for all its faults. `no_host_takes_a_sound_registry_for_a_stale_one_whatever_befalls_the_renewals` has the same seeds and the other faults, in a cluster that is not read-only. Two reviews found this separately.
- **A probe that is stuck at a relay.** Before dcad29c, a unit test required a writer to go on beside a probe that was never answered, with no other news. Commit 7562e4a tests a stuck probe again, but in both of its tests
  the routes change. `appends_resume_within_three_seconds_though_a_probe_is_stuck_at_a_relay_and_no_container_moves` has the other case, in which writers wait 1.5 s. The unit test itself cannot return, since a writer now has one probe at a time.

### No second try with a larger budget

Commit 79978e1 had `pipeline` and `redelivery` restart the log servers with larger budgets, and wait again, when their time was up and the snapshots had outgrown the budget. That could hide a hang.
Commit 4af8870 takes out exactly that, and the draws and the time limit are as they were. The one more named writer that 79978e1 gave secure runs stays, since the refusal that it avoids is a documented quota.

Without the second try, 850 `pipeline` seeds and 230 `redelivery` seeds, from 650000 and 660000, all passed. That is too few to meet the [stalls of the harshest draws](bugs/23-reserve.md), which remain, and now fail a soak.

### Tests that required something else

| bug | change |
| --- | --- |
| 11 | `an_older_object_that_is_missing_is_named_and_stops_tiering_until_it_is_there` required the opposite, which was what was left of the bug. It has the same fault, and still requires the object to be named and every event to be read. |
| 16 | `lives_that_write_at_once_count_exactly_unless_they_are_too_many_and_never_count_too_much` requires that some event is left uncounted, and with terms none was. It runs as before, with shared marks, and a new test has the same steps with terms. |
| 16 | `three_containers_that_are_full_of_the_largest_names_fit_in_a_log_servers_budget` builds a larger name, since numbers in tens now take almost no room. Its limit is the same. |
| 16 | The storms give any replayed number another key. An event that got two keys before it was saved may appear under either, once, and is left out of the check that an author's events for a key are in order. The storms had no such event before. |
| 16 | The two unit tests of the eight ranges went with that code. `wire/used_numbers/tests.rs` holds its successor to a model. |
| 36 | `a_head_that_would_swell_is_not_decoded_and_an_impossible_length_is_not_awaited` took an append to be 10 bytes. It now divides by the encoded size, so the head is still as large as a frame allows. |
| 51 | A node with no name of its own used to let in any `Host`, and the test in `http/src/origin.rs` said so. It now requires a refusal. |
| 65 | The storms forget a segment within a second of its being emptied, and must reach `segments_forgotten`. That setting is derived from another, so no seed draws anything new. |
| 73 | In `unwitnessed.rs` the second commit is now refused in the old scenario, so case 3 and its control also run with a lost roll, where it is not. The cluster must become read-only even if the commit is refused. Case 1 also requires the reason for the wait, and puts the newest registry back. |
| 74 | `the_storage_is_still_taken_when_the_registry_has_gone_back` first requires the new refusal, then declares the cluster read-only, and goes on as before. |
| 74 | `a_container_that_waits_for_a_log_server_stays_until_another_host_reaches_that_server` took container 0 to be on the first host, which depends on which host registers first. It now asks which host has it. |

### The same steps in another form

- **New fields and arguments.** Tests give a token's id to `OnBehalfOf` (bug 58), `preview: false` to `Subscribe` (54), an empty `obeyed` to a receipt or an outcome (73), `is_urgent: false` to `Obey` (101), and no witness to a listing (2).
  They give an empty permit to a shadow's append, no name to `Order::Create`, and to a detour its segment's container as `home` (36). A flush has its new form, and names its opening (16 and 95).
  The throttle's and the admission's unit tests call the new signatures (80). The simulator's `revoker` ignores the hosts that `revoke_token` returns, and its tap knows the longer hello (74).
- **Models.** The model of the store in the writers' tests has terms and used numbers, and a life that asks for a term is given one before it sends (16 and 95).
- **Shared functions.** The steps of older tests in `workers_behind.rs`, `restored_copy.rs`, `control/reserve.rs`, `control/lasting_faults.rs`, `old_segments.rs`, `truncated_since_backup.rs` and `write_back.rs` moved into functions that new tests share.
  The older tests pass values that change no step. `old_segments_in_storms` has three more seeds, of which two are secure, and its first ten are as they were.
- **Journals of four files.** A log server now needs room for eight (bug 23). The log server's own rig and the client's test cluster set `least_files` to 4, so that their budgets and files stay as they were.
  So they allow a smaller journal than the command does.
- **Lists of calls.** `security/cases.rs` has each new call, and `security/read_only.rs` counts `GetSuccessors` among those that change nothing.
- **The audit.** The code that starts nodes moved to `cluster/launch.rs`, with the same flags. `lost-piece` also requires a commit and a cut of another stream while its merges wait, and the storage's conformance tests also list beside a witness.


### Planted bugs

These follow the lines that they edit, and by reading plant the same fault: `reads-without-a-barrier`, `no-headroom-for-receipts`, `replies-are-free`, `waiting-request-forgotten`, `pull-never-relayed`, `http-quota-ignored`,
`routes-watched-at-one-host`, `ticket-of-a-revoked-token`, and three for the throttle and its lanes. `relay-shares-stamps` has a second edit, since a relay now keeps clients apart.
`open-marks-not-asked-for` is replaced by `used-numbers-ignored`, since an opening no longer goes by the marks of a stream of several segments.

### Bugs 63 and 67

For a while, two tests went on to further seeds until one failed, and then passed as known bugs. Two reviews rejected that, since it would have excused a failure at every seed, and it is gone.

- **Looser, and not restored:** `nothing_moves_when_the_whole_cluster_is_short_of_cpu` is an ordinary test again, with the same fault and limits, and the three seeds of its reproduction. At 41a8a51 it had 120 seeds, and was expected to fail.
  The bug showed at about one seed in twenty, so three prove little. With the last fix 40 seeds have passed, and all 120 have not been run. A directed test holds the one cause that they found.
- `load_finds_the_nodes_that_still_work_when_random_links_break` is an ordinary test, with the limits and twelve seeds that it had before 0226dc8. Its stand-in had the same seeds and faults with wider limits, and is gone.
  About one seed in sixty still misses a limit, so a change that shifts the seeds can make it fail. That is [bug 67](bugs/67-slow-failovers.md).
- `load_soon_leaves_a_host_that_has_lost_the_registry_and_a_quorum_while_a_log_server_is_down` has the usual limits, where it allowed 4 s.
- The planted bug `quarantine-never-grows` follows the line that it edits.

### Bug 106

Two tests that came with bugs 16 and 95 now look at the new allowance. `numbers_that_are_not_acknowledged_count_against_the_quota_until_they_are` counts it, and also requires that a flush empties it.
`another_openings_scattered_numbers_are_kept_unless_the_room_is_needed` fills it with bursts, where it filled the quota with names. Its assertions are the same, and so are the storms' limits.

### Bug 74, the strict rule

A node without the registry no longer admits an unknown caller. These tests came with the first fix of bug 74, after 41a8a51, and stated that it did.

- **Requires less progress:** the control in which a new process took over on log servers that all lacked the registry required the very admission that let a copy fence the original.
  It is replaced by `a_new_process_takes_over_while_a_minority_of_the_log_servers_lacks_the_registry`, with the same limit, and `a_new_process_takes_over_on_log_servers_that_lacked_the_registry_once_they_have_it_again`. That is the fix's cost.
- `a_copy_gets_no_log_from_servers_that_lack_the_registry_nor_when_it_is_back` is stricter than the test that it replaces, which let the copy store entries until the registry was back.
- `a_copys_leader_that_calls_a_host_without_the_registry_does_not_make_the_original_read_only` has a new name, and the same steps, times and seed.
  It required that a caller had been admitted in doubt, and now that an unknown one has called a node without the registry.
- Bug 68: the tests in `truncated_since_backup.rs` give their shared body a `Twist` where they gave a flag. Their seeds, steps and checks are the same. An independent review read this, and agrees: the older tests draw the same numbers.

### Bug 52, followers that outgrow their room

`a_follower_whose_stream_outgrows_the_room_for_readers_is_told_to_try_again_and_misses_nothing` took the first of its 64 followers to be one that is turned away. That depends on the order in which they hear of the scale,
so it failed when the simulator's draws shifted. Commit 2a56b8e has it judge all of them: each gets the event, or is told to try again and then gets it from its position.
An independent review found that stricter than before, with the same seed and load, but wrong in one number. It required more than 32 to be turned away. There is room for 64 readers, and each follower counts as two after the scale,
so exactly 32 may stay, and in one run they did. The review made it at least 32, which is what the limit on readers implies. The first test required one. A second review agrees: 257 segments count as two readers, so at most 32 followers can stay, and nothing requires fewer.

### Bugs 16 and 95, old numbers
No older test's limit, time, workload or seed changed.
An independent review read each change, and found all but one at least as strict as before. The storms' last step asks less after retention, as it must, but it spares only pages, and then requires that those go too.
The review made the fuzzer's clients send the new call as a stream, as the library now does. A check found that looser, and it is repaired below.

- Four tests lost their marks as expected to fail. `thirty_processes_…` also requires that all 6,000 events are acknowledged and stored.
- `old_irregular_numbers_are_skipped_in_a_true_replay_and_never_stored_again_under_another_key` required that an old number with another key is refused, which was the bug. It now requires that it is skipped.
- **The storms' last step changed.** It required that storage is empty once every stream is deleted or retains nothing. But a name's numbers must outlive retention (W6), and now lie in storage, so seeds 31 of `pipeline` and 3, 4 and 6 of `redelivery` failed there.
  That step now allows only the objects of old numbers of streams that still exist. A further step deletes those streams, and requires that nothing at all is left, with the same limit.
- The new `an_opening_that_must_look_its_number_up_in_slow_storage_…` at first allowed 10 s, and seed 1 missed that after the fix. One uncontended pass through storage takes that long in its rig, so the limit did not measure starvation.
  It now allows four lookups, with the same seeds, load and faults.
- The storms no longer excuse such a refusal. The audit's `used-numbers` requires that every passed-over number is stored, where it required only a true count.
- The two tests of `UsedNumbers` against the truth also require that what is kept and what is evicted come to exactly that. `forgotten_through` is now `evicted_through`.
- The container's bench writes each page that is due, as its driver does. The writers' model of the store keeps what is evicted and answers lookups. It gives a writer no marks, since writers no longer judge by them, so with `shares_marks` an opening starts with no knowledge.
- The fuzzer's clients and the table of rights have the new call. The planted bug that edits `has_listed` follows its line.

### Bugs 63, 67, 73 and 100, the later fixes

An independent review read each of these against its earlier form, and found it as strict. The 120 seeds have the fault and the limit that they had at 41a8a51, and a miss on any thread fails the test.
The tests in `unwitnessed.rs` that lose a roll now pass on the takeover's own check, and the runs with `--believe-after` keep what they tested before.

- `nothing_moves_when_the_whole_cluster_is_short_of_cpu` has its first 120 seeds again, where it had three. They run on four threads.
- `a_host_that_was_briefly_down_stalls_no_client_of_a_gateway_that_cannot_reach_it` shares its body with a new test, and has the same steps, times and seeds.
- The two tests of `set_back` in `out_of_step.rs` run as before, and again with `--believe-after`. A takeover now notices their loss first, and the second run keeps the comparison of orders under test.
  `hosts_and_containers_show_the_controllers_log_to_be_old_if_its_takeover_has_not` does the same for `unwitnessed.rs`.
- The made-up node of `no_delay_is_held_against_a_node_that_is_busy_in_bursts` and its control fills in the reply's new field. Their checks are the same.

### Bug 73, servers that are declared lost

**Requires less progress, which an independent review found sound:** `a_takeover_on_restarted_servers_waits_until_all_others_but_one_answer_or_are_declared_lost` required that a takeover goes on once one of two silent servers is declared lost.
Those two may have been a quorum, so that could lose entries. It now requires that the takeover still waits and names the other, and goes on once both are declared lost. Its seed, faults and limits are the same.

A second independent review found that the old test was wrong. A declaration gives up one copy of an entry, which the guarantees allow. The other silent server may hold the last copy, and to the nodes that run, this looks just like
a restore after the log went on with those two. So no system can pass the old test and keep the guarantee. The new one keeps every other assertion, requires the wait and its reason, and requires progress at the first step
at which the guarantee allows it. It could be stricter in one small way: it does not require that the reason stops naming the server that is declared lost.

Later, two tests of bug 73 lost their marks as expected to fail, and are otherwise the same.

### Bugs 11, 74 and 104: manifests, headers and the claim
- Six tests that were expected to fail have lost that mark, and are otherwise the same.
- The unit tests and the fingerprint of an object's layout give `Draft::new` a header. `no_whole_object_is_taken_for_one_that_was_cut_short` has six more sizes, since the header moves the end of the first block.
- `a_replaced_owner_whose_object_has_been_collected_does_not_call_its_events_lost` needs an owner that has applied an object's record and cannot log it. It cut the owner from the registry before the put, and such an owner now applies no record.
  So that one link is cut once the record is applied, just before the pause. The other cuts, the seed and the assertions are the same.
- The `Copy` in `running_copy.rs` can be given the original's addresses. No older test does that.

An independent review read these against the diffs, and found each as strict as before. The owner in the moved cut still cannot log its record, and is cut from the registry before it is paused.
For bugs 23, 94, 103, 105, 107 and 112, older tests only lost their marks, and two planted bugs follow the throttle's line.
The review itself let the helper of `a_client_that_sends_most_of_a_huge_handshake_message_…` take records of any type. That test sends the same bytes.
Another review checked that against the diff: the same bytes go in the same records of 16 KiB, of the same type, and the assertion is the same.

### Bugs 16 and 114: the fuzzer's lookups, and storage that takes no puts

- When `FindOldNumbers` became a stream of one reply, the fuzzer's line went from `call` to `subscribe`. An independent review found that **less strict**: the fuzzer requires an answer to every call, and none to a subscription.
  It now sends the lookup as clients do and requires an answer again. One time in eight it still uses `subscribe`, which also sends some as plain calls. Someone else read this repair, and agrees.
- The helper of the two older tests of bug 114 takes the restart as a closure, where it took a flag. Their steps, times and seed are the same, and one has lost its mark. Someone else read that, and agrees.

### Bug 35: a put's limit takes the object's name

`a_put_of_any_length_comes_to_succeed_and_the_limit_falls_when_puts_are_prompt_again` passes a fixed name to `PutTimeouts::limit`. Its times and assertions are the same. An independent review checked that against the diff, and agrees.
A put that succeeds drops its name's own limit, so the later assertions still test the limit for a size.

### Bugs 113, 117 and 118
- Three tests lost their marks as expected to fail. Bug 118's shares its body with a new test, and has the same load, seed and limit.
- The unit tests of a container's state make an object through the same helper with which they read.
- **Replaced:** `writers_keep_half_their_rate_though_snapshots_take_a_fifth_of_the_budget` allowed a backlog twice as long with large snapshots as with small ones. So it failed if the small case gained more, and one stream's share varies widely.
  Bug 118's fix takes the small case from 11.8 s to 2.7 s, and the large one from 15.8 s to 6.0 s. The test now holds the large case to 23.6 s, which is what it allowed before, and the small one to 11.8 s, which is new. The load and the seed are the same.
  An independent review found that as strict in time, though it did not hold the ratio.
  A check was then added that the twelve other writers keep over half of their rate. They make 68 rounds for 96. Without bug 110's allowance for snapshots they make 44 for 93, and only this check fails.
- `a_large_event_is_stored_in_a_detour_while_others_saturate_a_small_log`, which is new, at first stopped a host and required that a client made a detour. Whether it did was chance. The test now writes six detours itself.

A second independent review ran that test with bug 110's allowance for snapshots and without, on six seeds at each of two commits whose draws differ.

| runs that fail | with the allowance | without it |
| --- | --- | --- |
| the old ratio | 5 of 12 | 12 of 12 |
| the limit of 23.6 s | 0 of 12 | 1 of 12 |
| the other writers' rate, at one commit | 0 of 6 | 5 of 6 |

- **The old test was wrong.** It divided by one run of the small case, which takes from 1.3 to 5.6 s, so it fails by chance and whenever only that case gets faster. The large case takes 2.4 to 8.7 s, where it took 15.8 s when the ratio held.
  So it was not restored, though seed 0 passes it at both commits. The same ratio over the sums of six seeds was tried, and came to 1.25 and to 2.08. **So one stream does not reliably keep half its rate,** which no document promises.
- **The fixed limit was weaker,** since it hardly notices that the fix is gone. The review added `a_backlog_is_written_promptly_though_snapshots_take_a_fifth_of_the_budget`, which has the same load and holds the mean of six seeds to half of that limit.
  Those means were 4.1 and 5.8 s with the allowance, and 15.4 and 18.4 s without. A third review read that test and did not run it. It only adds a limit, on simulated time, and the older test keeps its seed.
- The review read the other changes of this section against their diffs, and found them as strict.

### Bugs 74 and 114: folders, receipts and spares
- `a_copy_that_has_the_addresses_of_a_stopped_original_deletes_nothing_from_its_storage` and `a_whole_cluster_that_starts_on_storage_that_takes_no_puts_deletes_what_is_not_needed` lost their marks, and are otherwise the same.
  Four lines of the first one's helper moved into a method. A simulated disk's identity is its node's, so that test is of copied files. A new one, which is expected to fail, has the original's own identities.
- Values that tests build of `LogServerRecord` and `ContainerReport` have the new fields.
- An independent review checked those against the diff, and agrees. The first test's steps and assertion are the same, but it now shows less: the case that it was marked for is the new one, which is still marked.
- `a_running_copy_changes_nothing_once_the_original_has_added_to_the_storage` now lets the original run for 20 s first. It had cut the original's hosts off during their own first challenge.
  Whether the copy objected to that afterwards, and so stopped them as it should, depended on the draws, and it did once those shifted. The test is about an original that goes on running. Its other steps and its assertions are the same.
  An independent review read the diff and did not run it. The wait comes before any fault, and the copy is held to as much as before.
  The test no longer reaches the case that failed: a copy that has been claimed by mistake can stop a host of the original that is still making its challenge. That costs availability, and deletes nothing.
  It is intended, as [bug 74](bugs/74-copy-of-a-running-cluster.md#what-remains) explains, and now has a test of its own.
### Bugs 108 and 111: sorted pages
- Their two tests lost their marks, and are otherwise the same.
- In `state/tests/old_numbers.rs`, the helper `store` now also runs the sorts that are due, as a container does in the background. The state alone does no I/O. A new test in `pipeline` has the container do it.
- An independent review checked both against the diff, and agrees. No limit or assertion changed. The tests that use `store` now see only a name whose sorts are done, and two new ones cover sorts that are under way.
### Bugs 67, 100 and 103: heartbeats, surges of work, and room for deletions
- `a_controller_whose_hosts_can_serve_nothing_does_not_keep_deposing_one_that_it_cannot_hear` and `an_administrator_can_delete_hundreds_of_streams_on_a_full_log` have lost their marks, and are otherwise the same.
- `no_delay_is_held_against_a_node_that_is_flooded_and_short_of_cpu` judged one probe with no history. So judged, its figures are those of a slow machine, which `work_excuses_neither_a_slow_link_nor_a_wait_for_a_cpu` requires to be blamed.
  It now first gives the node the load that was measured before the floods. The flood's figures and the limit are the same, and must hold for 10,000 probes.
  An independent review checked that against the diff. The figures and the limit are the same, but **it is not as strict**: it gives the observer a history that the old test did not, and the old case still fails.
  That case can arise, since an observer that starts during a flood never learns what is usual. It is back, expected to fail, as `no_delay_is_held_against_a_flooded_node_by_an_observer_that_did_not_know_it_before`.
  The rewrite stays as a test of what was fixed. Bug 100 is fixed only in part, so it has its row in the README again.
- Two made-up log records fill in a new field.

### Bugs 73 and 119

- Four tests in `unwitnessed.rs` lost their marks as expected to fail, and three of its helpers are now shared with `witnesses.rs`. Nothing else in it changed.

An independent review read the last four sections against their diffs. Marks, helpers and fields changed as described. The flooded node's test claims less than it did, since the node now has a history.
Without one it cannot be told from a slow machine, so the old test was wrong. The figures and the limit are the same.

### Bug 140

The helper `page_out` of the state's unit tests joins all items before it makes pages, as a container now does. Their seeds, steps and assertions are the same.
An independent review agrees. The helper has the container's steps in its order, and the random test still fails if pages are let go across items.
### Bug 132: smaller outcomes
`remembered_outcomes_count_and_leave_room_for_the_receipts_of_what_is_open` required that fewer than 100 outcomes fill a quota of 4,000 bytes. Making more fit is the fix, so it now requires fewer than 500.
Each step still checks that the snapshot is no larger than what is charged, and the rest is the same.
An independent review agrees. The number is looser, as the fix requires, and the test still fails with the planted bug `outcomes-are-free`.

### Four new scenarios of the audit

These were changed after their first runs, and before they were committed. [The runs](audit-runs.md) has both forms of each.

- `s3` failed because the audit ran moto under libfaketime, as it does a file store. It no longer does. The steps, load, limits and seed are the same.
- `lowered-budget` failed because it lowered 256 MB to 24, with which a log server is documented not to start. It now lowers 64 MB to 24. The events still fit before and not after.
- `small-appends` and `large-event` passed though their bugs were open, so both were given more load.

A later independent check read the scenarios, their commit's changes to the harness, and the output of both forms. The first forms were never committed, so it had no diff of those. **It found each change sound.**

- `s3` moves no clock, so libfaketime was no fault there, and every node of Anabranch still has it. The scenario says nothing of storage that stays slower than the load.
- The first `lowered-budget` asked for what [the guarantees](../docs/reference/promises.md#not-promised) rule out, and the servers' error said so. An event of 8 MB is still over a quarter of 24 MB.
  `WithinBudget` judges this scenario by the first budget throughout, so it does not show that a server comes down to the new one.
- `small-appends` is stricter: its second form failed with bug 113, and passed with the fix. `large-event` has five times the cap on storage, and more load to fill it. Neither form has failed, so a pass proves little about bug 117.
- Older scenarios and storms have the same budgets, disks, clocks and limits as before that commit. The count of the stages' unfinished lanes, which came just before it, excuses none of them.

### Bug 139

The steps of `a_takeover_allows_for_a_lost_ledger_with_fewer_copies_than_the_open_one` moved to a helper, which takes the successor's settings. Its seed, steps, times and assertion are the same. Someone else read the diff, and agrees.
Three new tests there then lost their marks as expected to fail, and are otherwise the same.

### Bugs 127 and 141

Each one's test lost its mark as expected to fail, and is otherwise the same. The helper `fill` in `relay/backlog.rs` passes a new argument, which says that nothing leaves for the owner. Its tests' assertions are the same.
Someone else read the diffs, and agrees that they are as strict: with that argument, `try_add` decides exactly as it did before.

That review then split the helper `send_with` in `shared_relay.rs`, so that a new test can send two appends in one call. Older tests send the same calls as before. Someone else read the diff, and agrees.
An independent review read the change to `fill`. With that argument the condition for turning an append away is the old one, so those tests are as strict.

### Bug 73: new servers wait before any log has begun
`a_log_does_not_begin_again_with_the_named_servers_if_it_began_on_later_ones` required that three new servers join while the three named ones lack the registry. The fix is that they do not.
If none has joined after the same 5 s, the test now mends the links until all have, and cuts them again. The log must still begin, and the test now also requires that it does so on the new servers alone.
The seed, the restore and the final assertion are the same. Without the fix the new step is skipped, and the test fails as before, with `without acknowledged entries`. An independent review agrees that it is as strict.

### A drain of a node that has yet to join

Seeds 5028 and 8215 of the `redelivery` scenario failed, with and without the latest fix of bug 73. In the storm's first moments, an administrator drained a log server whose first start had been held up, and was rightly told that it did not exist.
The test took that for a refusal without a reason. It now accepts that answer only if the registry's store had no record of the node as the round began. The look takes no time and no random draw.

An independent review read the change, and ran the look: it finds the three nodes once they have joined. The old test refused a right answer. For a node that had joined as the round began, the new one is as strict.
It is laxer in one way. The accepted answer also counts as the whole round that each actor must finish after the storm, so this actor no longer fails on a node that never joins.
By reading, the last check of room still fails on such a log server, unless it was lost for good. Nothing failed on such a host.
So that review made the round count as unfinished if the node is a host. The actor then repeats it, and fails unless the host joins.
Someone else read that change, and agrees.

### Where the clients' scenarios begin

`FIRST_SEED` moved from `storms.rs` to `run_with`, so that a run of later seeds need not start the clusters of all before them. Without the variable, the seeds are the same. Someone else read the diff, and agrees.

### A full log whose servers are not equally full

`storage_slows_then_stops_then_everything_restarts_and_the_backlog_drains_unaided` failed once, on a very busy machine. It waited for every log server to have under a 16th of its room left, which is 12 MB. One had 2.7 MB, and the others 17.2 MB each.
Writers stop when the fullest server of their log has a 64th left, so the others could never get there. Nothing promises that servers fill evenly.

Freezing one log server for 3 to 5 s, some time before the outage, reproduced it in 3 of 10 runs. One left 2.9, 17.8 and 17.8 MB. In two of them, a trace showed that all three servers had the same truncations, and the same live bytes to within 0.2%.
The server that had been frozen was given what it had missed later, so 11 and 16 MB of old entries lay among newer ones. These were truncated, but a file is free only once all of its entries are, and another log still had entries in each.
So that server used up to two more files of 8 MB. The failed run's files were not kept, so this cause is inferred for it.

The test now waits until every container's log has a server with under a 64th left. Each server must also be under a 16th, or use at least as much room as the whole backlog.
That is four times as strict for the fullest server, so the takeovers now begin with writers stopped. It no longer bounds how much emptier the others are, if they use that much. The later wait for full speed still requires that the logs' servers get their room back.
The wait took 15 to 20 s of its 120. The limits, the workload and the other steps are the same. With a frozen server that left 2.8, 34.1 and 34.1 MB, the whole test passes.
Someone else read the change, and agrees that it is as strict where the store promises anything.

### Bug 144: the run without faults

`run_without_faults_has_no_takeover_even_on_a_slow_network` fails on its last seed since the last fixes shifted the draws: a container moves away and back. That is what [bug 144](bugs/144-late-messages-move-containers.md) describes, for which three fixes were tried and undone.
The test is now marked as expected to fail with exactly that outcome, which is two moves and no takeover of the controller's log. Its seeds, times and assertions are the same. It cannot tell which seed had the moves.
An independent review read the change and the failing run's output, in which seeds 0 to 2 pass and seed 3 fails only the last assertion, after its events were audited. It accepts the mark as a record of an open bug, and not as a replacement that is as strict.
Two moves in an earlier seed would now pass and skip the later seeds, and the test no longer shows that the partial fix is needed. Any other failure still fails it. The review did not trace which verdict caused the moves.

### The audit: hasty administrators on a slow machine

`anabranch-audit run --seed 2 --faults 6` broke `Progress` before its first fault, in a dev build with a load of 150 to 250 on 16 cores. The hasty Rust client that reuses a writer's name completed no cycle in 120 s. Every other client made progress, the patient ones within 18.4 s.

The audit was wrong. A cycle opens a stream, forgets the name, opens and flushes it up to three times, and reads back. Each step must meet one deadline of 50 to 1,500 ms, and the audit itself cuts the connection for a quarter of the calls that it picks. It picks each kind of call every 400 ms, so on a slow machine it picks nearly all.

- In that record, a forget that succeeded took 0.79 s at the median and 2.35 s at the 90th percentile, against a mean deadline of 0.78 s.
- The client began 57 cycles, which failed at different steps. 24 ended with a connection closed or silent, which is what the audit's cuts look like, and 20 with no answer in time. Six had forgotten the name at its primary, and seven got as far as writing under it again.
- The same load on four busy cores showed it again. The hasty Rust client completed 6 cycles of 36, and its patient twin 11 of 11. The hasty HTTP client failed 58 in a row, and then completed its first one without deadlines in 8.4 s, under the same name.

Now a hasty administrator that has been awaited for 60 s goes on without deadlines, and with none of its calls picked, until it completes something. It keeps its stream, its name and whatever its failed cycles left there, and is then hasty again.
The limit of 120 s, the seed and the faults are the same, and so is every run in which no wait reaches 60 s. With that client made to hang at its forget, the run still breaks `Progress` at 120 s.

The audit no longer requires that an administrator's whole cycle ever meets a deadline of 1.5 s, which the store does not promise. Hasty writers, transactions and workers must still meet theirs, mortal ones must finish within a life, and patient ones over HTTP need a cycle with no broken call. So a machine that is slow enough can still fail the run.
Someone else read the change, and accepts it: it drops only a demand that the store never promised to meet, and a hang still fails. It would no longer catch a call that can never finish within 1.5 s.
