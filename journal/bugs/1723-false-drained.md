# Bug 1723: a node was called drained that was not

This bug is **fixed**. Only its title was on record, so every place that says "drained" was read. Three could be wrong, and none lost data.

| what was said | when | fix | test |
| --- | --- | --- | --- |
| A host's `/readyz` said `it is drained` | The leader had declared it down. The host inferred a drain from being left out of its assignment | The assignment names the drained hosts | `a_host_that_was_declared_down_does_not_say_that_it_is_drained` |
| `node drain host` said that it can be stopped | Every other host lacked the registry, so the containers were about to return to it | A drain ends only while another host could take over | `a_host_is_not_called_drained_while_no_other_could_take_a_container_over` |
| `node drain log-server` said the same | It was undrained, used, and drained again during one look at the logs. The flag was read only after the look | Its record must be unchanged from before the look until after it | `a_log_server_is_not_called_drained_by_a_look_from_before_an_undrain` |

## Dismissed, by reading

| suspicion | why not |
| --- | --- |
| A silent log server passes for an empty one | The census counts only copies that servers say they hold, and never asks what the leaving one has |
| A silent or stale host passes for an empty one | The drain goes by the controller's log, and needs a report of `serving` at the container's present epoch. A broken link clears the reports |
| A leader without the registry, or a deposed one | The verdict needs a read of the registry and a confirmation of the leader's term |
| An owner that has not heard of the drain rolls to the server | It reads its new members' records after the roll is recorded, and a draining one's copies do not count |
| A log is not listed, or has no ledger yet | Each look lists the logs afresh, and a first ledger is admitted as any other |

## What is left

A drained host that still runs is used again if all the others fail. The census reads the registry's copy of each log's record, so it relies on a stale registry being noticed.
