# Bug 2944: `--write '*'` passed for a right that names a group

An independent test found it, before any release. Once a client that had got a group by naming it was freed, any reader of the source with that wildcard got its state.
In [comparing an heir's rights with the freed client's](2672-freed-groups-state-goes-to-any-reader.md), such a right is now matched only by the same one. `no_wildcard_stands_for_a_right_that_names_a_group` shows it.
