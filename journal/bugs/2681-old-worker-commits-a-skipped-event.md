# Bug 2681: a worker of 0.3.0 committed an event whose skip had succeeded

An independent test found it. It broke K14 while a stage's workers were being upgraded: about half of the skipped events were committed.

One new worker spoke for the whole group, and an old one ignores the list of skips. A skip is now refused while the group has a member of 0.3.0, and such a member is refused while a skip waits. An old member is known by not saying how often it commits, so no format changes.

`a_skip_and_a_member_that_knows_of_none_are_never_in_one_group` shows it.
