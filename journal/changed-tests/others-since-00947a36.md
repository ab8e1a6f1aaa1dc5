# Other changes to the tests of 00947a36

An independent review, by reading, compared the tests, rigs, storms and mutants of 00947a36 with those of f44040c7. It ran none of them.
These are the changes that no other file here records, apart from renamed words, moved code, added cases and new fields.

## Tests

| test | change | verdict |
| --- | --- | --- |
| The test of a choked owner among 80 hosts | It is renamed, and expected to fail, for [bug 1051](../bugs/1051-takeover-asks-every-log-server.md). Its seed and limits are the same | **weaker** until that is fixed. The mark accepts any p99, even one that is too high before the choke. That should have an assertion of its own |
| Rust's unruly application | It had 60 s after its last misdeed, ran for all of them, and was then audited. It now has 200 s, and stops at the first audit that passes | Was weaker. The 60 s are put back, and the workers run for all of them. With shared transactions that took the fix of [bug 1363](../bugs/1363-cancelled-abort-stalls-a-round.md) |
| Python's unruly application | It no longer requires that the group's lag be 0, or that each key end with no timer and no expiry. It stops at the first audit that passes, and makes none once the sink has stopped | Was weaker. Both checks are put back, with a last audit after one more life of the stage |
| The same | It ignores every `PytestUnraisableExceptionWarning`, which used to fail it | Was weaker. It now ignores only those for `SignalError` |
| The tests of bugs 425, 431, 478, 566, 630 to 640, 704, 709, 711, 714 and 716 | They are no longer expected to fail. Those of 709 and 714 also count a replay | stricter |
| `restart_a_host_on_a_copys_registry` | It also looks for the host's boot in the copy's registry. Its two passing tests run with and without `accepts_moved_log_servers` | stricter |
| `a_restore_that_was_tried_before_the_last_backup_takes_the_last_backup` | It has four more cases, which pause the controllers in place of the only host | stricter |
| `the_example_of_a_next_release_still_applies` | The patch must apply without fuzz | stricter |

## Mutants

| mutant | change | verdict |
| --- | --- | --- |
| `deletion-takes-state-unforced` | It names a new directed test, and not `random_calls` | as strict for the rule. The random calls now also stop a group with state and delete its source, and `deletion-takes-state-in-random-calls` names them. That mutant has not yet been run |
| `declaration-outlasts-a-lost-disk`, `repeat-claims-an-old-position` | They are now `declaration-outlasts-restarts` and `a-repeat-gets-another-answer` | as strict, for the stronger rules |
| `later-generation-is-forgotten` | It breaks the rule of gaps, and any test of `generations::` may catch it | as strict for the new rule |
| The others that changed | They make the same mistake in code that was moved or rewritten | as strict |

## Promises

| row | change | verdict |
| --- | --- | --- |
| P5 | A commit may also need a host once its stream's unmerged commits have their share of `transaction-bytes` (19aa2471) | **weaker** in its words. It is the price of bug 638's fix: such commits used to take every stream's room |
| S20 | A restored cluster takes the cuts and positions that its backup has (33c1ffd2) | It settles a contradiction with the promises on restores. Nothing need be put back |
