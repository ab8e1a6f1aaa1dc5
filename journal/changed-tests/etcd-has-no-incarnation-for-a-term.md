# etcd has no incarnation for a term

`one_member_of_etcd_does_not_vouch_for_a_leader_and_a_follower_that_have_restarted` first learns all of etcd's incarnations. There was one for each member and one for the term.
The fix of [bug 430](../bugs/430-suspended-leader-vouches-for-etcd.md) removed the term's, so the test now waits for three and not four. Its faults and its assertion are unchanged.

`a_restart_of_all_members_ends_every_incarnation_of_etcd` expected the first member that answered to vouch for etcd alone, which is the bug. It now learns every member's incarnation, and requires that the restart ends them all.

An independent review, by reading, found both as strict. It asked that the second also require the old and new incarnations to be disjoint.
