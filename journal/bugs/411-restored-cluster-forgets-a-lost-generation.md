# Bug 411: a restored cluster forgot a generation that it had never issued

**How it showed.** An independent test of upgrades and restores forgot a lost generation. That ended the current one, whose replay was then stored twice.

**Cause.** Forgetting took every lower generation with it, though they were of different histories.

**Fix.** [A lost generation is now always refused](../lost-generations.md).

**Test.** `each_lost_generation_is_replayed_once_and_no_forgotten_one_returns`.
