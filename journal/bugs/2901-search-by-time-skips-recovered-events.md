# Bug 2901: a read from a time skipped events that had come back after an accepted loss

An independent test found it, on real processes. It was a wrong answer.

**How it showed.** An object was lost after a backup had copied its events, and the loss was accepted. In the restored cluster a read from the head gave all 30 events, but a read or a stage from a time passed over ten, with no error.

**Cause.** The restored catalog still lists the loss. Readers pass a listed loss only when they meet damage there, but the search by time jumped over it unread.

**Fix.** The search reads first, as a reader does. That costs one failing read for each loss that it meets.

**What is left.** The range stays listed, so damage that later strikes just that range is passed with a warning, and not with an error.

**Test.** `a_location_that_has_the_lost_events_keeps_them_and_goes_on` also reads from a time.
