# Older tests that keyed state changed

No assertion was removed or weakened.

| test | change | reason |
| --- | --- | --- |
| Those that build `JoinGroup`, `Share` or `TakeCut` by hand, in the controller, the simulator, the fuzzer and the security cases | They give the new fields their neutral values | The types grew |
| `each_call_is_allowed_to_exactly_those_with_the_right` | Two more cases | `OpenChangelog` and `ResetGroup` are new calls |
| `the_audit_notices_a_payment_that_is_lost_repeated_reordered_or_changed`, in the demo | Its helper gives each payment its running balance | The audit now checks that too |
| `test_the_examples_run` | It also runs docs/state.md | The page is new |
| The audit's full and application loads | They gain an accountant and three bookkeepers | To check balances under its faults |
| The demo's and the Python example's tests | Unchanged, but the pipelines that they run keep state, and the demo also kills workers | To show state |
| The mutants `successor-outlives-a-failed-commit`, `unowned-group-open-to-all` and `start-not-compared` | Refitted | Their lines were renamed or moved |
