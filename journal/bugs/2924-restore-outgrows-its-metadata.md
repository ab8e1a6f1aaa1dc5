# Bug 2924: a restore outgrows `metadata-bytes`

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/storage/2924-restore-outgrows-the-metadata.py) is expected to fail.

**How it shows.** A restore adds about 40% to the cluster's `metadata-bytes`. If that passes the limit, no stage can start. Raise `--max-state` and `--budget`.

**Cause,** by reading. The restore seals every segment and adds a successor, and no limit judges that.

**A fix to try.** Leave a restore's own segments out of the charge.
