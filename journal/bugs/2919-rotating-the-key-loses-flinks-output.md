# Bug 2919: rotating the key lost Flink's output

An independent test found it. `node rotate-key` ran between two checkpoints. Flink logged that its commit was refused, and ran on without 100 of 300 outputs.

**Cause.** A rotation aborted every undecided transaction, since its receipts may have been forged with the old key. Stages redo such work, but Flink takes a refusal as final.

**Fix.** A listener says at the beginning that its transaction gets its vouchers only as it commits. A rotation spares such a transaction while it has no receipt. It adds a field to `Begin` and to the controller's state.

**What is left.** A commit whose shadows are closed before their hosts have heard of the new key is still aborted. So is any transaction that an operator aborts, or whose topic is deleted, and Flink passes over those too.

**Test.** `a_rotation_of_the_key_spares_an_open_transaction`
