# Verified uploads, and S3's errors

An independent check flipped one bit of a put. The object counted as tiered, the log was truncated, and 1,000 acknowledged events were gone (bug 154).
Puts carried no digest, since TLS was taken to guard them. It may be absent, or end at a load balancer.

## What counts as proof

| option | why it was chosen or not |
| --- | --- |
| Send a checksum header, and trust a 200 | SeaweedFS ignored `x-amz-checksum-sha256`, so a 200 proves nothing. |
| Trust the header if the answer repeats it | A store can repeat it unchecked. |
| Send `Content-MD5`, and compare the ETag | `object_store` cannot put that header in a signed request, and directory buckets do not take it. |
| Probe once with a wrong digest | It speaks for one server at one time, and a load balancer has many. |
| Always read back | It is certain, and doubles the traffic. |
| **Sign the payload, believe only a digest that the store was not told, and otherwise read back** | Chosen. |

The SHA-256 in the signature lets a store refuse a damaged upload. The proof is the CRC-64 that AWS adds by itself, or else an ETag that is the MD5.
Each is worked out only if the answer has one, and all hashing is on the blocking pool. From the usual speeds of these hashes that should cost about 0.6 ms of CPU for each megabyte on AWS,
and 2.5 ms on a store that gives only an MD5. It was not measured, and nothing was run against AWS.

One case remains. A put that was given up, was also damaged, and arrives after its repeat has been verified, overwrites the good object in a store that ignores the signed digest.
Only a conditional put would stop that, and a store may ignore that too.

## Errors

The codes were read from the service model in botocore 1.45.15, with the lists of what that SDK retries. What an ETag is comes from the S3 user guide's page on object integrity.
`object_store` goes by the status alone, which was wrong in these cases:

| answer | was taken for | is now |
| --- | --- | --- |
| 404 `NoSuchBucket`, or a proxy's 404 | a missing object, or a finished deletion | a failure with its reason |
| 403 `InvalidObjectState` | an outage, which stopped all tiering (bug 155) | a refusal for that object's readers. Existence is tested by HEAD |
| 400 `RequestTimeout`, `BadDigest`, `IncompleteBody`; 409 `OperationAborted` | final | repeated |
| 501, 507 | temporary | final |
| an error document or a web page under a 200 | an empty listing | a failure |
| any failed GET | the failure of the HEAD that followed, which has no code | its own code |
| 500, 503 | repeated for up to three minutes, unseen | repeated for 3 s, and then reported |

"Final" is said of the request. A host never gives up on an object, since an operator can mend a key or a policy.

A wrong guess: replacing every read of one byte with a HEAD was not enough. With the whole bucket archived, restarted hosts served no reads until an archived challenge or receipt counted as absent.
