# Bug 2614: an aborted batch took the place of a committed one

An independent test found it. librdkafka's link to a leader was silent. The program aborted and went on. The stuck batch then joined the next transaction, and the true one was acknowledged as its repeat.

**Cause.** At an abort librdkafka keeps its epoch, and reuses the sequence numbers of what it has given up.

**Fix.** The coordinator counts an epoch's aborts in a new table, and tells leaders. One that hears of a new count takes that producer's batches only on a connection that comes later. Each abort in the older protocol costs one reconnection to each leader.

**Test.** `a_batch_that_was_given_up_at_an_abort_does_not_take_the_place_of_the_next`
