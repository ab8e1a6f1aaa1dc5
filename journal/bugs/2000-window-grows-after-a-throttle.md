# Bug 2000: one flush without throttling made a worker's window too wide

`a_worker_that_falls_behind_on_a_throttled_log_soon_commits_on_time_again` had 8.2 s between two commits that were due every 4 s. Nothing was lost.

A log that is near its limit has room for a moment. A flush that met no throttling then made the window twice the whole transaction so far, which by calculation takes two intervals to store.
In the transaction after one that met throttling, the window now only doubles. The longest gap in four seeds is 6.3 s.
