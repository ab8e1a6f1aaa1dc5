# Joining a group that has no owner

`a_group_without_an_owner_is_closed_to_a_reader_until_it_joins` let a mere reader take such a group, which is [bug 2673](../bugs/2673-reader-takes-a-group-without-an-owner.md).

Its replacement, `a_group_without_an_owner_goes_only_to_an_administrator_or_a_reader_that_names_it`, keeps each of its checks, and gives the heir a right that names the group. It adds that a reader is refused, that the name opens no other group, and that an administrator gets in.

It has not been checked by a second reader yet.

`a_stage_with_a_nodes_certificates_stops_when_a_mere_reader_takes_its_group` had the same rule. As `a_stage_with_a_nodes_certificates_keeps_its_group_from_a_reader_and_stops_for_an_heir` it expects the reader to be refused, and keeps its last check for a token that names the group. That is unchecked too.
