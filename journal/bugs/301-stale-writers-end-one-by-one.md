# 301: A client with many writers can store nothing for minutes

**Open, and it has no test yet.** It breaks P1 and E10 of [the promises](../../docs/promises.md), and loses nothing. [An independent check](../independent-check.md) met it in five runs.

One client had 200 anonymous writers, and lost its connections during a flood. Some of their flushes then waited for up to 218 s, while all other clients went on.
Every such cluster kept writers' marks for 3 s. This met it in both of two tries:

```sh
anabranch-audit run --light --seed 9240 --faults 8 --failover-faults 0 --overloads 24
```

The client's warning said that its writes were throttled, and that was the first guess. It was wrong: the client says so of any wait that has no error.
In the second try the stream did not grow at all for 80 s, while the logs had room and containers were hardly ever throttled.

## The likely cause

This comes from reading the code, and has not been tested.

1. After a failure the client shuts the container's gate, and sends one probe at a time.
2. A retry that has outlived its mark is answered with `Outcome::Stale`, which rightly ends that one writer.
3. `Writers::answer` counts only `Mark` and `Fenced` as served. So the gate stays shut, and the next probe waits for a pause and for the retry budget.
4. The oldest lane goes first, so every stale writer is ended in turn, at one or two a second, before any other sends.

With the default of an hour for marks, that would take a far longer outage, or a container with more writers than it can remember.

The fix to try is to count a `Stale` that ends its writer as served. Counting every `Stale` would reset the pause of a client whose stamps keep being refused.
