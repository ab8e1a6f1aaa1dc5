# Bug 2722: nothing is stored in a directory bucket

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/mirrors/2722-no-cluster-on-a-directory-bucket.py) is expected to fail.

**How it shows.** A cluster on one of S3's directory buckets never tiers its events. Use an ordinary bucket.

**Cause,** by reading. After a missing object, the storage lists by its whole key, where such a bucket takes only a folder.

**A fix to try.** Cut the prefix back to its folder in one place.
