# Keeping a copy's clients from its original

A copy has its original's id and its hosts' addresses. Nodes name each other's boots, but a client names only the cluster. In [bug 2373](bugs/2373-copys-client-writes-to-the-original.md) a copy's leader gave clients an address of the original, and they then took the original's routes, whose version was higher.

| option | for | against |
| --- | --- | --- |
| Clients name a boot in their hello | It would also catch an address that passes from one cluster to the other | It protects no client of 0.3.0 or 0.4.0, and every restart of a host would change the routes of a cluster without security |
| A leader lists only the hosts that it has heard itself | Simple | Every failover would shrink the routes and then restore them, or wait for a dead host. A new leader would drop every stranded owner |
| Each host leaves out addresses that it has never been told before | No state in the leader | Hosts would have different routes under one version |
| **A leader withholds what it has found on disk, until a report proves it** | No message changes, and old clients are safe | See below |

The last was built. The difficulty is the stranded owner, which by definition the leader cannot hear. What tells a failover from a copy is memory: a host that has an assignment got it from a leader of this running cluster, which had proved all that it named. So one such report proves the placement. A restarted host's first assignment now waits less than it did, since it used to wait for every silent host's verdict.

## What is left

An address that a copy's host really had, and that a host of the original takes later, is not noticed by a client that still remembers it. Nor is a client that is given addresses of both. That needs the first option, or a name for a history in the routes.
