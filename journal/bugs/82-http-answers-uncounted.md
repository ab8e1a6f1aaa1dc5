# Bug 82: HTTP answers were held uncounted, and a foreign position was called the server's fault

## How it showed

By going through every route for bugs 52 to 54. A description of a stream of 4,096 segments takes 330 KB, and each of 2,048 connections could leave one unread, at no charge.
So could listings, metrics, the status page's reports, and errors that quoted a body of 12 MiB. Each token also kept 1,024 idle writers, however wide their streams, in a hash table whose keys it chose.

The new fuzzer of the HTTP API found that a position of another cluster was answered with 500, which the API's document does not have.

## Cause

A request gave its room back when its handler returned, and only bodies that arrived were charged. Errors about a position's cluster or version had no status of their own.

## Fix

An answer of over 16 KiB is charged to `http-body-bytes` until it has been sent, on every route that takes a token. An error's text is cut to 1 KiB. A token has two listings or descriptions on their way at most, and the status page one.
An idle writer counts once for every 128 segments, and the caches are ordered maps. A position of another cluster or version gets 400.

## Tests

`answers_that_are_not_read_are_charged_until_they_are` in `cargo test -p anabranch-fuzz --test fuzz costs::`, and `no_http_request_harms_a_host_or_is_answered_wrongly` in `cargo test -p anabranch-fuzz --test fuzz seeded::`.
`make fuzz FUZZ=http` guides that one by coverage. It runs without security, so it does not reach tokens or TLS.

## Cost

A client that has used up `http-body-bytes` is told to try its large listings again.

## What failed on the way

Nothing.

## Attempt to break it

Not yet made.
