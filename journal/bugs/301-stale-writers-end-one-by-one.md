# 301: A client with many writers can store nothing for minutes

**Fixed.** It broke P1 and E10 of [the promises](../../docs/reference/promises.md), and lost nothing. [An independent check](../independent-check.md) met it in five runs.

One client had 200 anonymous writers, and lost its connections during a flood. Some of their flushes then waited for up to 218 s, while all other clients went on.
Every such cluster kept writers' marks for 3 s. This met it in both of two tries:

```sh
anabranch-audit run --light --seed 9240 --faults 8 --failover-faults 0 --overloads 24
```

The client's warning said that its writes were throttled, and that was the first guess. It was wrong: the client says so of any wait that has no error.
In the second try the stream did not grow at all for 80 s, while the logs had room and containers were hardly ever throttled.

## The cause

1. After a failure the client shuts the container's gate, and sends one probe at a time.
2. A retry that has outlived its mark is answered with `Outcome::Stale`, which rightly ends that one writer.
3. `Writers::answer` counted only `Mark` and `Fenced` as served. So the gate stayed shut, and the next probe waited for a pause and for the retry budget.
4. The oldest lane goes first, so every stale writer was ended in turn, at one or two a second, before any other sent.

With the default of an hour for marks, that would take a far longer outage, or a container with more writers than it can remember.

## The fix

A `Stale` counts as served if its writer has ended. Counting every `Stale` would reset the pause of a client whose stamps keep being refused.
A further rule kept an ended writer's later appends from shutting the gate again. Its mutant survived: lanes take turns, so every stale writer has sent its first append before any sends a second. That rule was dropped.

The tests are in `crates/client/src/writer/tests/stale_writers.rs`. Behind 200 stale writers, a sound one waited for 201 pauses, and now waits for one. The command above then passed.
