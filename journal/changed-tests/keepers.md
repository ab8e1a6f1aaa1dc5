# Tests that changed with the keepers

[The journal](../keepers.md#why-some-tests-had-to-change) shows that two disjoint halves of the log servers cannot both go on without bug 1740. Paths are under `testing/sim/tests`.

## They demanded progress without most keepers

Each of these is weaker in progress, and says so by asserting the wait.

| test, under its present name | what changed |
| --- | --- |
| `restarts_of_the_registry_make_no_difference_to_whether_a_takeover_needs_the_other_servers` | It was `members_are_witnesses_by_their_own_connections…`. It has the same faults with two places for the ledger. If the three that go are few keepers, it goes on in all three cases, one more than before. If they are most, it names them, and goes on once they are declared lost. |
| `a_takeover_after_an_outage_of_the_registry_waits_for_other_servers_only_if_they_are_most_keepers` | It was `a_takeover_waits_for_other_servers_only_if_the_owner_was_lost…`, and changed in the same way. |
| `new_servers_replace_two_absent_ones_once_each_has_returned_or_is_declared_lost` | Two of three crash together. If one returns, the other must now be declared lost too. It asserts that the log waits, where it asserted that new servers did. |
| `new_servers_wait_for_the_keepers_that_init_chose…` | The same, and it now goes on to an append. |
| `a_takeover_does_not_go_on_from_a_stale_registry_that_lacks_a_server_which_was_about_to_join` | The log waits for its crashed members, and goes on once they return. The backup is timed by the new server's own mark. |
| `no_log_is_taken_from_its_owner_when_the_log_servers_lose_power_and_one_stays_off` | All three keepers lose power, and one stays off. For a minute no container may change its owner. The controller's log may, once. It then demands the same progress after a declaration. |
| `a_log_finds_the_servers_whose_disks_work_among_many_that_are_stuck` | Four keepers are stuck. It runs as before with `believe_after`. Without, it waits until most keepers' disks work. |

## They needed such progress only to set their scene

Their assertions are the same.

| test | what changed |
| --- | --- |
| `forgetful_nodes::forget`, in four tests | The log goes on with a bare majority of the keepers, in place of any two servers. Those that will remember are at first avoided by the owner, and one is cut off from it, where it was crashed. All of them must be named. |
| `an_owner_that_was_cut_off_through_a_takeover_does_not_roll_on_a_stale_registry` | The ledger is on the three servers that are most keepers. |
| `a_declaration_that_has_lapsed_does_not_come_back…`, both | The declared server is paused, and not crashed, so it still counts when it wakes. The third crashes at the same moment. |
| `members_whose_clocks_stood_still_are_no_witnesses…` | The fourth server that goes is no keeper. |
| `placement`: the three that use `drain_just_before_a_break`, and `a_takeover_that_needs_a_drained_server_says_so…` | The owner is cut off from most keepers, and must still change its record, so it has `believe_after`. |
| `a_container_that_waits_for_a_log_server_stays_until_another_host_reaches_that_server` | The leader has `believe_after`, so that its own log goes on. The hosts do not. |
| `truncated_since_backup`, where servers lag | They go down a quarter of a second apart, and not together. The later ones may then refuse the stale registry. |
| `a_log_that_had_three_copies…with_five` | It has six servers, so that the three which go on are most keepers. |
| `out_of_step`, `lost_takeovers`, `unmerged_commits`, `forgotten_since_backup`, `commit_before_the_first_answer` and `a_container_that_has_begun_does_not_begin_again` | They write an old record into the registry, to test the checks that come after a log has gone back. The keepers would now put that right, so they are made to forget first. The last now finds a claim in the registry, with no ledger. |

## They demanded a wait that is no longer needed

| test | what changed |
| --- | --- |
| `a_log_rolls_from_dead_members_whenever_the_registry_has_restarted` | It goes on in all three cases. |
| `a_declaration_still_counts_after_a_power_cut` | Once the keepers have dropped the server, the declaration need not be repeated. The tests of lapsed declarations cover the time before that. |
| `an_entry_of_a_lost_roll_is_kept_on_a_quorum…` | The first takeover has both entries, where it waited. The copying of a lost roll's entries, which it used to reach, is gone. |
| `a_log_of_a_read_only_cluster_whose_beginning_is_missing_does_not_begin_again_empty` | The keepers have the record, so the log must end after both entries, where its takeover waited. |
| `Scene::admit_without`, `two_servers_on_one_machine_are_not_both_keepers` and `…with_one_of_two_members_and_a_new_server` | A new server joins at once. Only the first two assert that it takes no keeper's place until the absent one returns or is declared lost. |
| `a_log_that_has_gone_back_and_been_written_to_is_not_mixed_with_its_first_version` | **This is weaker in safety, under `believe_after` only.** An owner with that option has written a second version on a stale registry. With the newest put back, a takeover waited for the servers that refuse it. It now goes on from the first version, as it would if they were dead, and the test requires exactly that version. |

## Others

- `an_original_that_has_lost_its_registry_still_keeps_a_copy_from_claiming_its_storage` takes the original's registry away once the copy's log servers have started, since [they no longer start](../bugs/1600-snapshots-take-running-servers-names.md#cost) before.
- The expected failure of bug 1051 passes, and is no longer marked.
- The log servers of a whole copy, in `running_copy` and the scenario `copies`, start with `moved_from`, as [the runbook now says](../bugs/1600-snapshots-take-running-servers-names.md#bug-1601). Their assertions are the same.
- In the scenario `restore`, a write to the registry that is still held up when its site is destroyed is now dropped. It used to land in the next site's new registry, which has the same simulated address. At seed 75 a lost cluster's manifest so reached another cluster, whose container took it for a later owner's and deleted no objects. No real write can do that, since it is bound to a connection that ended with its etcd. Late writes within a site are as they were.
- `anabranch-processes` starts etcd with `deploy/etcd.env`, so real-process tests now have its short election. The audit keeps etcd's default.
- Three tests require a wait after servers return that may have old disks: `new_servers_replace_two_absent_ones…`, `a_takeover_after_an_outage_of_the_registry…` and `a_takeover_on_restarted_servers…`. Those servers' machines now lose power before they start, since [a restart of only the process](../bugs/1903-two-killed-servers-wait-for-the-third.md) shows that its disk is not old. The assertions are the same.

## Removed

The models `stale_registry` and `absent_servers`, and the mutants of witnesses and of joining, went with their rules. The first model assumed what bug 1740 disproved. `specs/src/keepers.rs` and `mutants/keepers.toml` replace them.

## A second reading

These verdicts are model-labelled. They are of the change before declarations were dated, and later edits to tests have not been checked. They come from a reader who wrote none of the change, and read each edit without running it.

| tests | verdict |
| --- | --- |
| `a_declaration_that_has_lapsed_does_not_come_back…`, both | **Weaker in safety than they had to be.** Nothing is acknowledged after the declaration, so they pass without the rule that they are named for. With the declared server paused, the log goes on, and the old last assertion can stay. |
| The model `absent_servers`, and the mutant `declaration-outlasts-restarts` | **Not replaced.** They covered a declared server that returns unseen. `keepers.rs` has no declarations, and no set of two or one. |
| `an_entry_of_a_lost_roll_is_kept_on_a_quorum…` | Weaker than it had to be. It no longer reaches the copying to members that know the ledger to be closed. It would if the keepers were made to forget. |
| `…with_one_of_two_members_and_a_new_server` | Slightly weaker. It lost the assertion of `admit_without`. Its check for a loss is the same. |
| `a_log_that_has_gone_back_and_been_written_to…` | Weaker in safety, as stated, and only under `believe_after`, which promises nothing here. |
| The other tests that demanded progress without most keepers | Justified by the two halves. Each asserts the wait, and the same progress afterwards. A keeper that returns by a restart is not enough: every other must answer or be declared lost. |
| The tests that needed such progress only for their scene | As strict in what they assert. Seven now run with `believe_after`, so they no longer cover the defaults. |
| The other tests that demanded a wait which is no longer needed | As strict, or stricter. |
| The model `stale_registry`, and the mutants of witnesses and of joining | Rightly removed with their rules. |

The model also leaves out a member that hands records over or takes up a set without them, a new founding, the upgrade's first set, the registry's copy, equal epochs, a second write by one owner, and two bad disks.
