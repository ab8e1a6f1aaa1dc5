# Bug 238: a second takeover hides a lost one from the hosts' check

This bug is **open**. It can lose an acknowledged commit. It has been seen only with `--believe-after`, which turns off the log servers' check, and a registry that has gone back.

A host tells each new leader which leader it had before. If that epoch is later than the log's last, the log has lost a takeover, and the cluster becomes read-only.

In the failing run the registry had lost epoch 2. Epoch 3 took over, and was deposed 3 ms later, before it had acted on any report. Epoch 4 then had 3 as its predecessor, so the hosts' word of epoch 2 looked sound. It acknowledged a commit, and found the loss only when a container came back.

The check is older than the failure, which a shift of the simulator's draws exposed. The case was one of three in `hosts_and_containers_show_the_controllers_log_to_be_old_if_its_takeover_has_not`. It is now a test of its own, with the same seed and assertion, and is expected to fail.

**The fix to try** is to keep in the log's record the latest ranges of epochs that takeovers have skipped, and to hold a host's word against those. The list of ledgers will not do, since empty ones are dropped from it. That changes a stored format. Its test should force the two takeovers.
