# Bug 1218: `s3:/bucket` was a local folder

## How it showed

An independent test of the operator's tools left out one slash, and got a confirmed backup in a folder named `s3:`.

## Cause

Any location without `://` was a path.

## Fix

One that begins like an address is refused. Such a folder can still be given after `./`.

## Tests

`a_mistyped_address_is_not_taken_for_a_local_folder`.

## Cost

None.
