# Pages across a pass

`a_read_between_two_cuts_goes_on_in_pages_until_a_pass_removes_one_of_its_events` demanded that a position from the head or a time, read up to a named cut, give `b=2 c=1` after a pass. Before the pass, the same read gave `b=1` too.
That is the wrong answer of [bug 632](../bugs/632-half-a-transaction-between-cuts.md).

With the same seed and events, it now demands of all three positions what it demanded of one: every event before the pass, a refusal after it, and `b=2 c=1` from a read up to the present.

An independent review, by reading, found it stricter.
