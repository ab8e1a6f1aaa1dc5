# Bug 2626: a producer stopped for good once its records had expired

An independent test let a producer's records expire and restarted the host. Every later write of kafkajs failed with `UNKNOWN_PRODUCER_ID`, since a new leader knew only the producers past the head.

A producer that the partition does not know now [goes on after one retry](../kafka-producers.md), and that error is never given.
`a_forgotten_producer_goes_on_from_its_oldest_batch_and_no_earlier_one_is_called_stored` shows it.
