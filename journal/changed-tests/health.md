# Tests changed for the one model of health

- `a_standbys_page_follows_load_scales_and_failures_without_being_reloaded` expected "All is well" while a group had unread events and no workers, which was one of the wrong answers. It now expects that before the group exists, and a warning that names the group afterwards.
- `a_copy_that_does_not_answer_at_first_is_not_called_whole_and_one_that_stays_silent_is_called_unchecked` waited for a cluster to be called whole while its storage was out. It now requires that this does not happen, and keeps its other assertions.
- `events_outlive_all_the_log_servers_that_first_held_them` keeps storage out on purpose, and waited for a whole cluster between its steps. Those steps now wait until that outage is all that is pending.
- `every_log_server_can_be_replaced_in_turn` does the same, and has the same change. That was made after the check below.
- `a_tiering_record_frees_the_log_while_the_orders_after_it_wait_for_room` starts its own log servers in place of the simulator's cluster, with the same budget and files.

## An independent check

All four are as strict or stricter. The wait in `events_outlive_…` recognises the outage by the text of its message. That test no longer shows that `node wait` returns while storage is out, since it no longer does.
