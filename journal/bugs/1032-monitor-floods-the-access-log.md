# Bug 1032: a monitor's token flooded the access log

**How it showed.** In an independent test of rights, a token that may read no stream deleted a missing group 45,000 times a second. Each call was logged as done.

**Cause.** That call was answered before the limit on administrative requests.

**Fix.** It counts towards the limit.

**Test.** `a_client_that_may_read_no_stream_is_held_to_the_rate_of_administrative_requests`.

**Cost.** None.
