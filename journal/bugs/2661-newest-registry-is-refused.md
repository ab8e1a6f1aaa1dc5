# Bug 2661: after the registry lost a moment, no registry was left that all log servers accepted

This bug is **fixed**, once the upgrade to 0.5.0 has been finalised. An independent test found it.

etcd lost under a second, with the mark of one server of five. That one exited, and writes stopped. The others went on marking, so they refused the newest data when the runbook had it put back.

A running server that finds the registry stale now writes an objection there, which stops the others. They store no mark for two seconds after any change of session, so that it comes in time. It is a new kind of registry record. See [One history](../one-history.md).

The tests are `the_newest_registry_is_accepted_after_one_that_only_one_server_could_tell_to_be_stale` and `the_others_go_on_with_a_stale_registry_once_the_server_that_objects_is_declared_lost`.
