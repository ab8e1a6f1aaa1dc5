# Tests that planted bugs got past

Each was made stricter. [The run](../mutants-third-run.md) says which mutant showed the gap.

| test | change |
| --- | --- |
| `a_backup_that_has_a_groups_commit_has_the_output_that_came_before_it` | It runs eight seeds, its old one among them. That some commit waited for a cut is now required of all eight together, and not of the one. |
| `a_busy_client_gets_far_fewer_packets_than_it_sends_and_every_answer` | Its host has one shard. With two, its clients no longer met. |
| `a_ticket_writes_only_where_its_token_may_and_a_writer_without_the_right_is_always_refused` | A second passes after each denied write, so that the client learns that datagrams get through. It must send none. |
| `slow_hosts_get_one_assignment_for_each_round_trip` | It allows five assignments for each host, and not eight. |
| `objects_of_every_mix_of_compressible_and_other_events_are_read_whole_and_pass_every_check` | Some wrong guess of a layout must have been noticed. |
| `among_many_idle_streams_the_last_ones_size_is_soon_known_and_its_events_expire` | Some object must have been deleted. It had also passed if none was ever written. |
| `a_new_owner_of_a_full_log_throttles_the_appends_that_waited_for_its_takeover` | No append may have been taken and then not stored. |
| `an_originals_log_server_does_not_start_on_the_registry_of_a_running_copy` | The refusal must say that the registry may be a copy's. |
| `a_catalog_that_needs_many_replies_is_backed_up_and_restored` | Its backup has the usual limit of simulated time, where it could hang for ever. |
