# The test of a stand-in's guests

`a_stand_in_that_has_room_but_a_guest_from_another_zone_gets_no_second_while_others_have_none` came with the fix of [bug 2120](../bugs/2120-one-survivor-gets-too-many.md), and did not catch the mutant `guests-do-not-count`.
With four containers a host, the new limit on room gave the same result by itself. It now has three a host, and requires that no host has guests from both failed ones. It fails with the mutant.

`Crowd::gather` in the simulator's tests of health was split in two, and does what it did.

## Verdict

A model that wrote none of this read the change, and ran nothing.

**The old test was not wrong, only blind to its mutant.** The new one checks the rule about guests directly, and is stricter on that. It hides no fault, since the old one did not fail.
**It does not cover all that the old one did:** nothing in it bounds the most containers on one host after two failures in turn, with four a host. That case should come back beside it. `Crowd::gather` was not read.
