# A tombstone from the far future

`a_tombstone_from_the_far_future_does_not_end_reads_from_a_time` waited for such a tombstone to go, and then demanded that a read from the present succeed without it.
That is the wrong answer of [bug 631](../bugs/631-time-read-misses-a-deletion.md): a deletion of that time or later was missed in silence.

With the same seed and settings, it still demands that the read succeed. It now also demands that the read give the tombstone, that an ordinary tombstone beside it goes, and that a read from just after that one is not refused.

An independent review, by reading, found it stricter.
