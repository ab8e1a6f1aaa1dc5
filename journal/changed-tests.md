# Changes to older tests

An independent review checked these changes since 52adcb5, which no bug's file covers. It only read them, unless it gives figures.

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

## Revocations (bug 58)

An independent review read the change to `security/cases.rs`, which only adds cases. The rest has not been checked. Three tests that build an `OnBehalfOf` give it a token's id, the simulator's `revoker` ignores the hosts that `revoke_token` now returns,
and `security/cases.rs` has the two new calls. The planted bug `ticket-of-a-revoked-token` now leaves out the check for a revocation, since the code that it edited is gone.

## Bugs 52 to 54

`Subscribe` has a new field. `preview: false` was added where `sim/tests/pipeline/moving_bytes.rs`, `cli/tests/security/{abuse,cases,neighbours}.rs` and the fuzzer of clients' calls make one.
In `http/src/origin.rs`, a node with no name of its own used to let in any `Host`, and the test said so. That was the rest of bug 51, and the test now requires a refusal.
An independent review read the changes in `cli/tests/security` and `origin.rs`, and found them at least as strict.

## Bug 80

The throttle's and the admission's unit tests (`container/tests.rs`, `container/admission.rs`) call the new signatures. Their workloads and limits are the same.
In `workers_behind.rs`, the measuring was moved into a function that the new tests share. Three planted bugs in `mutants.toml` were rewritten for the new code.

## Bug 74

An independent review has checked these. The storm of renewals had become weaker, since in a read-only cluster no host looks whether the storage is ahead of the registry.
`no_host_takes_a_sound_registry_for_a_stale_one_whatever_befalls_the_renewals` now runs it without that. The others are as strict as they were.

- Two tests in `host/src/badge/tests.rs` set the registry's badge back, and required that a host then starts. It now does so only in a read-only cluster, so both declare that.
  `the_storage_is_still_taken_when_the_registry_has_gone_back` first requires the refusal. Their other steps, seeds and assertions are the same.
- `a_container_that_waits_for_a_log_server_stays_until_another_host_reaches_that_server` took container 0 to be on the first host, which depends on which host registers first. It now asks which host has it.
- `restored_copy.rs` has two helpers in place of the same lines, and the simulator's tap knows the longer hello.
## Terms of named writers (bug 16)

An independent review read the changes to the writers' and the container's tests, and holds them to be as strict as they were. It did not check those to the storms and the planted bug. No seed or limit has changed.

- The model of the store in the writers' tests has terms and used numbers, and a life that asks for a term is given one before it sends.
- `lives_that_write_at_once_count_exactly_unless_they_are_too_many_and_never_count_too_much` requires that some event is left uncounted, and with terms none was. It runs as before, with shared marks.
  `lives_that_take_turns_count_exactly_unless_they_are_too_many_and_never_count_too_much` has the same steps with terms, and a story leaves an event uncounted there.
- `three_containers_that_are_full_of_the_largest_names_fit_in_a_log_servers_budget` builds a larger name, since numbers in tens now take almost no room. Its limit is the same.
- `a_late_flush_uses_up_no_number_of_the_names_next_use` and the fuzzer's client use the new form of a flush.
- The storms give any replayed number another key, where they gave it only to a flushed one among the last eight. An event that got two keys before it was saved may appear under either, once, and is left out of the check that
  an author's events for a key are in order. A refusal as too old is excused only for a number that has had two keys.
- The planted bug `open-marks-not-asked-for` is replaced by `used-numbers-ignored`, since an opening no longer goes by the marks of a stream of several segments.

For bug 95, and not checked by anyone else yet: a flush names its opening in two tests of the container and in the fuzzer's client, and the model of the store tells its used numbers which opening is writing.
## Write permits and streams' names (bug 36)

An independent review read the changes in `cli/tests/security`, and found them as strict. The rest has not been checked. Tests that build a shadow's append or an `Enlisted` give it an empty permit, so the controller is asked as before. Those that build `Order::Create` give it no name.
`a_head_that_would_swell_is_not_decoded_and_an_impossible_length_is_not_awaited` filled a head with appends on the assumption that each takes 10 bytes. With the permit the head no longer fitted a frame.
It now divides by an append's encoded size, so the head is still as large as a frame allows, and the assertions are the same.

## Bug 73

An independent review has read these, and found them as strict as they were. Tests that build a `Receipt` or an `Outcome::Shadow` give it an empty `obeyed`.
In `unwitnessed.rs`, the second commit is now refused in the old scenario, so the test of case 3 and its control also run with a lost roll in place of the lost takeover, where it is not.
The helper requires that the cluster becomes read-only even if the commit is refused. The test of case 1 also requires the reason for the wait, and it and its control go on to put the newest registry back.

## Bug 2

The conformance tests of a put beside a witness go on to list beside it. The fuzzer's `List` and one call of `Shelf::list` name no witness. This has not been checked by anyone else yet.
## Old segments (bug 65)

An independent review checked the change to the storms, and found them no weaker; the rest has not been checked. The simulator's storms forget a segment within a second of its being emptied. That setting is derived from another, so no seed draws anything new, and the storms must reach
`segments_forgotten`. `security/cases.rs` has the two new calls, and `security/read_only.rs` counts `GetSuccessors` among those that change nothing.
The planted bugs `fenced-term-stores` and `reads-without-a-barrier` make the same edits to lines that have changed, and the writer's unit tests pass their segments as a `History`.

That review gave the storm of `old_segments_in_storms` three more seeds, of which two are secure; the first ten are as they were. For bug 101, it added `is_urgent: false` to the tests that make an `Obey`. No one else has checked those two changes.

## The reserve (bug 23)

These have not been checked by anyone else yet. The two tests of a large snapshot in `control/reserve.rs` have the same steps, now in helpers that three new tests share, and the second is no longer expected to fail.
The log server's own tests and the client's test cluster set `least_files` to 4, the old minimum, so that their budgets and files stay as they were.

## No second try with a larger budget

An independent review checked this: the wait is again what it was before 79978e1, and no draw of a shape, a tuning or a workload has been narrowed. Commit 79978e1 had `pipeline` and `redelivery` restart the log servers with larger budgets, and wait again, when their time was up and the snapshots had outgrown the budget.
That could hide a hang, and is gone. The draws and the time limit are as they were.
## Bug 11

`an_older_object_that_is_missing_is_named_and_does_not_stop_tiering` required the very behaviour that was left of the bug. It is now `an_older_object_that_is_missing_is_named_and_stops_tiering_until_it_is_there`.
It has the same fault, still requires the object to be named and every event to be read, and requires that nothing is put until the object is back.
An independent review has read it, and agrees.

## Bugs 68, 74 and 89

Not checked by anyone else yet. The helpers of `truncated_since_backup.rs`, `write_back.rs` and the storm of renewals take more arguments for new tests. The older tests pass values that change no step.

## Bugs 63 and 67

These have not been checked by anyone else yet.

- `nothing_moves_when_the_whole_cluster_is_short_of_cpu` is still expected to fail. It has the same fault and limits, runs four seeds at a time, and goes on past its 120 seeds until one fails. Its fault is now a function that another test shares.
- `load_finds_the_nodes_that_still_work_when_random_links_break` is still expected to fail. Twelve seeds would now often all pass by chance, so it goes on to further ones until one fails, and any missed time limit counts as that failure.
- `work_goes_on_whenever_a_working_set_is_left` has the same seeds and faults, and shares its body with a new test.
- The planted bugs `pull-never-relayed` and `routes-watched-at-one-host` follow the lines that they edit.
Without it, 850 `pipeline` seeds and 230 `redelivery` seeds, from 650000 and 660000, all passed. That is too few to meet the [stalls of the harshest draws](bugs/23-reserve.md), which remain, and now fail a soak.
