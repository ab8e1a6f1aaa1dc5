# Tests that changed when reads stopped writing entries

Two tests required that an administrator's listings in the end go unanswered on a full log. That showed that no number of administrator's calls could take the room that recovery needs.
A listing now takes no room, so both loops would never end.

| test | now |
| --- | --- |
| `an_administrator_gets_through_when_only_the_log_servers_reserve_is_left` | The loop deletes a group, which does write an entry. It has the same limits. A thousand listings must then be answered, and the room for recovery must still be there |
| `an_administrator_who_keeps_listing_on_a_full_log_leaves_room_to_recover` | The administrator makes a thousand deletions, whose entries come to twice the reserve. A thousand listings must then be answered, and the cluster must recover from a crash as before |

Two more relied on the entries that reads wrote, to bring about the state that they test.

| test | now |
| --- | --- |
| `a_new_leader_truncates_a_log_that_has_filled_its_servers_though_nothing_else_happens` | It filled the log with listings. It now renews one transaction as often, which also adds nothing to the state |
| `no_event_is_lost_though_log_servers_lose_power_while_they_compact_their_files` | A deletion writes fewer entries, so 60 of them had only 8 files compacted. It makes 120, and still requires 10 |

`run_without_faults_has_no_takeover_even_on_a_slow_network` was expected to fail for bug 144 at one seed. Its draws shifted, and it is now required to pass. That does not fix the bug.

## An independent check

`an_administrator_who_keeps_listing_…` is weaker. It went on until a call was not answered, which showed that the administrator's room was used up. It now ignores the outcomes of its thousand deletions, and requires only that the reserve was used.
`no_event_is_lost_though_log_servers_lose_power_…` is a fault test whose workload was doubled, but that keeps its own check of coverage, and is as strict. So are the rest.
The tests of bugs 150 and 151 lost their marks, which is not listed, and is stricter.

After that check, `an_administrator_who_keeps_listing_…` was made stricter. Each deletion must succeed, and they go on until a quorum of log servers reports the administrator's room used up.
