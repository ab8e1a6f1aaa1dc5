# Bug 2677: a moved group lost its place in an empty partition

Found by an independent test. MirrorMaker translates no offset where it has copied nothing, and IsMirrored asked for none there. The consumer then began at the end, and skipped 10 of 20 new records.

[The check](../migration-check.md) now requires an offset wherever the group has one in Kafka, in topics outside the pattern too, and prints the one to set. That costs the operator one more command. The test is `test_the_guides_remedies_make_the_check_pass`.
