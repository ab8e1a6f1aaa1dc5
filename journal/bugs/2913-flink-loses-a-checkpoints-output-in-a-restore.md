# Bug 2913: Flink loses a checkpoint's output in a restore or a promotion

**It is open.** An independent test found it. A job took a savepoint and was cancelled, the last backup was promoted, and the job started from the savepoint. 100 of 300 inputs had no output. Flink logged one error and ran on.

**Cause.** A savepoint or checkpoint holds a transaction that is written but not committed, with the source's offsets behind it. A backup leaves open transactions out, and the restored cluster fences the id. Flink takes that refusal as final.

**What was considered.** Nothing was built.

| choice | against it |
| --- | --- |
| Back up open transactions' shadows | It is the only cure, and changes the cut, the backup's format and the restore. It would still miss a checkpoint that came after the last backup. |
| Answer with an error that Flink does not pass over | The job then fails at every start, and the output is no less lost. Older releases of Streams die of that error, where they recover from being fenced. |

Stopping the job with a savepoint commits the transaction, and loses nothing. [The guide](../../docs/operate/backups.md#moving-the-clients) now asks for that.

**Test.** `a_transaction_that_flink_has_in_a_savepoint_can_commit_after_a_planned_move` is expected to fail.
