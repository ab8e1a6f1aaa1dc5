# A probe of etcd's members includes those that were not named

`only_members_that_answer_a_probe_count_towards_the_quorum_that_etcd_itself_needs` names two members of three. Since [bug 1453](../bugs/1453-zone-called-survivable-without-a-witness.md) the process finds the third.
So the test now waits for three to serve, and requires three faults once the quorum has gone, where both were two. It still requires that none serves then.

An independent review, by reading, found it **stricter**, since the third member must be found too.
