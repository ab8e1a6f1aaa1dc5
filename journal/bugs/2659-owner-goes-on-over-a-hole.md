# Bug 2659: a running owner acknowledged events behind a hole

This bug is **fixed**. An independent test found it.

All log servers rebooted on recent snapshots under a running host. It rolled to a new ledger, and acknowledged 40 more events. After its restart none of the 120 could be read, since no replay could pass the lost entries.

The owner replaced restarted members without asking what they still had. It now compares each survey with what it has acknowledged. If a quorum of a ledger's servers has restarted, and none that answers has some of that, it takes no data until it has written a snapshot, and tiers the events from its cache at once. So nothing is lost. See [One history](../one-history.md).

The tests are `a_running_owner_saves_from_its_memory_what_all_servers_have_lost` and `an_owner_takes_no_data_while_no_takeover_could_replay_as_far`.
