# Bug 105: a stalled TLS connection keeps memory that nothing counts

It is fixed for a client that stops reading, and **open** for one that stops half-way through sending.

## How it showed

It was [suspected from reading](../suspected-security.md). Forty callers each left a reply of 63 KiB unread, behind a buffer like that of TLS. A server with a limit of 1 MiB for its buffers closed none of them.

## Cause

A reply stopped counting once TLS had taken it, and TLS takes up to 64 KiB that it cannot send. A server that has stopped reading a connection also keeps what TLS has read ahead.

## Fix

A client's connection that has been behind for 250 ms is charged another 128 KiB, until it has caught up ([outbox](../../crates/wire/src/rpc/outbox.rs)). So the longest stalled are closed when buffers run short.

## Tests

`replies_that_are_stalled_inside_tls_count_against_the_buffers_until_they_are_taken`, in `rpc`, failed before. It runs in the simulator, with a plain buffer in the place of TLS. No real process's memory was measured.

## Cost

With security, slow readers are closed sooner when buffers run short: a host with the least limit, 128 MiB, keeps at most 1,024 that are stalled at once.

## What remains

After its token, a client can send most of a handshake message of 64 KiB, and TLS keeps that for as long as the connection lasts.
`a_client_that_sends_most_of_a_huge_handshake_message_after_its_token_is_not_waited_for`, in `anabranch-tls`, shows that with real TLS, and is expected to fail.
By reading, part of an ordinary record, up to 16 KiB, is not counted either. Nor does the charge above apply on the HTTP port, which has limits of its own.

A fix would close a connection that sends more than a record's worth without any data. Counting between reads is not enough, since one read of `tokio-rustls` takes many records, and would close honest connections.
It needs a read loop of our own for every client's connection, which has not been tried.

## Attempt to break it

None yet.
