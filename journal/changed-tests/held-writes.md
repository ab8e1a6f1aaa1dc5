# A late `Begin` needs a flush

`a_late_begin_does_not_enlist_a_silent_participant_in_a_round` gets its two `Begin` calls from a worker that writes before it has keys. Since bug 487's fix such a write is held, so the test now flushes it, which makes the call. What it delivers and requires is the same.

An independent review, by reading, found it as strict.
