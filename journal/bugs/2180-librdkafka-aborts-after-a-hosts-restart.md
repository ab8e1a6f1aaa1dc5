# Bug 2180: librdkafka could not send a transaction's offsets just after a host's restart

It is open, and its cause is not known. The client is told, and may abort and try again.

## How it showed

`test_confluent_kafka_copies_exactly_once_through_faults` failed in its one run on a debug build of 9f48b3b0, on a busy machine. After 100 s, `send_offsets_to_transaction` raised `_TRANSPORT`, and librdkafka failed the transaction. The test takes only errors that can be retried, so it did not check the output.
The group's coordinator had been killed a second before. It took the producer's new connection, and closed it 9 ms later.

## What to suspect

- [The fix of bug 2080](2080-late-commit-after-a-thaw.md) closes a connection that is older than the tenure, which includes the one whose request has begun that tenure.
- librdkafka retries such an error until the call's time is up, so the call may have been failing for much longer. With a coordinator that moves every few seconds, each try can meet a new tenure.
- TxnOffsetCommit now [waits for the controller](../kafka-offsets.md) for up to 2 s, which is also this client's `socket.timeout.ms`.

Run it with librdkafka's `debug=eos,protocol`.
