# Forgetting an idle Kafka group

`a_group_is_forgotten_only_after_a_month_without_members_or_commits` moved every clock on by 31 days, and expected the group to be gone. That is now [the bug](../bugs/2669-wrong-clock-deletes-state.md).

Its replacement, `a_group_is_forgotten_only_after_its_time_without_members_or_commits`, shortens the limit to 400 s and lets that time really pass. It has the same three groups and the same checks, just before the limit and after it. It no longer shows that the default is 30 days.

It has not been checked by a second reader yet.
