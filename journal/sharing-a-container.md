# Sharing a container among clients that may be hostile

## Stamps

**The problem.** A container cannot keep anonymous writers' marks for ever. It remembers the newest stamp that it has dropped, and refuses an append that is no newer
and has no mark. The client chooses the stamp. So a hostile writer could send stamps from the future, flood the container until they were dropped, and make everyone's stamps too old.

Hosts first turned away stamps over 10 minutes ahead. That stopped honest retries that a wrong clock had stamped, since a retry must keep its stamp. The limit was then widened to 45 days,
and its test with it, which let the harm outlive the token by as long. Any limit is such a trade, because a false stamp and an honest one from a wrong clock look the same.

| option | why not |
| --- | --- |
| Store the lower of the stamp and the container's time | Once that mark is dropped, a late copy is newer than what was dropped, and is stored twice. |
| Take only stamps that the container has issued | A writer that has been idle, or that meets a container for the first time, must first ask for one. That is a second round trip for the most common write. |
| Never drop a writer whose stamp is in the future | They fill the client's quota for good, and freeing them needs another mechanism. |
| One forgotten stamp for each client | Others are safe, but one stamp at the end of time stops all the client's later tokens. |
| **One forgotten stamp for each token** | Chosen. |

An anonymous writer lives inside one client object, which has one token. So its retries never change token, and each token can have its own writers and its own forgotten stamp.
A false stamp then affects only the bearers of that token, and the harm ends when they are given another. No stamp is turned away, and no clock is compared with another.

Three details were needed.

- **Relays mixed stamps.** An answer tells the client a stamp that would be accepted, and a relay gave the highest in its batch to everyone in the batch. A hostile stamp would have been passed to
  honest clients, which would have used it and so spoiled their own tokens. Answers now keep such stamps apart, append by append. This was found by reading.
- **Writers from the future never grow old.** They would have kept a share of their client's quota. So a token's writers are all dropped once it has stored nothing for `--marks-for`.
- **Tokens come and go.** A token with no writers is folded into one stamp for the container, but only once the host's clock has passed its stamp by `--marks-for`. A token that lied keeps about 30 bytes,
  and only an administrator can make tokens.

Without security all callers count as one, and cannot be given another token. So for them a stamp beyond half of the range, which is 290,000 years away, is taken only if it is within a day
of that point or of the forgotten stamp. A fixed ceiling would not do, since a false stamp at the ceiling would leave none above it.

## Quotas

One token registered 400,000 named writers in a second, and so blocked every other client's. Each append now carries its caller, which the first host fills in.

- **A quota alone is not enough.** Four clients at a quota of 100,000 fill a container, and one does on a small host. So a client also gets no more once it holds as much as is still free, as network
  switches share their buffers. One client can then take half, a second a quarter, and so on. A fixed reserve for each client would have needed the number of clients.
- **Anonymous writers are evicted, not refused,** from whoever holds most. That used to happen at the next upkeep, so a flood could go far past the limit. It now happens with the append that crosses it.
- **Counting entries does not bound bytes.** A writer that never says what is acknowledged keeps a mark in every segment, and a shadow that is written in tiny appends has an index entry for each.
  So a writer counts once for each 8 marks, and a shadow once for each 32 index entries.

## What is left

The pieces that a scale copies from open shadows are never refused, since commits need them. They count towards a container's total and against no client, so they can fill it until their
transactions end. The totals follow the log servers' budget as well as the host's memory, but not the number of containers that share a server. With one of each kind for every 2 KB,
we estimate a full container's snapshot at 6% of the budget, and up to a quarter if every shadow is in 32 parts.
