# Bug 2664: one hung disk of three, and a later reboot, stopped the cluster

This bug is **fixed**, once the upgrade to 0.5.0 has been finalised. An independent test found it. The stuck keeper stayed in the set and could not vote, so after the reboot only one of three was known to have kept running.

It now votes from memory, by a new call. [Fit keepers](../fit-keepers.md) has the rule, which the model checks.

The tests are `a_log_goes_on_though_one_disk_of_three_hangs_and_the_other_machines_then_reboot`, and two in `specs/tests/keepers.rs`.
