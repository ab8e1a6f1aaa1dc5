# Quotas

## The problem

An independent check stopped the cluster for good with a token that had no rights, and blocked other clients' writers with one that could only write.
Every limit was on a total, so the first client to reach it shut out the rest, and revoking its token freed nothing.

## Where quotas are kept

| option | for | against |
| --- | --- | --- |
| in each token | no new record | a quota belongs to a client, which may have many tokens, and changing it would mean replacing them |
| in the controller's state | one order with all other changes | a quota is needed most when the controller's log is full, and hosts would need a way to hear of it |
| **one record in the registry** | hosts follow the registry for tokens already, and a compare-and-set makes a late copy of a change harmless | a host that is cut off from the registry keeps old quotas, as it does old tokens |

A host sends the client's quotas to the controller with each call, beside its rights. None of this was measured, since a check is a look-up in memory.

## A quota alone is not enough

No default suits both Fenwick, which may be one client with 40,000 terminals, and a host with 200 MB. So each total is also shared: when it runs short, the client that
holds the most gives way. For connections, buffers and unanswered calls the earlier rule was an even share for each *connection*, which gave a client with 4,000 connections
4,000 shares. It is now an even share for each client, divided among its connections.

Reading that code showed a sibling. A host sends all its clients' calls to the controller, or to another host, through one connection, and the other end stopped reading
at 64 MB of unanswered calls. Each call counts for 512 bytes, so about 130,000 waiting calls or relayed subscriptions of one client stopped every client of that host.
A node's calls are bounded for each client where they enter, so now only their bodies count. `calls_that_only_wait_do_not_block_a_nodes_connection` shows it.

## Freeing a client

Freeing forgets named writers, after which a replay is stored again. So a late copy of that call is as dangerous as the late calls that started this work.

The first design only required the client to have no token. That fails if a copy is held up while the client gets a new token, uses it and loses it again. Tokens are never
deleted, so their number is a version: the call names how many the client has ever had, and is refused if that has changed.

A wrong guess in testing: the first test of fair calls passed with the rule removed. The large call that should have been served was turned away, and the test looked only at
the small one after it. Planting the bug showed that.
