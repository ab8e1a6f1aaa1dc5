# Bug 41: a relay makes one stream's appends wait for another's

This bug is **open**. No fix has been tried yet.

## How it showed

With no controller, a new stream's first append rightly waited. Other clients' appends to an open stream, relayed in the same call, waited with it.

## Cause

A relay has one lane for each container, and a call is answered only when all of its appends are.

## Fix

To try: let the owner answer a relayed call in parts, or turn an append that has to wait away as not applied.

## Tests

Expected to fail: `relayed_appends_go_on_without_a_controller_while_another_stream_waits_to_be_opened` in `cargo test -p anabranch-sim --test containers`.
