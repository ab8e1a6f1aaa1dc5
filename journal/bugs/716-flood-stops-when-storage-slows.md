# Bug 716: a flood stopped for five seconds when storage first slowed

**Found by** `slow_storage_slows_writers_evenly_and_stops_none`, after other fixes had shifted its draws. The flood's rate in its first five periods of 5 s was 32, 2.8, 1.0, 0 and 0.8 MB/s, and the test allows no zero. No event was lost.

**Cause.** The first uploads take half a minute, and [the allowed rate falls far](../cost-under-overload.md#slow-storage) meanwhile. One call holds the appends of all a client's writers to a container. The throttle let those through one by one, but the call was answered only after the last.

**Fix.** Two seconds after the throttle has let a call's first append through, the rest are sent back as throttled. The same periods now have 32, 2.9, 1.1, 0.5 and 0.3 MB/s.

The first guess was that one append was too large to save up for. But each writer has its own, which here held one event.

**Tests.** The same one, with its seed and limits, was expected to fail, and passes. Since other draws can hide the bug there, `writers_hear_of_every_event_that_got_into_a_log_before_it_was_full` fills a log in the middle of a call. Without the fix, 172 saved events go unanswered.

**Cost.** While a throttle is that slow, a client sends the rest of such a call again, once in two seconds at most.
