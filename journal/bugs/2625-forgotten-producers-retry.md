# Bug 2625: a forgotten producer's retry was stored twice

An independent test lost one reply to Java's producer, while 400 others wrote to its partition on a host that followed 1,000. The record was stored at offsets 1 and 402.
A partition forgot producers beyond its even share of the memory, however recent they were.

All partitions now share [one pool](../kafka-producers.md), which keeps every producer that can still retry. New producers wait if those fill it.
`a_busy_partition_among_many_quiet_ones_remembers_every_producer_that_can_retry` and the tests in `producer_pool.rs` show it.
