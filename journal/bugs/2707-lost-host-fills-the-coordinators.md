# Bug 2707: a lost host fills the other coordinators

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/sizes/2707-lost-host-fills-the-coordinators.py) is expected to fail.

**How it shows.** If Kafka's groups and transactional ids fill most of the hosts' room for them, a host's failure overfills the others, and running transactional producers stop for good. Delete idle groups, or raise `--memory`.

**Cause,** by reading. The limit is on the sum of a host's shards, which a failover raises. Every transaction and every new member asks for room.

**A fix to try.** Refuse new groups and ids well before the limit, keep the rest for those that exist, and add an alert.
