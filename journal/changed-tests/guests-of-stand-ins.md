# The test of a stand-in's guests

`a_stand_in_that_has_room_but_a_guest_from_another_zone_gets_no_second_while_others_have_none` came with the fix of [bug 2120](../bugs/2120-one-survivor-gets-too-many.md), and did not catch the mutant `guests-do-not-count`.
With four containers a host, the new limit on room gave the same result by itself. It now has three a host, and requires that no host has guests from both failed ones. It fails with the mutant.

`Crowd::gather` in the simulator's tests of health was split in two, and does what it did.
