# Bug 2001: a tiny object made slow storage seem prompt

`slow_storage_slows_writers_evenly_and_stops_none` failed at one commit: writers fell to 0.9 MB/s for five seconds, on storage that took 5. Nothing was lost.

No object was stored for ten seconds, and then each host stored six or seven at once. An upload that took under a second, probably a quiet stream's tiny one, had let each start four times as many. They shared the storage, and so all ended late.

More now go at once only while objects have their usual size. At that commit and seed, the worst five seconds then had 3.8 MB/s. Eight seeds of a later commit pass with and without the fix, so no test now fails without it.
