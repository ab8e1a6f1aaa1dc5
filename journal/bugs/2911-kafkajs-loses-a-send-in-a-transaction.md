# Bug 2911: a shorter batch passed for a repeat in a transaction

An independent test found it. kafkajs made three sends together, and the first one's reply was lost. All succeeded, and the commit had two records twice and lacked two.

**Cause.** kafkajs gives a failed batch's sequence numbers to its next. Any batch that ended within a shadow's count was called stored.

**Fix.** A shadow's link also has the length of its last batch, and a batch that overlaps that one without equalling it is out of order. Keeping the bounds in the leader's memory would have missed a reply that is lost with its leader. A checksum would have refused kafkajs's true repeats, which have new timestamps. A batch of the same length still passes, as in Kafka.
The first batch on a new connection is sent twice if its transaction has others in the partition, since its leader must learn the link.

**Test.** `a_shorter_batch_with_a_stored_ones_sequence_number_is_not_taken_for_a_repeat`
