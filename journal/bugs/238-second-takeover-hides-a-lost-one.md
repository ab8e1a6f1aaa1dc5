# Bug 238: a second takeover hides a lost one from the hosts' check

This bug is **fixed**. It could lose an acknowledged commit. It was seen only with `--believe-after`, which turns off the log servers' check, and a registry that has gone back.

A host told each new leader which leader it had had before. If that epoch was later than the log's last, the log had lost a takeover, and the cluster became read-only.

In the failing run the registry had lost epoch 2. Epoch 3 took over, and was deposed 3 ms later, before it had acted on any report. Epoch 4 then had 3 as its predecessor, so the hosts' word of epoch 2 looked sound. It acknowledged a commit, and found the loss only when a container came back.

The check is older than the failure, which a shift of the simulator's draws exposed. The case was one of three in `hosts_and_containers_show_the_controllers_log_to_be_old_if_its_takeover_has_not`.

## The kind

A takeover could hide a lost one in three ways. `lost_takeovers.rs` forces each.

| the first leader after the loss | why the second saw nothing |
| --- | --- |
| reached no host | its epoch was above the lost one |
| asked the hosts, and was deposed before it had told the registry | the hosts now named that leader, and had forgotten the lost one |
| had the lost leader's epoch, since the claim was lost too | the epochs were equal |

## The fix

The log's record lists its last 64 leaders, each by its epoch and its boot. A leader sends that list when it asks for reports. A host keeps the last leader that it had, and replaces it only with one whose list has it. Until then it names it to every leader.

The first idea was to keep in the record the ranges of epochs that takeovers had skipped. That covers only the first row.
