# Bug 18: HTTP changed a key or a writer's name that was not UTF-8

## How it showed

`?key=caf%E9` got a 200, and the event was stored under another key. `writer=till-%E9` and `writer=till-%E8` were one writer, so the second one's events were skipped.

## Cause

The parser of queries replaces bytes that are not UTF-8.

## Fix

Every route refuses such a query with 400, and points to `key_base64`. Paths, JSON bodies and the command's arguments already refused such bytes.

## Tests

`a_key_in_an_address_is_stored_as_it_was_sent_or_is_refused` in `cargo test -p anabranch-cli --test cli operators::`, and `a_writers_name_that_is_not_utf8_is_refused_and_not_taken_for_another` in `--test cli http::`.

## Cost

None.

## What failed on the way

Nothing.

## Attempt to break it

An independent review sent a surrogate and an overlong form as keys, and a Latin-1 byte as a writer's name and as a request's id. Each got 400, and nothing was stored. The old program opens that writer.
