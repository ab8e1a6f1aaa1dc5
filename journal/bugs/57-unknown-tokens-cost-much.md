# Bug 57: callers without a token take most of a host's thread

This bug is **open**. No fix has been tried yet.

## How it showed

With 40,000 tokens, 20 connections a second with an unknown token took three quarters of a host's thread. A flood of TLS handshakes got nodes found sick, in one run that has no test yet.

## Cause

For each unknown token the host fetches the whole list. Handshakes run on the serving thread, and their share of its time is not bounded.

## Fix

To try: fetch only the one record, at a limited rate, and bound the time spent on handshakes.

## Tests

Expected to fail: `an_unknown_token_costs_a_host_little_however_many_tokens_there_are` in `cargo test -p anabranch-cli --test hostile -- --test-threads 1`. Its outcome depends on the machine, so it may pass, and CI accepts only that or the known failure.
