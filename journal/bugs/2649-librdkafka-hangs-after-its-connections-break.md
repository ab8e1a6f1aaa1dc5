# Bug 2649: librdkafka hung after losing all its connections

An independent test found it. `send_offsets_to_transaction` never returned after the producer's connections had been reset for 2 s. This is what [bug 2180](2180-librdkafka-aborts-after-a-hosts-restart.md) had left.

**Cause.** With all brokers down, librdkafka starts again from `bootstrap.servers` and discards every broker by itself, while its cache of coordinators keeps one. It looks again only when some connection changes state.

**Fix.** A connection that is silent for 3 s after AddOffsetsToTxn is closed. A program that waits so long before it commits has to connect again, which its client does unasked.

**Test.** `a_producer_that_announces_offsets_and_then_falls_silent_loses_its_connection`
