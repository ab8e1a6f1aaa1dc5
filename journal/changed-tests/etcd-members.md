# The tests of which etcd is the registry

`a_running_process_follows_its_cluster_through_replacements_and_never_moves_to_another` required a process to accept the members 1, 4 and 5, knowing only its cluster's id.
A cluster that is forced from member 1 and then grown gives just that list, so the test required [bug 1720](../bugs/1720-stray-etcd-of-two-members.md).
It now takes the process from 1, 2 and 3 to that list by the steps that etcd allows. Its check of another cluster id is unchanged.

`a_stray_is_refused_whether_or_not_the_others_have_answered` has two more strays.
