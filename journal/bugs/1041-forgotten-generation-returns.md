# Bug 1041: a forgotten generation returns once its heir's record is dropped

**How it showed.** An independent test of writers' names replayed and forgot a generation that a restore had lost, and then replaced its stream, which was also later than the backup. A late append was stored and took the name, so the next use's event was skipped. Turning security on and off did the same, and by reading so does `client free`.

**Cause.** Only the heir's record says that a lost generation is over, and it is dropped with its stream or client.

**Fix.** [A lost generation is now always refused](../lost-generations.md), so no record is needed. That file has the cost.

**Test.** `a_lost_generation_stays_refused_once_its_stream_is_replaced`.
