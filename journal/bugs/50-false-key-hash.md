# Bug 50: a writer could store an event under a false hash of its key

## How it showed

A client with the right to write sent an event whose key was `card-1`, and whose header had another hash and a correct checksum. The event was stored in that hash's
segment. So one card's events could be spread over all of a stage's workers, each of which believed that it alone had the card.

## Cause

A container checked that the header's hash lay in the segment's range, and never compared it with the key. Readers, pulls and scales all go by the hash.

## Fix

`check_events`, in `host/state/append.rs`, hashes each key and refuses the append if the header differs. Every event passes through it before it is stored, whether it comes from a writer,
goes to a shadow or a detour, or bypasses the log.

## Tests

- `a_writer_cannot_store_one_keys_event_among_another_keys`, on real processes.
- `an_event_with_a_false_hash_of_its_key_is_not_let_in`, for a writer and a shadow. The planted bug is `false-key-hash-stored`.

`an_event_that_a_client_has_made_to_look_like_a_loss_marker_is_pulled_like_any_other` gave its event a marker's checksum by choosing a false hash, which is now refused.
It gets the same checksum by choosing the event's time, as a client still can. The planted bug `loss-marker-forged` was changed to match.

## Cost

One xxh3 hash of each event's key at the container, which was not measured. No format or protocol changed.

## What failed on the way

Nothing.

## Attempt to break it

An independent review only read. Writers, shadows, detours, pulled pieces and appends that bypass the log all pass through `check_events`. The one exception is a loss marker in a pulled piece, which a client of a secure cluster may not send.
It checked the changed test of the loss marker too: its event still has the marker's lengths and checksum, and its steps and assertions are as they were.

A later review only read `check_events` again.
