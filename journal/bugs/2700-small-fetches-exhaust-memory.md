# Bug 2700: a Kafka client's small fetches exhaust a host's memory

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/tenants/2700-small-fetches-exhaust-a-hosts-memory.py) is expected to fail.

**How it shows.** A Kafka client that leaves many fetches unread, each with a tiny limit before a large batch, takes a host far past `--memory`. Revoke its token.

**Cause,** by reading. A fetch takes room for what it asks for, and its first batch may pass that uncounted.

**A fix to try.** Charge true bytes to the client before they are taken, as the native port does.
