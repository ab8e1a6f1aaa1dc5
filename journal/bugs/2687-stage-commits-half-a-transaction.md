# Bug 2687: a stage's shared commit ends inside a transaction

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/commands/2687-stage-commits-half-a-transaction.py) is expected to fail.

**How it shows.** A stage can commit its output for part of a source's transaction, and for the rest in its next commit. Readers of the output then see the two apart.

**Cause,** by reading. A worker follows each segment by itself, and a commit takes whatever it has read.

**A fix to try.** End a shared commit at a cut of the source, and measure that on `stage-transaction.toml`.
