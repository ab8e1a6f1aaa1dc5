# Bug 2978: a deleted key that a stage of 0.4.0 wrote comes back

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/settings/2978-deleted-key-comes-back-natively.py) is expected to fail.

**How it shows.** In a compacted topic, a key that a stage of 0.4.0 wrote comes back for native readers once the tombstone that deleted it has gone.

**Cause,** by reading. A pass keeps every event that is no batch, and drops the tombstones that hid them.

**A fix to try.** Have a pass drop such an event when a later record has its key.
