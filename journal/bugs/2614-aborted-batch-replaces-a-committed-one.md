# Bug 2614: an aborted batch took the place of a committed one

An independent test found it. librdkafka's link to a leader was silent. The program aborted and went on. The stuck batch then joined the next transaction, and the true one was acknowledged as its repeat.

**Cause.** At an abort librdkafka keeps its epoch, and reuses the sequence numbers of what it has given up.

**Fix.** The coordinator counts an epoch's aborts in a new table, and tells leaders. One that hears of a new count takes that producer's batches only on a connection that comes later, or that sends a refused batch again, which an abandoned one never does. Each abort in the older protocol costs one retry at each leader.
The first fix closed the connection. An independent test found that librdkafka then doubled its pause with each abort, up to 10 s. `a_producer_keeps_its_connection_through_aborts` covers that.

**Test.** `a_batch_that_was_given_up_at_an_abort_does_not_take_the_place_of_the_next`

**What is left.** kafkajs is exempt, as are other clients that look like it. An independent test found that its retry doubles the batches of any leader that has yet to answer, with no fault. So its late batch can still join the next transaction, as in Kafka.
