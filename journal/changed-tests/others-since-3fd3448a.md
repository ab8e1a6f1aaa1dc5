# Other tests that have changed since 3fd3448a

An independent review read the changes to older tests, rigs, storms and mutants, up to c71dbc30. Its verdicts come from reading.
These are the changes that no other file here records, apart from those that only pass a new field or argument.

| test | change | verdict |
| --- | --- | --- |
| The tests of bugs 127, 312, 1044, 1130, 1160, 1162 and 1243 | They are no longer expected to fail | stricter |
| `tiering_resumes_once_a_missing_object_is_back_though_another_cannot_be_read` | It is no longer expected to fail. It has four objects for three, and the object stays away for 300 s, where that was 60. It is lost twice, and the status must name it | stricter |
| `a_later_use_that_begins_with_the_same_event_is_not_skipped` | It is no longer expected to fail. It has three cases, and compares the stream after a whole replay. Each use opens the name once, where it did so twice | stricter |
| Python's expected failure for a `while` loop over a copy | It is one of nine cases, with the same body. Some of the others [used to be stopped](../bugs/1130-tracer-stops-sound-stages.md#cost), though no test required that | as strict |
| Rust's unruly application on real processes | Its workers go on for 6 s after the first audit that passes, within the same 200 s | stricter |
| The three unit tests of `ledger/rediscover` | They have moved to `ledger/line` with their cases, and say that 20 entries were acknowledged | as strict |
| The simulator's log servers | A start may fail as damaged after a disk from another history only if it names that cause | stricter |
| The rigs of locations, storage and addresses | They have new faults, which older tests leave off | as strict |
| The `restore` storm | It has offline forms. A restored site can have two storms, and the pause before a restore is drawn ([why](weakened-before-0.2.0.md)). Seeds take other courses | stricter |
| The `ledger` storm | The half of its seeds that had one log now have two | stricter for a log's beginning. No seed has a lone log any more |
| The audit's `rolling-upgrade` | It shares its code with `rough-upgrade`, and keeps its drains and its limit on waits | as strict |
| `random_calls` | It draws whether to count parts, and sometimes deletes the source of a stopped group with state. Seeds draw other calls | stricter |
| The mutant `unopened-page-spans-nothing` | It came with a fix of [bug 1153](../bugs/1153-unused-objects-stay.md#cost-and-what-is-left), survived its test, and was removed | **weaker**. No test is known to guard that rule, without which objects that are still needed could be deleted. Mend the test, and put the mutant back |
| The tests of a revoked token, two declared servers and a replaced member of etcd | Each is now a function with two cases, of which one is the old test | as strict |
| The fuzzer of clients | It gives `begins_use` and `seen` their defaults. It tries no other value, and none of `GetSeals`, `WriteAtOnce` and `GetLogServerRevision` | as strict |
| The mutant `heir-takes-a-name-in-use` | It went with heirs. `lost-generation-joins-another-use` breaks the rule that replaced them. Other mutants follow their lines | as strict |
| `.ci/run` | It builds without debug information. Debug assertions stay on | as strict |
