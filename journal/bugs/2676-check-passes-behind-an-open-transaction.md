# Bug 2676: the migration's check passed behind an open transaction

Found by an independent test. A producer was stopped inside a transaction, and 50 committed records lay behind it. IsMirrored and MirrorMaker both read only up to that transaction, so their last records agreed, and the move lost all 50.

The check now fails while a partition's last stable offset is below its end. It also [compares every record](../migration-check.md), which costs a read of both copies. The test is `test_the_guides_remedies_make_the_check_pass`.
