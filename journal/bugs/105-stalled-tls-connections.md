# Bug 105: a stalled TLS connection kept memory that nothing counted

## How it showed

It was [suspected from reading](../suspected-security.md). Forty callers each left a reply of 63 KiB unread, behind a buffer like that of TLS. A server with a limit of 1 MiB for its buffers closed none of them.

After its token, a client could also send most of a handshake message of 64 KiB, or of an ordinary record, and stop. On a real host, 2,000 connections that had each sent most of a record took 41 KiB each, where idle ones took 15, and a connection is allowed 32.

## Cause

A reply stopped counting once TLS had taken it, and TLS takes up to 64 KiB that it cannot send. A server that has stopped reading a connection also keeps what TLS has read ahead.
TLS keeps the parts of a record or a handshake message until that is whole.

## Fix

A client's connection that has been behind for 250 ms is charged another 128 KiB, until it has caught up ([outbox](../../crates/wire/src/rpc/outbox.rs)). So the longest stalled are closed when buffers run short.

A server gives TLS one of a client's records at a time ([records](../../crates/tls/src/records.rs)), so it knows how many bytes have brought no data yet ([accepted](../../crates/tls/src/accepted.rs)).
Twice that is charged to the same buffers. Beyond 33 KiB, which is more than two records, the connection is closed.
The HTTP port closes such connections too. It makes neither charge, and is bounded by its 2,048 connections.

## Tests

`replies_that_are_stalled_inside_tls_count_against_the_buffers_until_they_are_taken`, in `rpc`, failed before. It runs in the simulator, with a plain buffer in the place of TLS.
So does `records_that_are_unfinished_inside_tls_count_against_the_buffers`, which fails without the charge. No real process's memory was measured with the fixes.

These use real TLS, in `anabranch-tls`:

- `a_client_that_sends_most_of_a_huge_handshake_message_after_its_token_is_not_waited_for` failed before.
- `the_server_is_told_of_the_part_of_a_record_that_tls_keeps`.
- `records_of_the_largest_size_are_taken_between_updates_of_the_key_however_they_are_read` shows that honest clients are not closed.

## Cost

With security, slow readers are closed sooner when buffers run short: a host with the least limit, 128 MiB, keeps at most 1,024 that are stalled at once.
TLS grows its buffer anew for each large record from a client. That was not measured. Nodes' connections are read as before, once the handshake is over.

## What failed on the way

Only closing the connection left the 41 KiB above. And while TLS could read past the end of a record, a few bytes of the next kept its buffer large without being counted.

## Attempt to break it

An independent review sent requests of up to 500 KB to a real host's HTTP port with OpenSSL: in TLS 1.2 and 1.3, a byte at a time, slowly, in small records, and between updates of the key. All were answered.

**The fix had caused a bug.** The limit was 17 KiB, so a client that pads every record to 16 KiB was closed after an update of its key. It now allows two records, which `a_padded_record_without_data_may_come_before_a_large_one` requires.
So a hostile connection to the HTTP port can keep twice as much. A client that sends two such records without data in a row is still closed. The review only read the charges.
[Another](../review-connections.md) only read this repair, and the TLS library, and found no way to make that keep more.
