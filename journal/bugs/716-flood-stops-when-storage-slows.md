# Bug 716: a flood stops for five seconds when storage first slows

**Open.** No event is lost.

**Found by** `slow_storage_slows_writers_evenly_and_stops_none`, after other fixes had shifted its draws. The flood's rate in its first five periods of 5 s was 32, 2.8, 1.0, 0 and 0.8 MB/s, and the test allows no zero. No fix had touched the throttle.

**Likely cause,** from reading and not traced. The first uploads take half a minute, and [the allowed rate falls far](../cost-under-overload.md#slow-storage) meanwhile. An append waits until the throttle has saved up its whole size, and one may hold the events of all of a container's writers.

**Fix.** None has been tried.

**Test.** The same one, with its seed and limits, is expected to fail on that requirement alone. Its other two now come first, so they still count. Other draws may hide the bug again, so then find a seed that shows it.
