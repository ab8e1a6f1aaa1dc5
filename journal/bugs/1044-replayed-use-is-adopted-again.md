# Bug 1044: a use that was replayed without its generation is adopted again

**How it showed.** An independent test of writers' names replayed a lost use by opening its name, and forgot it. A late append with the old generation was stored again, and the next use's event was skipped.

**Cause.** A lost generation got an heir whenever the name was free. Nothing tied the replay to that generation, so the late copy looked like its first replay.

**Fix.** [A lost generation is now always refused](../lost-generations.md). That file has the cost.

**Test.** `a_use_that_was_replayed_without_its_generation_is_not_adopted_again` has lost its mark.
