# Bug 1044: a use that was replayed without its generation is adopted again

It is open.

**How it showed.** An independent test of writers' names replayed a lost use by opening its name, and forgot it. A late append with the old generation was stored again, and the next use's event was skipped.

**Cause.** `Heirs::meaning` gives a lost generation an heir whenever the name is free. Nothing ties the replay to that generation, so the late copy looks like its first replay.

**No fix has been tried.** Adopting only on request would refuse HTTP writers that replay by sending their appends again.

**Test.** `a_use_that_was_replayed_without_its_generation_is_not_adopted_again` is expected to fail.
