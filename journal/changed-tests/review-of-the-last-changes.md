# A review of the tests that changed last

A model that had written none of them compared each with its version at 1e2d5d67, up to e6151277. Its verdicts come from reading. Three changes are weaker, and none is weaker about a lost, repeated or reordered event.

| file | test | verdict |
| --- | --- | --- |
| [audit-after-keepers](audit-after-keepers.md) | `moved-disks` | As strict |
| | `late-log-server` | **Weaker on progress,** as the promise is. Stricter on loss. It does not require that the logs wait before the declaration |
| | `accepted-stale-registry` | Stricter |
| | `power-cuts`, `total-power-cuts` and `failing-disks` | Stricter |
| | `DrainLogServer` | As strict. The wait after the undrain remains |
| | the unruly Python test | **Slightly weaker.** Its audit of the data is the same, but any `ValueError` now ends a life unnoticed, and not only one after a slow call. Other tests require a letter when no call is slow |
| | `Auditor::all_copies` | As strict. A zone counts if any of its servers survives or has registered |
| [claim-after-a-restart](claim-after-a-restart.md) | the restore scenario | As strict. It claims again only after a log server's start, and endless restarts would never pass |
| [hosts-behind-a-seed](hosts-behind-a-seed.md) | the transport's `connect` | As strict. It restores the state that the tests had, and `balancers.rs` tests the new one |
| [kafka-ports](kafka-ports.md) | `free_port` | As strict |
| [small-traps](small-traps.md) | the secure `up`, and the table of rights | Stricter. Every earlier holder keeps its expectations |
| | the skips, the oversized event, and the sink's empty rows | Stricter |
| | those that use `encode_copy`, and the fuzzer's first event | As strict. They give the same bytes |
| [mutants-third-run](mutants-third-run.md) | the backup with a group's commit | Stricter. Each of eight seeds checks the outputs, and at least one must have a commit that waited |
| | the busy client | As strict in what it asserts. It no longer runs with two shards |
| | the other seven | Stricter |
| [weakened-before-0.2.0](weakened-before-0.2.0.md) | none | Only a link has changed |

## Changes that no file mentions

Tests that only pass a new field or argument are left out. No test or mutant has been removed.

| what | change | verdict |
| --- | --- | --- |
| `a_bad_row_is_named_by_its_line_and_only_the_rows_before_it_are_stored` | It has two more bad inputs | Stricter |
| the mutants `roll-acknowledges-on-the-new-ledger` and `preload-unacknowledged-and-kept` | Tests must catch them, since 600 seeds of the storm `ledger` did not | **Weaker for that storm** |
| the mutant `a-part-may-come-twice` | It always lets the second part in, where that depended on the participants' order | A plainer bug, with a test of its own |
| about 45 mutants | They name fewer tests, or other ones | As strict, since each must still be caught. Those that moved to a unit test no longer show that a simulated test would catch them |
| about 25 mutants | They edit a constant's use in place of its value, or follow code that has moved | As strict |
