# One test program for each crate

No assertion, seed or limit changed. Each former program is now a module, so its tests' names have a prefix.

| test | change | reason |
| --- | --- | --- |
| `log_faults::*` and `slow_s3::*` | They run their own program again, and now name their module when they do | The program has other tests too |
| `seeded::*` and `gateway::*`, in `testing/fuzz` | They run with the allocator that counts bytes | They share a program with `costs` |
| `whatever_a_paused_host_passes_on_late_each_use_of_a_name_is_stored_once` | Its four cases run on four threads | In turn they took over four minutes |

## Review (model-labelled)

As strict. A reviewer who wrote none of this compared the words of all integration tests before and after the move, without imports and comments. Only module paths, lint attributes and repeated constants differ, and no test's name is gone.
The four threads run the same four cases, and a panic in any of them fails the test.
