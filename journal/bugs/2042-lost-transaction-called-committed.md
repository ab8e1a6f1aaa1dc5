# Bug 2042: a restored cluster called a lost Kafka transaction committed

## How it showed

It was found by reading. A producer of the older protocol commits, a backup is taken, and the producer writes its next transaction. After a promotion its EndTxn succeeds, although those records are lost.

## Cause

The epoch stays in that protocol, so the request looked like a repeat of the backup's last commit. A restored cluster could also give out an epoch that the original had given to another producer.

## Fix

A transactional id's row names its cluster. Its first use in another one aborts any open transaction, and gives it a new producer id.

## Test

`a_transaction_that_began_before_a_restore_is_not_called_committed_unless_the_backup_has_it`
