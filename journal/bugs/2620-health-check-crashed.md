# Bug 2620: Kafka's health check crashed

Found by an independent test. `kafka-topics.sh --under-min-isr-partitions` needs a `min.insync.replicas`, and none was shown. It is now 1 by default. The test is that of [bug 2618](2618-mirror-could-change-no-setting.md).
