# The tests of `up`'s security, and the controller's random calls

These verdicts are from an independent review of f44040c7, by reading. It ran nothing.

## The fix of [bug 1040](../bugs/1040-up-opens-a-secure-folder.md), 4ee7b210

| test | change | verdict |
| --- | --- | --- |
| `a_folder_is_not_secure_if_its_nodes_have_started_again_without_a_new_certificate` | Removed | Rightly, since it required the guess that was the bug. `up_does_not_take_restarts_of_nodes_…` requires the opposite of a real process. But the suite is **weaker** for [bug 415](../bugs/415-up-takes-a-token-for-security.md), whose test this was |
| `up_does_not_serve_a_secure_folder_of_the_release_without_security` | Its body moved to `assert_refused_without_security` | stricter. It keeps its assertions, reads standard output too, and fails if `up` ever says that it is ready |

Bug 415's remedy is now `--change-security`, which no test gives. To put back: a test that starts a once secure folder of 0.2.0 with that flag, and requires that a named writer's replay be skipped.

Both tests that remain use a folder with tokens, so neither shows that certificates alone cause the refusal.

## `controller/src/state/tests/random_calls.rs`, since 00947a36

Its assertions, its 30 seeds of 1,000 steps and its floor of 50 refusals are unchanged. It still fails unless every kind of record is drawn.

| change | verdict |
| --- | --- |
| It must also draw `RetainAhead`, `AcceptLosses`, `Backlogs` and `CountParts` | stricter |
| A reset has `is_to_head: true` | as strict, since that lets a reset replace a start, as any could before. `false` is never drawn |
| `RetainAhead` takes one of the two draws of `Retain` when it is admitted, and `AcceptLosses` takes half of those of `GiveUpPieces` | as strict, though each older kind gets fewer draws |
| `CountParts` follows every `NamePart` | slightly **weaker**. No transaction has a named part and no count, as with `txn commit --parts`. Put back: whether to count is now drawn |
