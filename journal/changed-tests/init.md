# Tests that changed with `anabranch init`

No cluster starts by itself any more ([why](../init.md)). No limit or seed was changed.

## Rigs

- The simulator's `Cluster::start` runs `init` before it returns, so storms no longer strike a server before its first mark. `init::a_power_cut_at_any_step_of_init_leaves_one_cluster_that_works` covers that time step by step.
- The `ledger` scenario's first log is the controller's, and no longer a container's. That log now always exists, and the final check of copies needs every log to have an owner. Seeds with two or three logs have the same ones as before.
- The client's and the controller's test clusters, `Plan::start`, the audit and the benchmark run `init`. `log_faults` and the rigs that try one log server alone have no controller, and write the cluster's record themselves.
- Controllers first start once the hosts have registered, or after 250 ms. They used to wait as long for the log servers, and tests rely on each container having its host's number.
- `a_gateway_does_not_serve_another_cluster_that_has_its_hosts_address` starts log servers and runs `init`, since its host would otherwise have no cluster to compare.
- The audit's `late-log-server` scenario runs `init` on the two servers that are there.

## In `log_hazards`

| test | change |
| --- | --- |
| The four of bug 73, and the one of bug 149 | They have lost their marks, and their final assertions are the same. `init` runs where the log began. Servers that stop before it are not waited for as joined, and cannot be declared lost. One check of the setup, for a receipt, is gone |
| Every `a_log_does_not_begin_again_…` whose backup has servers | It runs three times: with the backup before `init`, after a roll call, and just after `init`. In the last, `…_from_before_its_first_ledger` stops the absent servers once the log has been taken over, since its first ledger is on them. `…_whichever_run` has three or four servers by the seed's parity, and no longer by a draw |
| `hosts_refuse_a_backup_from_before_any_log_began_though_nothing_has_been_tiered` | Replaced by `nodes_wait_for_init_and_serve_nothing_on_a_backup_from_before_it`. All five nodes must wait, where one host had to stop |
| `a_log_begins_without_absent_servers_unless_the_others_have_restarted` | Replaced by `a_log_begins_without_absent_servers_but_never_without_init`. It must not begin in 60 s without `init`, and must in 5 s with it, in both cases |
| `a_new_server_waits_for_two_absent_ones_until_one_returns_or_both_are_declared_lost` | The log begins first, and its owner must go on at the end. A takeover would rightly wait for the first ledger's absent member |
| `servers_that_first_start_one_by_one_join_though_one_is_lost` | `init` runs once a quorum has started. Each server gets a second before the next starts, and all that outlived `init` must have joined at the end |
| `servers_that_first_start_at_nearly_the_same_time_all_join`, `racks::`, `members_are_witnesses_by_their_own_connections_…` | They run `init`, the first beside the servers' starts |
| `a_salvaged_log_whose_beginning_is_missing_does_not_begin_again_empty` | It uses a container's log, since the controller's now always has a ledger |
| `a_takeover_does_not_go_on_from_a_stale_registry_in_which_a_server_that_has_returned_is_still_lost` | Its setup declared a server lost in the instant of its crash. That now coincides with a mark on its way, so the command rightly refuses, and says to run it again. The setup does that, once |
- `everyone_gets_the_same_cluster_id` raced eight implicit creations. It now races eight explicit ones with different ids, and then eight reads.

## An independent check

The final assertions for bugs 73 and 149 are unchanged. Two tests are weaker:

- `a_new_server_waits_for_two_absent_ones_…` began a log after the new servers had joined. Now an existing owner only appends, so nothing is taken over in that state.
- Storms no longer strike a server before its first mark. A power cut at each step is narrower than their mix of faults.

The setup that repeats `declare_lost` leaves its assertions as they were. The rest are as strict. One harmless change is not listed: `python/tests/test_s3.py` runs `init`.
