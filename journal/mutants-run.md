# Running every mutant after the fixes

All 309 mutants were run, and all compiled. 302 were caught at once, and seven survived. None of the seven showed a bug
in the product.

All seven are caught now.

## Which commit

The code was still changing, so this was not one run of `make mutants`.

| the product's code | mutants whose last run was there |
| --- | --- |
| e1037eb3, the final code | 175 |
| 26c8a529 | 36 |
| 9471e84d | 98 |

Every mutant of a file that changed after its run was run again on the final code. The other 134 were not, though the
simulator's draws have shifted since, and so one of them may survive there. Among them are 19 that need a storm's seed.
`throttled-holder-long-shunned` shows that this can happen: it survived at 26c8a529, and is caught on the final code
with no change to it or its check. It is not counted among the seven.

## The survivors

| mutant | why it survived | what was done |
| --- | --- | --- |
| `pulls-take-no-turns` | A turn now begins after pieces that cannot be read, which hid the bug from the test of those. | A new test, in which a huge piece can be read: `a_huge_piece_that_can_be_read_holds_up_no_other_streams_pulls`. |
| `poll-writes-to-log` | No test of its check noticed the extra entries. Which change had hidden them was not found out. | A new test, which asks while the disks are stalled: `a_question_about_waiting_orders_is_answered_again_without_the_log`. |
| `forwarded-in-a-circle` | A host now names the boot that it calls, which stops the circle too. | The mutant removes both safeguards, and the test that was written for it fails again. |
| `primary-forgets-last` | The test's writer flushes. Probably the numbers that a flush now leaves with the primary hid the lost marks. | A new test: `a_writer_that_never_flushed_is_forgotten_everywhere_or_nowhere_if_its_client_and_a_host_crash`. |
| `registration-unchecked` | A writer now begins a term at the primary, and hears there that it is forgotten. | A new test, whose writer has its term already: `a_writer_that_is_forgotten_after_its_first_event_registers_with_no_further_container`. |
| `map-waits-for-its-gateway` | The wait for a map that is seconds old ends after 150 ms, and the test allows 180. | A new test, with a map that is too old to trust: `a_transaction_whose_map_is_minutes_old_does_not_wait_for_a_frozen_gateway`. It takes 327 ms with the mutant, and allows 300. |
| `cut-off-owner-holds-a-first-append` | The longest wait grows from 1.21 s to only 1.85 s, and the test allows 2. | A new test, which allows 1.5: `terminals_leave_a_home_that_is_cut_off_soon_after_their_first_append`. |

Each new test was seen to pass without its mutant and to fail with it. No mutant was removed, and no older test changed.

## How the run differed from `make mutants`

A small script ran three copies of the tree at once. It read `mutants.toml`, and used each check's own commands and the
same rule for a catch, with these exceptions:

- A run that had lasted 8 s was ended once a test had failed, as 67 were. So a mutant that also makes another test hang
  would not have been noticed.
- 22 mutants were last run against only some of their check's tests. The controller's check mostly left out its slowest,
  and a repaired survivor was in some cases run against only the test that was meant for it.
- The three checks of 3,000 seeds were not run whole without a mutant. Instead, each seed that caught one was run without
  it on the same code, and passed. The highest was 998.
- The other checks passed without a mutant on the same code as their mutants, except `versions` and `hostile-datagrams`.
  Their three mutants were run at 9471e84d, and the checks alone only on the final code (`versions` in the dev profile).

## Checks that failed without a mutant

- At 26c8a529, `a_worker_that_falls_behind_on_a_throttled_log_soon_commits_on_time_again`. It passes on the final code,
  in which the wait for receipts of bug 74 is undone, and its mutant was run again there.
- On the final code, `run_without_faults_has_no_takeover_even_on_a_slow_network`, which is now marked as bug 144. No catch
  there rests on it.
