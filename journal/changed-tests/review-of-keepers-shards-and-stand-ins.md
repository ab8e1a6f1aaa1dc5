# A review of the tests that changed with keepers, shards and stand-ins

This covers 9c12cde6 to f510b8df, without Kafka's tests, and three older accounts. The verdicts are model-labelled. They come from a reader who wrote none of the changes, and who compiled and ran nothing. So no mutant was seen to be caught.

No existing workload file or seed changed, no numeric limit was eased, and no test that passed is now expected to fail. Every deleted test and mutant is in an account.

## Weaker

| test | was the old one wrong? | what is lost | what would restore it |
| --- | --- | --- | --- |
| `upgrade::*`, with `--containers=1` | No | They ran an upgrade with the defaults. That now adds containers and moves segments, and no test does it to a release's folder. Four of nine failed in the one trial. | Run them with the default too. Compare events in place of descriptions, and take the number of containers from the hosts. |
| The tests that use `Plan::new`, among them the drills and the audit's `lost-site` | No | Their work is the same, but it is no longer the default. | Run the drills with two containers too. |
| `an_assignment_that_moves_nothing_is_no_news` | No. The rule moved to the leader | The test now supplies the unchanged version itself. I found no test or mutant of the leader's rule in `order_dispatcher.rs`. | Require that an assignment which moves nothing keeps `routes_version`, with a mutant. |
| `a_declaration_still_counts_after_a_power_cut` | Only for a server that the keepers have dropped | It sleeps 3 s before the cut, which its account does not say. The runbook still says to repeat a declaration after a restart, and I found no test that doing so ends the wait. | End `forget_a_return`, or a case in which the keepers cannot drop the server, with a second declaration and a takeover. |
| `an_entry_of_a_lost_roll_is_kept_on_a_quorum…` | Yes, in its wait | It no longer reaches `Wait::TailCopies`, which still exists. No test now names that wait. | Require it of a takeover whose last entry too few servers will store. |
| `…with_one_of_two_members_and_a_new_server` | Yes. The absent keeper still reaches the other, so the set may change | The assertion of `admit_without`. Four other calls keep it, so this is slight. | Add a case that cuts those two apart. |
| `two_servers_on_one_machine_are_not_both_keepers` | Yes | It asserts as much, but its mutant has no successor. | Add one that lets keepers share a machine. |
| `a_reserved_host_that_is_a_little_slow…` | Only its second half | That a delay of 4 ms makes no straggler of an idle host. | Put back the first half, up to `straggler_found`. |
| The seven tests with `believe_after` | Yes | Drains and repairs after such a cut are not tested with the defaults. | Add cases that leave the owner most keepers. |
| `no_log_is_taken_from_its_owner…` | Yes | Progress needs a declaration. Its account lets the controller's log change its owner once, but nothing counts that. | Bound that log's epoch. |

These are weaker because a promise is, as their accounts say. Only the old promise would restore them:

- The other tests that demanded progress without most keepers. Each asserts the wait, and then the progress.
- `a_log_that_has_gone_back_and_been_written_to…`, in safety, under `believe_after` only.
- `slow_stages_take_from_writers_neither_idle_time_nor_their_usual_rate`, whose successor requires the opposite in a lasting overload.
- The form of `test_copies.py` that moved to `CAREFUL`.

## Changes that no account here listed

| change | verdict |
| --- | --- |
| `load_settles_within_three_seconds_of_every_such_split` is a new expected failure, for bug 67 | The bug's file and the known issues have it, and seed 0 must still pass. But it stops at the first miss of any size, so it would hide a return to stalls of 8 s. A passing test should bound those seeds at about 5 s. |
| The benchmark makes its writers before time 0, and batches its wake-ups | See below. |
| `scripts/bench-ceiling` has one host, other rates, and limits on latency | It is another measurement, so its figures do not compare with older ones. It no longer fails if a run does not drain, or if no rate passes. It should fail in the second case. |
| Once a test has made the registry diverge, a simulated log server may stop with any error | Only new tests do that. The excuse should name its errors, as the others do. |
| The mutant `writers-starve-stages` names a simulated test | As strict, if it is caught. |
| Real-process tests compact etcd after an hour, where it was ten minutes. `scripts/idle-cost` also takes `deploy/etcd.env` | Harmless, but idle costs now include etcd's faster heartbeat. |

## The benchmark

It sends the same events at the same intended times. Its checker is unchanged, and latency still counts from the intended time. `cold_start` is off by default, and only adds a requirement.
Two changes of f4ebdf03 can raise the score with no change to the store. I found no measurement of either alone:

- Writers are made before time 0, so each client's ticket and first probe are outside the servers' counted CPU. The documents do not say so.
- Above 4,000 events a second for each core, terminals have fewer threads, and offer events in steps of up to 0.5 ms. So the servers may get larger batches. Kafka's terminals do not do that. `docs/benchmark.md` gives the steps, but [an earlier decision](../terminals-path.md) had refused them as a change to the benchmark.

Scores from before and after that commit compare only if both stores are run under one benchmark. It also runs two containers for each host now, and etcd with the shipped short election.

## As strict, or stricter

| tests | verdict |
| --- | --- |
| `a_declaration_that_has_lapsed…`, both, and the model of declarations | Mended since [the second reading](keepers.md#a-second-reading). An entry is acknowledged after the declaration, and the mutant is back. |
| The tests that make the keepers forget, and the three whose servers now lose power | Their scenes needed it. They check the same. |
| The `restore` storm's late writes | The old rig was wrong. Only writes of a destroyed site are dropped. |
| [etcd's members](etcd-members.md) | The old test required bug 1720. The new ones are stricter. |
| [The two of real processes](keepers-on-real-processes.md) | As strict, except that a denial of `WatchKeeper` to a node would be missed after 2 s. |
| The tests of threads, of S3, of the choice of a stand-in, and of [crowds](crowds-of-clients.md) | As strict, for the new design. |
| The marks of bugs 177 and 1051 are gone | Stricter. Bug 177 passes by a shift of the draws, and not by a fix. |

## Three older accounts

| account | verdict |
| --- | --- |
| [locked-after-a-restore](locked-after-a-restore.md) | True, and as strict or stricter. |
| [marks-that-follow-the-draws](marks-that-follow-the-draws.md) | Its weaker test is restored: seed 2 must pass again, with the same limit. The test that moved to its own cores still runs. |
| [looking-for-damage](looking-for-damage.md) | True of the tests that it lists. It omits three deleted mutants, which went with their rules: `own-write-hides-an-overwrite`, `overwritten-files-pass` and `salvage-goes-back`. The weaker tests follow. |

| test | what is lost | what would restore it |
| --- | --- | --- |
| `a_standby_with_a_large_location…` | It required no backup without its objects, and now requires 1 to 16. The old test was not wrong, though it failed. | The old promise. Until then it should at least allow 0. |
| `truncated_since_backup.rs` and `forgotten_since_backup.rs` | They compare the backup's own sum of bytes, where they read the events back. | Restore the backup, and read it. The real-process tests do, for simpler histories. |
| `a_log_that_had_three_copies…with_five` | Any failure to take over passes, and nothing shows that the 21 entries can be saved. | Require the wait's reason, and an offline backup of them. |
| The hole with no acknowledged entry before it | It is left to a unit test, as the account says. | A case with a bare log. |
| The two tests of overwritten files | They ask for a scrub, where the server had to notice at a census. | The old promise. |

## Remedies that have been applied since

No one else has checked these yet. The other remedies above are still to do.

| test | now |
| --- | --- |
| `upgrade::*` | [They run with the default too](upgrades-with-two-containers.md). |
| A declaration after a restart | `a_declaration_from_before_a_restart_counts_once_it_is_repeated` requires the wait, and then a takeover after a second declaration. |
| `two_servers_on_one_machine_are_not_both_keepers` | The mutant `keepers-share-a-machine` names the unit test of the choice of keepers. |
| `no_log_is_taken_from_its_owner…` | The controller's log may gain one epoch at most. |
| A log server that stops after the registry has diverged | Only three errors are excused: an older registry, another history, and another process of its name. Seed 92 of the storm has the third. |
| `a_log_that_had_three_copies…with_five` | It requires the wait's reason. That is a lack of keepers, so the test no longer reaches the check of a log that has gone back. It still takes no offline backup. |
| `a_standby_with_a_large_location…` | It allows 0 to 16 backups without their objects, where it demanded at least one. |
| `scripts/bench-ceiling` | It fails if no rate passes. |
