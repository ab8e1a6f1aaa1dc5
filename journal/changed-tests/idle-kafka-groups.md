# Forgetting an idle Kafka group

`a_group_is_forgotten_only_after_a_month_without_members_or_commits` moved every clock on by 31 days, and expected the group to be gone. That is now [the bug](../bugs/2669-wrong-clock-deletes-state.md).

Its replacement, `a_group_is_forgotten_only_after_its_time_without_members_or_commits`, shortens the limit to 400 s and lets that time really pass. It has the same three groups and the same checks, just before the limit and after it. `idle_groups_are_kept_for_30_days_by_default_and_ids_for_seven` has the default.

It has not been checked by a second reader yet.
