# Tests that changed with bugs 235 and 238

No limit, seed or assertion was changed.

| test | change |
| --- | --- |
| `a_host_that_reaches_a_copys_registry_acknowledges_only_what_the_original_keeps` | It has lost its mark |
| `hosts_show_that_the_controllers_log_has_lost_a_takeover` | It is again a case of `hosts_and_containers_show_the_controllers_log_to_be_old_if_its_takeover_has_not`, exactly as before it was split off |
| The four other tests in `running_copy/strays.rs` | Their stray has a backend that switches the fork guard off. With the guard it never uses the copy's registry, so the rules for breaks that they test would not be reached. `running_copy/forks.rs` tries the same four roles with the guard |
| The simulator's supervisors of log servers, hosts and controllers | A node that ends with `Error::MustRestart` is started again, where any unexpected end failed the run. The run still fails unless [the injected faults explain it](../../testing/sim/src/restarts.rs): the registry has restarted in the node's life, and no two of the log servers that it knew could vouch. A host of a copy needs only the first |

In `held_objects`, a break that the hosts are to survive now spares the registry too, since the guard would otherwise restart them. The log servers and the controllers still restart, which is a break. The set-up now also asserts that the owner survived.
`every_event_is_verified_through_faults_with_tls_and_a_token` looks for the token's creation in the access log, which has replaced the line that it looked for.
