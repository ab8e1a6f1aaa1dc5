# Tests that changed when clients were told of late hosts

No limit, timing, workload or seed changed. These tests are no longer expected to fail:

- Of bug 175: `nothing_moves_when_the_cluster_is_offered_four_times_its_capacity`, `the_cluster_recovers_from_a_storm_of_ten_times_its_capacity`, `a_choked_standby_never_deposes_the_leader` and `a_node_stays_overloaded_however_long_one_of_its_late_observers_is_unheard`.
- Of bug 176: `a_silent_owner_among_80_hosts_is_sent_less_than_usual`, `terminals_that_none_of_80_hosts_can_serve_send_under_a_third_of_their_usual_traffic`, and at 80 hosts `terminals_that_reach_no_host_send_under_two_fifths_of_their_usual_traffic` and `latency_is_normal_within_five_seconds_of_a_choke_of_an_owners_machine`.

Two tests build a message that has a new field: `the_answer_to_a_probe_is_no_larger_than_the_probe_even_in_an_old_cluster`, and `delay_of_a_busy_node` in the host's `probes.rs`.

## An independent check

They are stricter. Only the expectation of failure was removed from each.
