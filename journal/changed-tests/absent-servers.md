# Tests that now need an operator's declaration

Each went on unaided in a state that no node can tell from one in which going on loses events. All are in the simulator's `log_hazards`, and their final assertions are unchanged.
They are weaker on availability, as the product now is.

For [bug 431](../bugs/431-lapsed-declaration-comes-back.md):

- `a_claim_counts_though_half_of_the_log_servers_are_gone` repeats its declarations after the power cut.
- `an_entry_of_a_roll_that_the_registry_never_took_is_kept_or_dropped_for_good` makes its declarations once the other servers have started, and not while they start.

For [bug 1000](../bugs/1000-new-server-has-one-witness.md), these let a server join while one of only two others was away. Each now requires that it waits, and then declares the absent one lost (`Scene::admit_without`):

- `servers_that_first_start_one_by_one_join_though_one_is_lost`, in one of its ten cases
- `a_log_does_not_begin_again_with_new_servers_and_one_of_the_two_that_a_backup_names`, in one of its three
- `a_log_goes_on_with_two_of_three_servers_though_one_of_them_first_starts_late`
- `a_log_server_that_is_slow_in_a_clusters_first_start_waits_for_no_other`, which is now `…_joins_like_any_new_one`
- `a_takeover_does_not_go_on_from_a_stale_registry_with_one_of_two_members_and_a_new_server`

For [bug 425](../bugs/424-host-starts-on-a-copys-registry.md), `a_host_takes_no_routes_from_a_copys_host_that_has_been_given_its_neighbours_address` set its scene by that very bug. Its copy's host is now told to accept moved log servers.

An independent review, by reading, found them weaker on availability, and as strict on safety.
