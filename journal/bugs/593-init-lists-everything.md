# Bug 593: `init` failed on `lost+found`

## How it showed

An independent test of deployments used the top of an ext4 volume, and a bucket with another program's key `reports//2026`.

## Cause

A listing walked its whole folder, and applied the prefix afterwards.

## Fix

A directory enters only entries with the prefix, and S3 is given the whole prefix.

## Tests

`a_listing_enters_no_folder_that_lacks_its_prefix`, `a_listing_asks_only_for_names_with_its_prefix`.

## Cost

None.
