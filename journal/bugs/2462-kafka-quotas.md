# Bug 2462: a Kafka client could pass its quotas, and fill the coordinators with transactional ids

## How it showed

With a quota of one in each of 32 shards, 300 requests at once made 68 groups, and 82 transactional ids.
Reading the code showed that the rule which leaves room for other clients counted only groups. The default quota of ids is larger than a shard.

## Fix

A request that makes a group or an id holds a lock of its client until the row is in the tables. A client's share of a shard includes its ids.

## Tests

`requests_that_come_together_pass_no_quota` and `no_client_can_fill_the_coordinators_with_transactional_ids`
