# Bug 92: idle TLS connections could take more than a host's memory

## How it showed

A host lets in one connection for each 32 KiB of `--memory`. With any token, 2,000 connections that had each sent one call of 64 KiB, and then nothing, took 45 KiB each. They now take 14.

## Cause

Each TLS connection kept a read buffer of 32 KiB for life.

## Fix

The buffer is freed whenever the connection has nothing to read ([tls/stream](../../crates/tls/src/stream.rs)).

What a connection keeps when it stalls is [bug 105](105-stalled-tls-connections.md).

## Tests

`an_idle_tls_connection_takes_no_more_memory_than_the_bound_on_connections_allows_for` in `cargo test -p anabranch-cli --test cli security::`. It failed before the fix.

## Cost

One allocation each time a TLS connection is polled for more. It was not measured.

## What failed on the way

Nothing.

## Attempt to break it

An independent review only read it. [Another](../review-connections.md) found that an idle connection kept room for its longest queue of replies, which is [bug 134](134-connections-keep-uncounted-buffers.md).
