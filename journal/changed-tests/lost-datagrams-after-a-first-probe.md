# Datagrams are lost only once the client uses them

`datagrams_that_are_lost_or_come_twice_store_each_event_once` began to lose datagrams before its client's first probe.
In one build with the fixes of bugs 292 and 1301, no write went as a datagram at seed 1: the client made five probes, and stayed with its connection. Every event was stored once, but the test rightly complained that it had met no fault. The other 59 seeds of the first 60 passed.

The test now writes one event before the losses begin. Its seeds, its rate of loss, its 300 events under loss and its checks are as they were.
