# Bug 1218: an address was taken for a local folder

## How it showed

An independent test of the operator's tools left out one slash, and got a confirmed backup in a folder named `s3:`. A later one gave a bucket's ARN, with the same result.

## Cause

Any location without `://` was a path. The first fix refused a list of beginnings, which lacked ARNs, hosts' names, `host:path` and network shares.

## Fix

The rule now says what a folder looks like. A relative path must begin with a plain name: one without the punctuation of an address or a shell, that is no domain name or IP address. The colon in a time of day is allowed. No path may begin with two slashes, or have a part that ends in a colon or is an ARN. Any folder can still be given after `./`.

Requiring `./` of every relative path was rejected, since `--to backups` is what people type first.

## Tests

`nothing_that_looks_like_remote_storage_is_taken_for_a_folder`, `a_mistyped_address_is_not_taken_for_a_local_folder`.

## Cost

A folder such as `backups.old` must be written `./backups.old`. A bare name such as `payments/live` is still a folder, even if a bucket has that name.
