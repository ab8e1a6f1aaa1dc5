# Other changes to the tests of release 0.2.0

An independent check, by reading, compared the tests, rigs and mutants of 44fdb1aa with those of 90de9814. It ran none of them.
These are the changes that no other file here records, apart from renamed words, moved code, added cases and new fields. None changes a seed or a time limit.

## Tests and rigs

| test | change | verdict |
| --- | --- | --- |
| `a_secure_cluster_that_has_lost_its_registry_is_backed_up_and_restored_whole` | It is no longer expected to fail | stricter |
| `an_index_that_was_changed_behind_its_checksum_causes_no_panic` | It is no longer expected to fail, changes three bits of each byte in turn, and verifies each index | stricter. But it accepts a panic that `Env::confine` catches, as production does |
| The controller's `Story::create` | A stream of several segments is made by `CreateTrackedStream` | as strict for a finalised cluster. It makes the older record only for streams of one segment |
| The tests of the ledger's window | They admit their members first | as strict |
| The simulator's log servers | One may stop as damaged once a test has given out a disk from another history | as strict, since only `other_histories.rs` does that, and it is new |
| Python's `tools/cluster.py` | It passes over lines before `is ready at` | slightly **weaker**. The greeting need not be the first line of `up` |

## Mutants

Of 576 mutants, 16 have changed and one is gone. There are now 676, and each edit matches exactly one place in the code.

| mutant | change | verdict |
| --- | --- | --- |
| `promotion-keeps-other-tokens` | It is gone, with the repeated import that it removed | as strict. `restore-takes-another-backup` breaks the rule that replaced it |
| `restore-keeps-other-tokens` | It imports tokens too early, where it left out a revocation that is now gone. Either of two tests may catch it | as strict for the new rule |
| `prune-trusts-the-newest-backup` | It ignores what later runs have seen, which has replaced a count of backups | as strict |
| `outlived-start-refused` | It looks the start up before joining, where it removed a special case that is now gone | as strict |
| The other 13 | They make the same mistake in code that was moved or rewritten | as strict |
