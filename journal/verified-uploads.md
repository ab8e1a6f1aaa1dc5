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

## A damaged put that arrives late (bug 195)

That left one way to a loss. A put that was given up, was also damaged, and arrived after its repeat had been verified, overwrote the good object in a store that ignores the signed digest.
The repeat could be the host's or the library's own.

| option | why it was chosen or not |
| --- | --- |
| `If-None-Match: *` | A store may ignore it, or test it when the request begins and not when it ends, which no probe would show. Challenges are also overwritten on purpose. |
| A new name after each unknown outcome | It assumes nothing of the store. But the log, the manifest and the chain of sizes all take an object's name from its number and maker, and later objects are planned while an earlier one is under way. It would change three stored formats. |
| A multipart upload, whose completion names each part's ETag | A part cannot be read back, so it fails for stores that give no digest. |
| Always put to a random key, verify, and copy | Four requests for each object, also on AWS, which needs none of it. |
| **The same, unless the store has just refused a put with a wrong digest** | Chosen. |

A probe was rejected above as proof of one put, and is still not used so: every put is verified as before. Here it only chooses the route. Doubt, such as a probe that fails in any other way, chooses the safe route, and one accepted probe chooses it until the process ends.
What is still assumed is that the servers behind one endpoint agree. If only some ignore the digest, puts go straight until a probe meets one of those.

A wrong guess: a random key was thought to be enough. But the library repeats a put to the same key, so a late damaged put could bring the staged object back, for a late copy to take. Each try now has a key of its own, and the test delivers both requests late.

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
