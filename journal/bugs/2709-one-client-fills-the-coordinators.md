# Bug 2709: one client fills the coordinators

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/tenants/2709-one-client-fills-the-coordinators.py) is expected to fail.

**How it shows.** One client can fill the coordinators' room with waiting members or offsets, and others' consumers and transactions are then refused. Revoke its token, and delete its groups.

**Cause,** by reading. A client's share counts only stored rows, and each of 32 shards judges it alone.

**A fix to try.** Keep one account for each client, with waiting members in it.
