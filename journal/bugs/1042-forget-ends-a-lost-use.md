# Bug 1042: a forget ends a lost use whose events are missing

**How it showed.** An independent test of writers' names repeated a till's `DELETE` in the restored cluster. Its replay was then told that it was forgotten, and three acknowledged events stayed missing.

**Cause.** The forget gave the lost generation an empty heir, and ended that.

An interrupted Python replay that is run again meets it too: `forget_writer` takes no generation, so the first use's forget ends the second.

**It is open.** A forget should refuse a lost generation that has no heir, and Python needs that argument.

**Test.** `a_forget_before_the_replay_does_not_end_a_lost_generation` is expected to fail.
