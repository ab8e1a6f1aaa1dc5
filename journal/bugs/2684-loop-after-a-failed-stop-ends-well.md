# Bug 2684: a loop after a failed `stop()` did nothing, and ended well

An independent test found it. A job's last commit was aborted, and it looped again as the guide says. It exited with 0, having committed none of 100 events.

The stage remembered that it had been stopped, and its new worker owed nothing. A further loop now raises `RefusedError`. Forgetting the stop would have lost a signal handler's, and raising the same `AbortedError` again would have made a program that retries it spin.

`test_a_stage_whose_stop_has_failed_never_ends_well` shows it.
