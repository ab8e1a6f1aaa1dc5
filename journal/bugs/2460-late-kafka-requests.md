# Bug 2460: late Kafka requests moved offsets back, deleted them, and fenced live clients

## How it showed

A coordinator was frozen. Its client sent each request again to the next one, and went on. Once the shard was home again, the first copy arrived on the old connection, as when a network has held it.
Each of these happened in every such turn on real processes. None happened when the copy already lay in the socket at the thaw.

| the late request | what it did |
| --- | --- |
| TxnOffsetCommit in the newer protocol | A transaction that had sent 10 and then 20 committed 10, so its input would have been repeated. |
| DeleteGroups, OffsetDelete | It deleted an offset that had been committed since. |
| InitProducerId, a static member's first JoinGroup | It fenced its own client for good. |
| LeaveGroup by an instance's id | It removed that instance's next member. |

Reading the code showed one more. A coordinator that was frozen between noting a transaction's offsets and appending them put them behind whatever the shadow had by then.

## Cause

[The rule against old connections](2080-late-commit-after-a-thaw.md) covered only OffsetCommit and the older protocol. The newer one's epoch tells transactions apart, but not two requests within one.

## Fix

The rule covers every request that does not name what it replaces. An append of offsets that finds others in the shadow first confirms its tenure, and that no newer connection has sent any.
librdkafka's administrator does not repeat a request after a closed connection, so its first deletion after a move can fail.

## Tests

`testing/sim/tests/kafka/late_requests.rs`

## What is left

A late request other than a transaction's was still served if its coordinator had never changed, until [bug 2613](2613-held-commit-moves-a-group-back.md) was fixed.
