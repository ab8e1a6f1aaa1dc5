# Bug 2657: a copy's Kafka listener went over to the original

An independent test found it. It did so in 6 of 13 starts, and a client that came once the copy was whole then deleted the original's topic.
[Bug 2373](2373-copys-client-writes-to-the-original.md) has the cause, the fix and the tests.
