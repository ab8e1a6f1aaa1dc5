# 727: A backup could not be restored to another region

**Fixed.** An independent test of the store's surroundings found it.

## How it showed

The backups and the new cluster's storage were in buckets of two regions. The restore failed with either value of `AWS_REGION`.

## Cause

One variable served both buckets, and the S3 client follows no bucket to its region.

## Fix

S3's refusal names the right region, and each location now uses that from then on.

## Tests

`a_bucket_is_followed_to_the_region_that_s3_names`. It has not been run against AWS itself.

## Cost

One refused request. Two buckets must still share their keys and any `AWS_ENDPOINT_URL`.
