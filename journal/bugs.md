# Bugs that tests found

What it was, what found it, and why earlier tests had not. The tests of carrying that five entries name went when [pulls](pull-after-decision.md) replaced it.

- A flipped bit in a reply's length hung every call on the connection: the checksum was checked only once the whole frame had come, and the heartbeats that trickled in counted as signs of life. The header now has its own checksum. Found by reading, and shown by `a_reply_with_any_bit_flipped_fails_its_call`; calls had no tests before.
- The same first tests of calls showed three more: a stream went on after an unreadable reply, leaving a gap; a server dropped its goodbye if the caller had closed its own half; and a call id could be used twice, after which a stream might never hear that its caller had left.
- A flipped bit in an event's length was reported as an oversized event, not as damage. Shown by `any_flipped_bit_or_missing_tail_is_damage`; events had no tests before.
- An event could be stored twice if its reply was lost, its writer's marks expired, and its segment was then sealed. The client took any sealed mark above 0 as the last word on all its events there. That stopped being true when containers began to answer with the writer's `acknowledged` number, which a later append to another segment can set. Now only the answer to the oldest unacknowledged append counts. Found by reading the new rule, and shown by the writer's randomized test once its model of the store had that rule; the model had not been changed with the host.
- A reader of 256 segments with a buffer of 8 MiB read 20 MB ahead: each subscription holds one delivery while its window fills again, and a host may overshoot a window. Found by counting a reader's bytes against real hosts; the tests of its core have no windows.
- Whenever a log server was half full, every container on it tiered whatever it had each 50 ms, though it held nothing back: objects averaged 1.2 MB, and some were 100 KB. A container now tiers early only what a server says is pinning it. Also, a backlog was looked at only 200 times in `--tier-after`, so a long setting stalled tiering. Seen in the file store's folder during a test with real processes, and shown by `objects_stay_large_when_the_log_is_short_of_room`; no earlier test had looked at objects' sizes.
- With logging on, flipping a bit on a simulated disk hung the run: it logged under the world's lock, which the log's clock also takes. Found by replaying a failing seed with `WORLD_LOG=debug`; tests run without logging.
- Damage went unreported if the start that found it died before writing its mark: the manifest had already forgotten the missing file. The lineage was still lost. The manifest now remembers. Found by `a_start_that_finds_damage_and_dies_before_its_mark_has_still_lost_the_lineage`; until an empty disk stopped counting as damaged, that rule had covered this case by accident.
- A commit could carry for ever. When a relay's queue turned away one append of a step, the answers to the others were dropped and the other shadows' carries cancelled, so each try sent the same appends and met the same limit. Found by the `pipeline` scenario (6 of its first 200 seeds); shown by `a_carry_finishes_though_the_relay_takes_only_part_of_each_step`. Earlier tests had never filled a relay's queue.
- A cluster could be stuck for good once long-term storage had been down long enough for ordinary control records to use up their share of the reserve. The record that gives a container an owner then had no room, and only an owner can free room. Placement may now use the whole reserve. Found by the `pipeline` scenario; shown by `a_container_gets_an_owner_and_drains_when_cuts_have_used_up_the_reserve`. Earlier tests had filled the room for data, but not the reserve.
- Snapshots used up the last of the reserve without freeing anything, and the logs that could have freed room then found none. A cramped log took one at the highest urgency after every few entries, and each let in all that waited ahead of it. Also, a snapshot that waited for room kept back the one that a server had asked for. Now only a snapshot that is asked for may use the reserve. Found by the `pipeline` scenario, where many logs share a server (the `ledger` scenario has three); shown by `snapshots_that_free_nothing_stay_out_of_the_reserve`.
- Retention never reached the last streams if the first ones' cuts filled a container's queue, because each round began with the same streams. Found by the `pipeline` scenario, as objects that were never deleted; shown by `retention_reaches_the_last_stream_though_the_first_ones_fill_the_queues`. It takes a small limit, which no test had combined with retention.
- The benchmark counted an event as verified when a second copy of it came from another transaction. The run still failed, with the right violation, but `events_verified` was too high. Found by running it against a host whose duplicate detection had been broken on purpose; the checker's tests had looked at that count only in a correct history.
- A log server called an empty disk damaged, so a takeover set never to believe waited for ever after one wipe and one restart, though every member lacked the entry. Found by the `ledger` simulation in its first 300 seeds; the server's own test expected the wrong answer, and the ledger had not yet run against it. `an_empty_disk_is_not_a_damaged_one`.
- Each takeover of a full log carried a window of data into the reserve, until no takeover could finish and nothing could truncate. The ledger neither said that data must wait for room nor offered a way to ask. Found by the `ledger` simulation, 3 seeds in 3,000; it takes dozens of takeovers while nothing is truncated. `Log::has_room`, and `a_new_owner_of_a_full_log_has_no_room_for_data_that_would_sink_into_the_reserve`.
- A takeover waited for ever for an unacknowledged entry whose only server had answered the fence and then died, because an answer was never withdrawn. Found by the `ledger` simulation, 1 seed in 20,000; it takes five copies, a power cut and two lost machines, the second in mid-takeover. `a_sole_copy_whose_server_answers_and_then_dies_is_not_waited_for_for_ever`.
- A read stopped checking at the first damaged entry, so a disk with many flipped bits was repaired at one entry a round, and was still short after a minute. Found by the `ledger` simulation, 1 seed in 10,000; the test of flipped bits had flipped one. `one_read_finds_all_the_damage_in_its_range`.
- About one `ledger` seed in 75 did not repeat: each of a takeover's fences waited on the same `watch` inside one `FuturesUnordered`, and tokio woke them in an order of its own. Found by comparing traces between processes; the 24 seeds first compared happened not to take that path. `hundreds_of_ledger_seeds_repeat_exactly`.
- Autoscaling flapped under a stage's bursts: one that came a second early doubled the measured load. Found by `bursts_every_ten_seconds_give_or_take_do_not_make_it_flap`, its first test; see `autoscaling.md`.
- A takeover that had to wait 30 s to believe restarted log servers never finished if the controller lost its own quorum for a moment now and then. Each loss made the controller forget that the takeover had been moved once already, so it moved it again after 5 s, and the 30 s began again. Found by the `pipeline` scenario (1 seed in 9,000); shown by `takeover_that_was_stuck_keeps_its_long_wait_when_the_controller_briefly_loses_its_quorum`. The two rules had been tested only apart.
- With the reserve used up, a new leader told no host its containers, because it sent nothing until its own first record was durable, and that found no room. Found by the `pipeline` scenario (1 seed in 9,000), after the fix for placement above; shown by `a_new_leader_gives_hosts_their_containers_though_its_first_record_finds_no_room`. That fix's test had kept the same leader.
- With storage slow and 30 eager clients, hosts given 200 MB took 475 MB, and one that then took over the others' containers took 720 MB. A client answered each append that a host accepted by sending its whole backlog again; the host queued a sliver of each 1 MB request, turned the rest away, and the sliver kept the whole buffer alive. Now a client comes back from a failure through a window that doubles, oldest lane first; a crowded queue copies what it keeps; and uploads and the log's window come out of the cache's share. Found by watching real processes' memory, and shown by `many_eager_clients_all_get_on_while_storage_is_slow_and_memory_stays_within_budget`. The simulator does not see memory, and earlier tests had one client.
- A container remembered 400,000 writers whatever `--memory` was: a host given 200 MB took 513 MB with three containers of short-lived writers. The default now shrinks with the memory. Found the same way; `a_million_short_lived_writers_stay_within_the_memory_budget` guards it.
- The throttle's rate only approached zero, so with storage stopped a trickle went on eating the log's last room. It now stops at a 64th. The simulator's test of stopped storage had passed because no round of writes happened to end in the ten seconds that it watched, and failed when an unrelated change moved the timing.
- A small budget's reserve could be too small to get out of a full log. It was a tenth of the budget, but what it must hold does not shrink with that: a snapshot of each log, and a few entries for each takeover. The smallest default budget left 12.8 MB for them, less than one controller may have in flight. A small budget now keeps up to a quarter, and three quarters of the reserve are only for freeing room. Found by the `pipeline` scenario (2 seeds in 15,000, and 1 in 300 once some storms lasted a minute). The reserve is still finite: see `simulator.md`.
- A takeover could believe restarted servers without having waited for the one with the entry. The wait ran on the owner's clock, so a pause of the owner used it up; and it began again only if a failed call lowered the believed end, not if the last other copy proved damaged just after its neighbour went. With a disk rolled back unnoticed, either would lose an acknowledged entry to a minority of failures. Each server now gets a whole wait, counted only while it is being asked. Found by an independent check that read the rule against the guarantees; the model had no step for withdrawing an answer, and the simulator allows unnoticed roll-backs only in storms shorter than the wait. `an_owner_that_was_paused_has_not_waited`, `a_server_that_goes_late_in_the_wait_gets_a_whole_wait_of_its_own`.
- With `--believe-after never`, one old or damaged disk and one restart blocked a takeover for ever, though every member had answered. The simulator had met this, and had been made to skip those faults. Now nobody is waited for once all have answered, and the faults are back. `one_damaged_disk_holds_up_no_takeover_that_every_member_has_answered`.
- A member that left a group of 1,000 made 34 others commit early, where 4 will do. `members_joining_and_leaving_one_by_one_disturb_few_others` had shown it, and had been loosened; see `sharing-keys.md`.
- Setting a huge latency made the file store panic at its next call, and a log entry whose records claimed over 4 GB of bodies made its replay overflow. Found by the first runs of `no_call_harms_the_file_store` and `no_entry_makes_a_replay_panic`; earlier tests had sent only sensible values.
- A transaction that had been answered "committed" was "committing" again just after a restart of everything. The answer does not wait for the record that the merges are done, so a new leader did not know of them. Asking for an outcome now waits while a transaction is being merged. Found by the independent check, once in about 80 kills of everything; the simulator's checker had allowed "committing" at any time. `outcome_never_goes_back_from_committed_under_a_leader_that_has_not_heard_of_the_merges` guards it.
- The bound on all connections' buffers could be overrun many times over: evicted connections freed theirs only after a backlog of others had taken the room (860 MB in a host given 200 MB). And the limit on handshakes dropped honest connections that came in a burst. Found by the `security` tests on a busier machine; `a_host_that_wakes_to_thousands_of_half_sent_frames_at_once_stays_bounded` and `a_burst_of_connections_is_let_in_whole` freeze the host to show them. The first tests had opened connections no faster than an idle host took them.
- With `cache_for` at zero, the cache's sweeper slept for no time and never gave up the thread. It now goes by the log's upkeep interval. Found by the `pipeline` scenario, a third of whose seeds draw that setting, and which had not been run before the sweeper landed. Its seeds in `make test` guard it.
- While storage could not keep up with a stream, its index was never paged out, so memory and snapshots grew for as long as the load lasted. Pages were planned only when the stream had no upload under way, and a backlog always has one. Found by an independent check, reading; shown by `the_index_is_paged_out_while_storage_cannot_keep_up` (0 of 43 objects held pages). Tests of slow storage had not looked at the index, and are too short for its growth to show.
- An owner that woke from a pause could tell a reader that an object does not exist, which ends the reader, though its events were safe. The object's record had never become durable, so the next owner had made its own and collected this one. Such an error now waits for an entry of the log. Found by an independent check, reading; shown by `a_replaced_owner_whose_object_has_been_collected_does_not_call_its_events_lost`. Simulated readers leave a paused host long before it wakes.
- A container whose host's clock had been ahead by more than `--marks-for` starved any client that was busy with another container of the stream, even after the clock was put right. It refused the others' stamps as stale, and their answers reset the client's one clock before each retry. The client now keeps a clock for each container. Found by an independent check, reading; shown by `a_container_whose_clock_was_once_ahead_is_not_starved_by_a_clients_writes_to_others`. Any lull in the other writes lets the retry through, and hides it.
- A container with more objects on one file store than a frame can name (about 850,000) could never list them, and from then on deleted none, whatever retention or a stream's deletion released. Listings are now streamed. Found by an independent check, reading; shown by `more_names_than_fit_in_a_frame_are_listed`. No test had listed so many.
- A client kept stamping by a clock that had since been put back, for as long as its appends failed. In a secure cluster that is for ever, since a host turns away stamps over ten minutes ahead. After a failure it now takes the time that came with its latest routes. Found by an independent check, reading; shown by `after_a_failure_a_client_no_longer_stamps_by_a_clock_that_has_been_put_back`, though only by its stamps: the simulator has no secure clusters.
- A snapshot that was larger than a log server's reserve stopped the cluster for good, and a half-full server had a large snapshot written again and again. Found by the `pipeline` scenario (seed 8573, 1 in 20,000); no earlier test had a state near the size of the budget. See [simulator.md](simulator.md). `room_is_kept_for_a_snapshot_that_is_larger_than_the_usual_reserve` guards the first, and `a_large_snapshot_is_not_rewritten_for_its_own_sake_but_the_records_after_it_are_truncated` the second.
- A carry sent up to 512 KB as one append whatever the log could hold, and with a 1 MB budget that entry could never be stored. A step is now at most a sixteenth of the log. Found by the `pipeline` scenario (seed 9490); it needs a large shadow, a scale and a tiny budget together. `a_shadow_that_is_larger_than_the_log_is_carried` guards it.
- With a log server away, repair surveyed every server again for each short ledger, and each survey waited for the one that was away. So 40 ledgers took 40 s a round. One survey now serves a round. Found by the `ledger` scenario (seed 918); it needs dozens of takeovers and a lost machine together. `repair_waits_for_a_lost_server_once_a_round_and_not_once_a_ledger` guards it.
- Leaving a large snapshot where it was could keep a log from being truncated. A server asks only for the older half of its files; if that ended inside the snapshot, the owner ignored it, and its records filled the server. A snapshot of a sixth of the budget was enough, beside a neighbour that kept a tenth. It now moves once as much has been logged after it. Found by an independent check, with `a_large_snapshot_is_not_rewritten_for_its_own_sake_but_the_records_after_it_are_truncated`; the seed that had shown the rewriting passed.
- A new owner counted its snapshot twice in the room that it asked servers to keep, which on a full server comes out of the room for merges and seals. Found by an independent check, reading; shown by `a_new_owner_claims_no_more_room_for_its_snapshot_than_the_last_did`. No test had looked at the claim after a takeover.
- A server that answered a takeover and then stayed away still counted towards "every member has answered". So the others were believed the moment that they came back, though the guarantees give it a whole wait from then. With one disk rolled back unnoticed, that would lose an entry which the takeover had been told of. Found by an independent check, reading; shown by `a_holder_that_was_given_up_before_the_others_answered_is_still_waited_for`. The model has no clock, and counts any server that is given up as failed.
- Hosts given 200 MB took up to 223 MB with 24 eager clients. About 80 MB of that was huge pages and freed memory that the allocator kept. A host with under 500 MB now has neither ([small-hosts](small-hosts.md)). Found by `many_eager_clients_all_get_on_while_storage_is_slow_and_memory_stays_within_budget`, which had been passing with little to spare, and printed no figure that would have shown it.
- Over HTTP, a read that could not reach the controller made the host forget the stream, so appends to it failed too until a controller was back. Now only a refusal makes it forget. Found when the test without a quorum got 503 for 504, its read having overtaken its append; shown by `appends_go_on_without_a_controller_even_after_a_read_has_failed`. That test was also wrong to insist on 504: an append that arrives 3 s after the loss is truly not applied. It now checks that a 503 is true, and catches a planted false one.
- A caller that sent a malformed request and then closed its sending side once got no answer. The server closed as soon as it saw the end of the input, whatever was still queued, and now sends that first. Found by `a_malformed_or_oversized_frame_or_a_wrong_version_gets_a_clear_error_and_harms_nothing`, once, on a very busy machine. That this was the cause is by reading; `a_caller_that_has_finished_sending_still_gets_what_was_queued_for_it` shows the defect itself.
- A throttled container let in an append of any size once it had any credit. One that was larger than the room left could not be stored, held up the records behind it, and the cluster stopped for good. Now it waits until it is at most half the room. Found by the `pipeline` scenario (seeds 22283 and 28872), beyond the 20,000 that had been run. That rule has since been replaced: see below.
- A lane that emptied forgot what it had been given, so under throttling one that sent large appends singly got a turn for each, and terminals starved. Found by the same scenario (seed 27226). `a_lane_pays_for_a_large_append_even_if_it_came_alone`.
- An append of 197 KB was let into a log with 204 KB free, since no limit on size applied while half the log was free. It was slow to store, the log rolled, each roll stored it again, and the reserve was gone. A limit alone would have left such an append waiting for ever, so it is now sent back to be cut down ([room](room.md)). Found by the `pipeline` scenario (seed 29644); `a_writers_appends_are_cut_down_to_the_room_in_the_log`, and the same for a transaction's. The `ledger` scenario had been testing a different rule from the hosts'.
- A host read 2 MB of its log to get one entry, into a cache that kept 13 KB of it, and so read it all again for the next. Tiering fell to one entry a second, and writers were throttled to match. It now reads ahead only what the cache can keep. Found by the `pipeline` scenario (seeds 43939 and 81676); `a_backlog_that_is_larger_than_the_cache_is_not_read_again_for_every_entry`. It takes a tiny cache, a long backlog and a slow network together. The same runs showed lanes paying for repeats that stored nothing.
- A log server that restarted forgot the room that it kept for snapshots, and a full log took some of it before the owners asked again. The size is now in the log's record in the registry. Found by an assertion in `writers_slow_to_the_pace_of_storage_and_a_full_cluster_is_taken_over_restarted_and_drained`, which had been loosened, and requires zero bytes again; `servers_that_restart_keep_the_room_for_a_snapshot_though_no_owner_asks_again`. The claim had been tested only within one boot.
- A registry that was restored from a stale backup went unnoticed. Takeovers then ended each log at an older ledger, and deleted the objects that the older state did not name. Found by trying the runbook; the guarantees had assumed it away. Log servers and takeovers now stop ([registry](registry.md)). `log_servers_stop_and_stay_down_on_a_stale_registry_and_nothing_is_lost`, `neither_a_takeover_nor_an_owner_goes_on_from_a_stale_registry_that_no_server_has_noticed`.
- A worker with a backlog could fail for ever on a throttled store. It read the whole backlog into one transaction, which timed out before it was stored, and then did the same again. After two failures in a row it now reads a quarter as much, and doubles that with each commit. Found by the `pipeline` scenario, drawn towards large events and small logs (1 seed in 3,000); `a_worker_whose_backlog_cannot_be_stored_within_one_transactions_time_takes_it_in_several`. Tests of slow storage had used only plain writers.
- A write that was denied could be reported as unknown. The first refusal failed all the writer's events while answers about the others were on their way, and a failed flush was always unknown. A writer now stops at once but waits for those answers, and a flush is refused if nothing since the last one was stored. Found by trying the documents; `a_write_without_the_right_is_refused_and_never_left_in_doubt`. Tests of rights had used raw calls, and the error was true, only vague.
- A secure cluster under overload could stall for 14 s. Handshakes used P-384, the libraries' default, and took 3 ms of the threads that serve everyone, so connections timed out and were opened again ([tls](tls.md)). Found by profiling the load generator in such a run; `a_handshake_uses_only_the_algorithms_that_are_quick`. Earlier profiles had been of the servers, once all were connected.
- Each roll left a second copy of what had been unacknowledged, and servers kept it until the log was truncated past it. A large snapshot that was being written during a roll took twice its room for as long as it stayed, and left none for data. Owners now tell servers where each ledger begins. Found by the `pipeline` scenario, drawn towards long storms and small logs (1 seed in 8,000); `copies_that_a_roll_has_left_behind_take_no_room_once_the_owner_says_so`. Tests of the budget had used one ledger.
- An append that was held for the bypass kept its connection's whole read buffer. 250 tiny ones, each sent behind a frame of 4 MB, took a host that was given 200 MB to 1,023 MB. It is now copied, and the same host peaks at 25 MB. Found by an independent review; `tiny_appends_that_are_held_for_an_object_leave_a_host_bounded`. No hostile caller had asked for leisure.
- Each held append had tiering look at every stream, and for each stream at every party of every stream. With 2,000 streams and 2,500 parties, one look took 17.6 ms of the host's thread, and it now takes 0.27 (one run each, on a busy machine). Found by an independent review. No workload has both many streams and the bypass, and no test guards it, since only the time differs.
- Readers of a backlog that the cache had lost each read all of the log, kept every reply in memory, and starved tiering. A host given 240 MB took 7 GB, and the pipeline never drained. Found by `workloads/variants/cold-backlog.toml` ([other-workloads](other-workloads.md)); `readers_of_many_segments_share_one_pass_through_a_backlog_that_the_cache_has_lost`. Tests of slow storage had few segments, and read only after it had recovered.
- With three log servers, one that had been slow was left out for up to 16 s, and a pause of another then stalled every log. Found by `workloads/variants/log-faults.toml`; `a_server_that_was_slow_is_soon_used_again_if_there_is_no_other`. `failover.toml` has two servers to spare.
- A transaction began with the map that its client had last needed, so a worker wrote a whole burst to segments that had been sealed seconds before. All of it was carried, and none counted as load. Found by looking into why autoscaling flapped; `a_transaction_that_begins_well_after_a_scale_has_nothing_to_carry`. It broke no promise, so no check could see it.
- A log could stop for good when its servers were full and one of the quorum that had acknowledged its last entries was lost. The member that was now needed refused those entries, which were no longer urgent, and the record that would have freed room waited behind them. Found by simulated seed 139, when an unrelated change shifted its schedule; `a_member_that_lags_may_use_the_reserve_once_relief_needs_it_for_a_quorum`. It takes a loss just after the servers have filled unevenly.
- A receipt could name a successor that was only planned. It was neither verified nor checked against its sender's rights, since the controller did not know the segment yet, and a commit after the scale ordered a merge of a shadow that did not exist. That crashed the container's host, and the order stayed queued for the next. Found by an independent review; `a_receipt_for_a_successor_that_is_only_planned_is_never_taken_on_trust`. The earlier test decided such a transaction at once, before the seals.
- A connection that a server had ended stayed open until its last call was answered, since the session's damper owned the socket too. So an evicted or revoked client kept its descriptor, and heard silence in place of a close. Found by an independent review; `a_damper_that_is_kept_does_not_keep_its_socket_open`. The simulator's damper does not own its socket, and the real test dropped all of it at once.
- A host touched 93 MB ahead as soon as anything had made it grow, even requests that it was shedding. Found by `huge_and_stalled_requests_are_shed_within_bounded_memory`, which had not been run before the change landed.
- A host stopped on an assertion, by reading a log entry that was not yet acknowledged. While a shadow was being carried ahead, its commit merged it, a late copy of its append made another of the same name, and the carry's next step read that one. Nothing was lost. Found by the `pipeline` scenario (seeds 66969 and 75668); `a_carry_does_not_read_a_shadow_that_a_late_append_has_made_again_after_its_merge`. Until carrying began before the seals, no shadow that was being carried could be merged. It came in 2 seeds of 82,000, and a change is usually tried on 1,000.
- A worker with a backlog took some 20 MB into each transaction, more than a throttled log could take in its life, so one that kept being killed seldom committed. Nothing was lost or repeated. Found by the audit (seeds 815 and 820); `a_worker_that_is_replaced_every_few_seconds_gets_through_its_backlog_on_a_throttled_log`. A worker cut its transactions down only after it had seen two fail, and the earlier test's worker lived to see that.
- A host that was given another `--long-term`, such as a longer list of file stores, was let in. It could not find its containers' objects, and would have put new ones where no other host looks, and truncated the log. A slip in a script on separate machines found it. No test had given hosts different settings. A host now looks for the cluster's badge before it puts or deletes anything, and stops without it. Comparing the locations as text was the other way, but one store may have several addresses, and one path may be a different folder on each machine.
- Full log servers stayed full for good. A container had tiered everything, but counted that as durable only with a later entry, of orders, which was waiting for the room. Nothing was lost. Found by the `pipeline` scenario (seed 491, once more uploads went at once); it needs a full log, and an entry that overflows just after a tiering record. The mend changes that seed's course, so `a_tiering_record_frees_the_log_while_the_orders_after_it_wait_for_room` builds the case by hand.
- Until it had found the badge, a host still read from its storage. With the wrong one, it could have told a reader that an object was missing for good, or served another cluster's object of the same name. And one unreachable file store in its list could hide that the others were wrong. Reading the code found both: the only test gave storage that answered at once. Reads now need the badge too, and each place is looked at by itself.
- A writer could be told "refused" of an event that was stored and had been read. Its datagram's answer was lost, the stream was deleted, and a copy of the datagram reached a host that had restarted, or came over a second late. Found by reading, in an independent check; `an_event_that_has_been_read_is_not_called_refused_because_a_copy_is`. The rules guarded "stale" against an earlier copy, but took a refusal to hold for all copies, when it holds only for later ones. No test had placed a copy at a chosen moment.
- A terminal whose last write had been slow waited up to 16 s for an owner that had since died, however long ago that write was. Nothing was lost. Found by reading, in an independent check; `a_slow_spell_does_not_keep_a_terminal_waiting_for_a_host_that_is_lost_soon_or_long_after`. What it knew of slow writes faded only with answers, and no test had a slow spell and then a failure.
- A takeover could hold 512 MiB of heads at once, whatever the host's `--memory`. It read four stretches of 256 entries ahead, and counted only entries, but a snapshot's heads are 512 KiB each. So a large snapshot, and the records after it, lay in memory whole beside the copy being put together. Nothing was lost. Found by reading, in an independent check; `a_large_snapshot_is_replayed_in_order_without_being_held_whole` held 526 MB without the bound. No test had looked at a replay's memory. A stretch now stops at 8 MiB until that has been replayed.
- When two `drop` faults overlapped on a client, the later one's end ended both, though the report showed each at its full length. Found by reading the benchmark beside its format; `a_short_disconnection_does_not_end_a_longer_one`. No test had disconnected a client twice.
- The benchmark allowed each terminal one socket, but datagrams had made it two. With more clients in a process than half its limit on open files, it ran out, could not read the servers' CPU time, and passed with none counted. Found by reading; `a_load_is_spread_over_enough_processes_that_no_client_goes_without_a_socket`. No test had come near the limit, and no workload here does at 20,000 files. A server that cannot be measured now ends the run.
- A relay that had found an owner silent could go on calling it once a second for ever, after it had been declared down. Nothing was lost or delayed. Found by reading; `a_relay_stops_calling_a_silent_owner_that_has_been_declared_down`. Only an answer or a prompt failure ended those calls, and no test counted them.
- When three of nine hosts froze, a terminal whose home was one of them could stall for 4 s. A datagram told it of new routes, it asked its frozen home, and being wary it then ignored further hints for eight times the usual pause. Nothing was lost. Found by `appends_resume_within_three_seconds_when_several_hosts_freeze_at_once`, when a change to relays altered a seed's course; before that it failed first at seed 12, and it runs three. `terminals_whose_home_freezes_with_several_owners_soon_get_new_routes_elsewhere` has sixty terminals: 3.96 s before the mend, and 1.34 s after.
- A retry could be "too old to check" sooner than `--marks-for`, which stopped its writer. Nothing was lost or repeated. A client took the store's time from when an answer came, so its stamps lagged by however long that answer had taken. It now counts from when it asked. Found by the audit (seed 1002), once that delayed datagrams; `a_retry_can_be_checked_for_as_long_as_is_promised_even_if_the_last_answer_was_slow`. The simulator accepts such a stop whenever marks have expired, without asking how old they were.
- In a secure cluster, two writers stopped making progress after some hosts' clocks had jumped two hours ahead and back. Nothing was lost. By reading: an event that was stamped meanwhile and then left in doubt must keep its stamp, and hosts turned away any over ten minutes ahead. A lower stamp would let a late copy be stored twice, so the limit is now 45 days, and a setting. A century was tried first, and an independent review refused it, since a hostile writer's harm lasts as long. Found by the audit (seed 1103), once that reset connections; its test was changed to require that such a stamp is taken. The limit has since been [removed by design](sharing-a-container.md).
- A cache whose share was smaller than one block kept none, so a host fetched a block again for each event in it, and a pipeline took minutes over a few megabytes. It now keeps four in any case. Found by the `pipeline` scenario (seed 329400); `a_cache_that_is_smaller_than_a_block_keeps_the_last_few_that_were_fetched_and_no_more`. The first guess was that the check had judged an old cut. One taken at the deadline failed too, so the check stayed as it was.
- `make demo` took minutes to catch a commit under way, and once gave up. It had looked for one that was stuck in verifying, which vouchers did away with, and now takes one that is merging too. Found by running it from a fresh clone. Its test commits far more often, and so still got lucky in time.

## Calls that arrive late

An independent check found the first three. Our tests had repeated a call at once, to the same state, and had never delivered a copy after a later call. The simulator's
operator only scaled, so nothing there was configured, or deleted and made again, under load. [Request ids](request-ids.md) are the cure for all but the third.

- A late copy of a configuration brought back a retention of 1 s, and acknowledged events were deleted. `a_late_configuration_does_not_bring_back_a_short_retention`.
- A late deletion of a group hit the group's next life, so a stage read its input twice. `a_late_deletion_of_a_group_spares_its_next_life`.
- A stream's deletion was answered once the controller had logged it, before the containers had heard, so a later write could be acknowledged and be nowhere. The gap was a few milliseconds, and
  our tests of deletion never wrote into it. The answer, and the name, now wait for every container. `no_write_is_acknowledged_after_a_deletion_or_its_repeat_was_answered`, and `a_name_is_not_created_again_while_its_old_stream_can_be_written`.
- Found by reading every other call for the same fault, each with a test in `controller/tests/cluster/late_calls.rs`: a creation brought back a deleted stream, even one that had been refused; a scale undid a later one; a join
  replaced a live member, or brought back a deleted group; a renewal shortened a later one; a begin put a silent participant in a shared round; a drain undid an undrain, and a removal hit a node that had joined again.
- A retry of a configuration or a scale that had taken effect was called refused if the stream had been deleted meanwhile. `the_retry_of_a_change_that_took_effect_is_not_refused_because_its_stream_is_gone`.

## Writers' marks and timestamps

- An append that a paused host passed on after its named writer had been forgotten was stored again, and its mark swallowed the name's next use. A late request to forget dropped the next use's marks,
  and a forget that was half done left some. [Generations](writer-generations.md) mend all three. Guarded by `whatever_a_paused_host_passes_on_late_each_use_of_a_name_is_stored_once`,
  `a_writer_is_forgotten_everywhere_or_nowhere_if_its_client_and_a_host_crash_meanwhile` and, for HTTP, `requests_that_come_after_their_writer_was_forgotten_change_nothing`.
  We had seen the danger for datagrams, and kept named writers off them, believing that a connection cannot deliver a call after its retry. It can, through a relay. Neither the simulator's load nor the audit ever forgot a writer.
- A hostile writer's stamps could make every other client's too old for 45 days after its token was revoked. We knew: a test's limit of 10 minutes had been widened to cure another fault, and the harm was written down as a trade.
  That test asked only whether a stamp was turned away, not whom it could harm. [Each token now has its own stamps](sharing-a-container.md), and
  `a_stamp_from_the_future_does_no_harm_to_another_client_or_to_the_next_token_of_its_own` allows no harm at all, from a minute ahead to the end of time.

## Destroyed data and mismatched formats

- A second cluster that was given the same `--long-term` deleted the first one's objects as orphans within 8 s, and would have overwritten them with its own. Names did not include the cluster, and each cluster's badge lay happily beside the other's. Found by an independent check; `a_second_cluster_on_the_same_storage_neither_deletes_nor_overwrites_the_first_ones_objects`. Every test and every simulated world had one cluster, and the badge's tests gave a host the wrong storage, never the storage a second cluster. Two siblings were found by reading: an etcd prefix such as `x/keys/hosts` lay among the keys of the prefix `x` (`no_prefix_lies_among_the_keys_of_another`), and hosts that started together left badges for ever (`hosts_that_start_together_leave_one_badge`).
- A merge whose shadow was missing stopped its host, and then each host that took the container over. Found by reading, in an independent check; `an_order_that_cannot_be_obeyed_halts_its_container_where_it_is_and_no_other`. Our checks treat a panic as the end of a run, so they asked whether an invariant can break, and never what happens afterwards. See [halting](halting.md).
- One index page that could not be read stopped the deletion of objects for every stream in its container, and said so only at the debug level. So did one object that could not be deleted. A ledger's failed repair was as quiet, and a registry record that could not be decoded was asked for again without a word. Found by reading, in an independent check; `an_unreadable_index_page_is_reported_and_keeps_only_what_it_may_refer_to`. The tests that damage objects watch only readers, and the simulator's storage always recovers before it checks that objects are gone.
- A host that was killed during an upload to a folder left a half-written file there for ever, since the library that writes it neither lists nor deletes such files. Found by reading, in an independent check; `what_a_killed_host_left_half_written_in_a_directory_is_listed_and_deleted_but_never_read`. Every fault test used the file store, which removes its drafts.
- Builds with different wire formats shook hands, and then failed with a decoder's message. Found by an independent check; `formats_have_not_changed_without_their_versions`, and `commands_and_nodes_that_call_an_older_build_stop_and_say_so`. Every test runs one build against itself, and the test of the handshake made up a version, so it showed that versions are compared and not that they are ever raised. See [formats](formats.md).
- Each new owner of a full log let in an append that had waited for its takeover, because the throttle had no limit until the container's first step. Nothing was lost. Found by `writers_slow_to_the_pace_of_storage_and_a_full_cluster_is_taken_over_restarted_and_drained`, when another change shifted its schedule. It runs one seed, and failed on 8 of 12; `a_new_owner_of_a_full_log_throttles_the_appends_that_waited_for_its_takeover` waits for the case itself.
- The same test still failed at seeds 12 and 20 of 291fa78, and later at 3 others of 24, and there the test was wrong. It took ten seconds without a whole round of writes for a full log. The throttle stops only when less than 96 KB is free, and those seeds had 109 to 119 KB, so it rightly let more in. The test now waits until the log is that full, and its assertions are unchanged. It then passed 700 seeds of 700.

## Untrue answers

Independent checks found all of these on real processes. [true-answers](true-answers.md) has the decisions.

- A commit that had happened, and was called again, could be answered "not applied" or "refused". The client forgot its doubt between calls, and trusted every refusal but a denial. So did aborts, hand-ins, workers, and requests of several steps such as a drain. `a_commit_that_may_have_happened_is_never_again_called_not_applied` and its neighbours, and `a_commit_that_has_happened_is_not_called_refused_once_its_token_is_revoked`. Our checks judged each call's error alone: the audit objected to "not applied" only if *all* of a transaction's commits had said it, and no test called again after giving up.
- A writer that had given up on a full log refused the next write with a message that said "try again", while its events waited at a host and were stored later. `a_writer_that_gives_up_on_a_full_log_does_not_say_try_again_of_events_that_are_stored_later`. Our checks judged the kind of each event's acknowledgement, which was true. None judged the error of a later `write`, or read a message's advice.
- A named writer skipped new events under used numbers, and every interface said that it had written them. `a_named_writer_counts_exactly_what_it_stored_and_skipped_whatever_answers_are_lost`, `an_append_says_how_many_events_it_stored_and_how_many_it_skipped` and `a_used_writer_name_is_refused_unless_resumed_and_then_skipped_events_are_counted`. Every test kept the rule that a number always means the same event, and looked at the stream and not at the count.
- The acknowledgement metric, with the status page and an alert, included transactions' deferred writes, relayed writes twice, and writes that were turned away. `a_transactions_deferred_writes_are_not_counted_as_acknowledgements` and its two neighbours. The only test required that the sum was more than 0, and the benchmark times writes in its clients.
- A transaction could be "committing" and then "aborted", and could commit long after its timeout. The state is now split, and the timeout is documented. `a_transaction_that_can_still_abort_is_never_said_to_be_committing` and `a_timeout_does_not_run_while_no_controller_leads`. Both were as designed, so our checks allowed them. No one had read the words as a user would.

## One client harming the controller

All but the last two were found by an independent check. [controller-bounds](controller-bounds.md) has the design.

- A token with no grants could stop the cluster for good, with 49 receipts of 10 MB. Receipts were limited in pieces and not in bytes, nothing limited all transactions together, and a timeout could be for ever. Once the log was full, an administrator's abort waited behind it. Guarded by `receipts_of_twice_the_log_servers_budget_stop_no_one_else_even_after_a_restart`, `an_administrator_gets_through_when_only_the_log_servers_reserve_is_left`, and a check in every test of the state that the snapshot is no larger than what is charged. Each limit had been tested alone and made tiny, so no test multiplied them. The tests of abuse measured only memory for connections, and the fuzzer's calls are small.
- A token with no grants could move another client's group position, by handing in a receipt for a member that had yet to join and committing later. Guarded by `a_receipt_for_a_member_that_is_yet_to_join_moves_no_position`. The test of rights tried every call with every token, but only on things that existed, and one call at a time. The same bug had been mended for planned segments, without looking for its siblings.
- Valid autoscaling settings on eight idle streams made the leader change every 4 s. The autoscaler's work grew with the square of its window, and a turn had no limit in time. Guarded by `the_longest_window_costs_no_more_than_a_short_one_and_is_followed`, the tests in `state/tests/work.rs` and `a_call_does_not_wait_behind_another_clients_flood`. The simulator charges no time for computing, and no test on real processes had used the largest valid settings.
- A client that named another's attempt was told that client's transaction. And a stream's administrator could begin a group's round first, so that the group's workers joined a transaction that they could not use. Found by looking for siblings; `naming_another_clients_attempt_or_round_does_not_lead_into_its_transaction`. The test of rights asked only whether a call was denied, and not what it returned.
- Any reader of a stream could remove members from a group that had no owner, or move its position, without joining it. Found the same way; `a_group_without_an_owner_is_closed_to_a_reader_until_it_joins`. Every group in the test of rights had an owner.

## One client harming a host

- One token could register all of a container's 400,000 named writers, and so block other clients' for good. It could likewise evict their anonymous writers, take all the shadows, or grow one writer or shadow without limit.
  [Each now counts against a quota](sharing-a-container.md). Guarded by `a_client_that_opens_all_the_named_writers_that_it_can_leaves_room_for_others` and the tests in `host/src/state/tests/quotas.rs`.
  Our tests of limits had one client, and asked only whether the limit held. None asked whether a second client still got in, and a container did not know whose a writer was.

## Found by a hostile review of rights and quotas

The figures are from real processes of a development build.

- A client that knew another's request id could use it first. The owner's request was then answered as a repeat, with success, and did nothing. Ids travel in URLs, and their random part came from a generator that is not cryptographic. Each client's ids are now its own. `a_request_id_that_another_client_has_used_first_is_not_taken_for_a_repeat`. No test had given one id to two clients.
- A client with any right to a stream could keep its writers from following a scale, by asking for an epoch that never comes. Its call was the one that the host shared among all who asked. The host now chooses what to ask. `callers_that_wait_for_an_epoch_that_never_comes_keep_no_writer_from_following_a_scale`. The same cache kept deleted streams' maps for ever, charged to no one; `a_host_does_not_keep_the_map_of_a_deleted_stream`. The fuzzer sends such calls, but one at a time, and not while anyone else needs the answer.
- With 900 streams and 400,000 shadows, well within the quotas, one client had each host that took over its container declared dead in turn, without sending anything more. The collector went through every run once for each stream, for 3.5 s at a time. `a_round_of_collection_goes_through_the_container_once`. Deleting those streams did the same, in the owner and again in each replay. A container now takes its orders in time slices, and takes a snapshot before orders that go through all it holds can make a replay long; `a_run_of_orders_to_free_clients_is_taken_in_pieces_and_is_not_left_for_a_takeover_to_replay`. Each deletion still went through all the shadows, so commits waited for 29 s. Shadows are now kept in the order of their segments, and writers stream by stream, so a deletion finds its own without an index to maintain; `deletion_does_not_look_at_what_other_streams_hold`. Products of two large things had been looked for in the controller only, and simulated time does not show work.
- A client that queued small appends for 990 streams cost the container five takeovers in 16 s, since each append's turn was chosen by looking at every lane. The lanes are now kept in order. `choosing_whose_turn_it_is_does_not_look_at_every_lane`. No test of a throttled container had more than a few streams.
- One call for the marks in 28 million segments kept a host silent for seconds, and cost it its containers. A client's calls about events are now bounded before they are decoded. `a_call_that_would_keep_a_host_busy_is_refused_and_an_honest_client_sends_none`. The tests of abuse ran on hosts with so little memory that another limit turned such a call away.
- One client could fill a host's room for calls with idle subscriptions. A client with many connections then had every large call refused, though it held next to nothing, since only each connection's share was looked at. `a_client_within_its_share_of_calls_is_served_however_many_connections_it_has`. In the earlier test the honest client had one connection.
- A token with no grants could ask about unknown segments on 3,000 connections, and each first use of a segment at that host then waited 6 s behind those lookups. Clients now take turns, and it waits 3 ms. `a_client_waits_for_one_call_of_another_however_many_that_has`. The queue comes before the check of rights, where no one had looked for a shared resource.
- A reader could fill the memory of requests in some milliseconds, so that an administrator's id was forgotten before it was used. `a_flood_of_requests_does_not_make_the_controller_forget_another_clients_id_before_it_is_used`. The test of floods asked only whether that is safe.
- An administrator of one prefix could scale streams that the operator had created, and so use up the operator's quotas and not its own. `a_client_that_reshapes_a_stream_of_anothers_making_is_charged_for_it`. In the tests of quotas each client grew only what it had made.
- Asking to join a group that had no owner told any reader which stream it reads. `joining_a_group_without_an_owner_does_not_reveal_the_stream_that_it_reads`. The test of every call does not read errors' messages.

## Stuck without a word

An independent check found the first four. The decisions are in [stuck-without-a-word](stuck-without-a-word.md).

- A stage that took 20 ms an event was given batches that outlasted their transactions, again and again. `a_slow_stage_commits_on_time_and_wastes_nothing_even_if_it_blocks_the_clients_thread`, and the other tests beside it. Every stage in the simulator, the audit and the benchmark took next to no time over an event, so the store had been made slow in many ways, and the user's own code never.
- With `--budget 64MB`, an event of 8 MiB waited for ever on an idle log, from a writer, in a transaction or in a carry. `a_small_log_that_is_otherwise_idle_stores_one_after_another` and `a_log_that_could_never_hold_one_refuses_it_at_once_and_says_what_to_do`. The tests of small logs had small events, and the tests of large events had large logs. The first few events fit, so even one such test would have passed.
- No client said anything while it waited, and Python dropped even the warning that a stage had lost its transaction. `writers_say_that_there_is_no_quorum` and its neighbours, and `test_logging.py`. Our tests asked whether work resumes after a fault, and none read what a user sees meanwhile.
- 2,048 idle sockets stopped all of HTTP, and one client's followers or bodies could take all the room for them. `idle_and_stalled_sockets_stop_no_request_on_any_role_and_cut_off_no_follower` and `one_clients_followers_bodies_and_requests_leave_room_for_another`. The tests of limits checked that memory stays bounded and that the host recovers afterwards, but not that anyone else is served during the attack.
- A Rust stage that blocked its runtime's only thread, behind a backlog, sent no heartbeats until its next commit. Found while fixing the first; the same test guards it. No test's stage had blocked.
- An HTTP body that found no room was cut off, so its sender could see a reset in place of a 503. Found by the new test of quotas. The earlier test accepted a closed connection as an answer.
- A commit whose carry was refused would have been aborted as having a false receipt, whatever the cause. An event that is too large now has a reason of its own; `a_commit_is_aborted_with_the_reason_if_the_log_has_become_too_small_to_carry_one`.
- In a secure cluster, a node's call with no body got no heartbeats, because only the bodies of a node's calls are counted, and heartbeats went by that count. So any such call that took longer than the patience failed, and a pull from slow storage was repeated for ever, with cuts and commits behind it. Found by `redelivery` at seeds 2006664, 4005195, 5003883, 8006874 and 10005483; `a_slow_answer_to_a_call_without_a_body_is_waited_for_by_a_node_as_by_a_client`. The tests of silence ran only without security, and most calls that fail so succeed when they are repeated.

## Found by a hostile review of administrative calls

- Two `anabranch stream configure` commands at once undid each other, in 7 of 10 tries, and so could bring back a short retention. The command read the settings, changed one and wrote them all, and a request id orders only the write.
  It now names the settings that it read. `administrators_that_change_different_settings_at_once_do_not_undo_each_other` and `commands_that_configure_different_things_at_once_all_have_their_way`. Our racing administrators all used the library's call that replaces every setting.
- Honest writers could stop a container with a small `--budget`. Its limits on writers and shadows followed the host's memory, so their snapshot filled the log: 110,000 short-lived writers did it at 8 MiB, and every HTTP request without a name is such a writer.
  `short_lived_writers_do_not_grow_a_snapshot_that_the_log_cannot_hold` and its neighbour. The tests with many writers had large logs, and those with small logs had few writers.
- Without security, one append with the last possible stamp stopped a container's anonymous writers for good, once it had been dropped. The advice was to use another token, and there are none.
  `a_stamp_from_the_end_of_time_does_not_stop_the_writers_of_an_insecure_cluster`. Every test of false stamps had tokens, and the fuzzer does not wait the hour after which a stamp is dropped.
- An owner that had been replaced refused to open a named writer, for want of room that its successor had made. `an_owner_that_has_been_replaced_does_not_refuse_a_writer_for_which_room_has_been_made`. The same had been mended for appends, and no test had both a full container and a replaced owner.
- A join that had been given up could bring back a group after its client was freed. `a_late_join_does_not_bring_back_a_group_of_a_client_that_has_been_freed`. Freeing was ordered against other requests to free, and not against those about the things that it removes.
- With more log servers than copies, an entry that took them all longer than an upkeep interval to store was never acknowledged. They were shunned, the roll sent the entry again, and their queues only grew: 1,323 rolls in seed 900703 of `redelivery`.
  A roll that follows one in vain is now waited for, twice as long each time. `an_entry_that_every_server_is_slow_to_store_is_not_sent_to_new_ledgers_for_ever`. [An earlier seed](room.md#an-append-that-barely-fits) had shown the same loop, and only its use of room was mended.
- With just a quorum of working disks among many stuck ones, a log never chose those that worked. Short of a full set it forgave every server, and took the nearest. Found by a test of the last fix; `a_log_finds_the_servers_whose_disks_work_among_many_that_are_stuck`. No test had stalled so many disks for so long.

## Found by delivering calls again in the simulator

The [`redelivery` scenario](simulator.md#the-redelivery-scenario) was written after the first late calls were reported. The `pipeline` scenario had missed that whole class for two reasons. A simulated
gateway could hold a call only for as long as it was paused, and no actor ever changed its mind: settings were made once, and no group was deleted, name forgotten or node drained. So a late copy only ever repeated what was still wanted.

Before any fix, all of its first 300 seeds failed. Besides the reported bugs, they showed that a late copy could create a deleted stream again, undo a scale or an undrain, replace a group's live member,
bring back a deleted group, shorten a transaction's timeout, and carry out a creation or a deletion that had been refused. Request ids mended all of those. The scenario then found two bugs in the fixes themselves:

- One `create_stream` could create two streams, or create one and say that it existed already. The call took effect, waited for its containers until the controller had forgotten its id, and was then answered "forgotten". Its sender took that
  to mean that the copy had done nothing, and sent it again under a new id. A scale could be made twice in the same way. It takes a wait of ten minutes, or so many requests that the table of them is trimmed. Found in 7 of 1,000 seeds;
  `a_creation_or_scale_that_waits_until_its_id_is_forgotten_is_not_made_again`. The tests of request ids let them expire between two calls, never during one.
- A live named writer could be told that it had been forgotten, and so that it should replay nothing. It had registered with a container's new owner, and its append reached the old one, which had been frozen and refused it from its own stale state.
  Every refusal of an append that depends on the state now waits for the log, as every other outcome did. Found in 1 of 2,500 seeds; `an_owner_that_has_been_replaced_does_not_call_a_writer_forgotten_that_it_never_heard_of`.
  No earlier refusal had rested on something being *absent*, which is just what a replaced owner cannot know.

It also found an older bug:

- A container's former owner, frozen and unaware that it had been replaced, took a merge that was meant for its successor, lacked the shadow, and halted on that. Nothing was lost, since it was fenced. The copy had been sent to every host;
  without that, it takes a container that comes back to a host before the host has dropped its old one. Commands now name the owner epoch, and an earlier owner takes none. Found in 1 of 4,000 seeds;
  `an_owner_that_has_been_replaced_takes_no_merge_that_is_meant_for_a_later_one`. In `pipeline`, a command reaches only the host that it was sent to.

Seed 10409 of 26abb31 stalled with no room on any log server. That looked like the stated limit on the reserve, and was a bug:

- An administrator's calls, even listings, could use up the whole reserve, and the cluster then stayed stopped after every fault had ended. In that seed the log was full, and two lost servers kept the containers from
  being taken over until 73 s. From 39 s the controller let 54 administrators' calls into the reserve, with all that waited before them. Listing what pinned each journal file showed the last two
  of a server's 15 files holding nothing but 187 tiny entries of the controller's. At 73 s the servers had 432 bytes or less, and refused even the containers' entries of 17 bytes, so nothing could be tiered and truncated.
  The stated limit needs very many takeovers, or snapshots of a quarter of the budget, and here they took 33 KB of 512 KB. Administrators now get half of the reserve, and with only that change the seed passes.
  `an_administrator_who_keeps_listing_on_a_full_log_leaves_room_to_recover`. The test of the reserve had asked whether an administrator gets in, and not what is left afterwards.

## Found by delivering calls again in the audit

The audit had missed late calls for two reasons. None of its clients changed a setting, deleted a group or forgot a writer, and a frozen host rarely
holds such a call by chance. With [late copies and administrators](audit.md#calls-that-arrive-late), one short run of 743b04d finds the late configuration, the late
deletion of a group, the late append of a forgotten writer, and writes that are acknowledged after a deletion. It also found these.

- Late copies undid scales and undrains too, and a late creation brought a deleted stream back. Request ids mended those with the rest. `SettingsStay` guards them in the audit.
- A client could wait for ever at a drained host. Seed 3 of 743b04d broke `Progress` so, after late copies had left two of three hosts drained. Its cause and its fix are further down.
- `status` showed a host as draining for a moment after its undrain had been answered, at seeds 7046 and 7061. The flag came from the controller's watch of the registry, which lags, most of all when etcd fails.
  It is now read from the registry. Only the audit's `SettingsStay` guards this, and those seeds have not been run again.
- A worker's join was called refused though it had made its group. The answer was held up until the member had timed out, and the repeat was told that it had been replaced. Such a join is now of the unknown kind. `a_join_that_made_its_group_is_not_called_refused_though_the_member_timed_out_before_it_heard`. It takes a delay longer than the member's timeout, at the first join of a group.

## Found by attacking the commit that waits for no host

An independent check wrote the simulator's tests of pulls, detours and openings. Random seeds found none of the first three, because each needs a long stall or a hostile client.

- One transaction could stop a stream's merges for good. A loss marker was recognised by all its fields but the key hash, and one key hash makes its checksum right. Such an event was accepted,
  was pulled to every successor after a scale, and was refused there for its key, for ever. `an_event_that_a_client_has_made_to_look_like_a_loss_marker_is_pulled_like_any_other`.
  The class is anything that a holder accepts and a target refuses, since nothing may refuse after the decision. The fuzzer does not solve for checksums.
- While a pull waited for room, the controller's forty questions a second each took an entry from the full log's reserve. An answer that has been durable once is now given again without the log.
  `pulls_wait_outside_a_full_log_and_go_on_at_the_pace_of_storage`. The scenario only requires that a log stays within its budget, which it did.
- A commit to a container without a quorum waited for 30 s whenever the other containers had been throttled for a moment, because the client remembered that for so long and never asked again.
  It now forgets it after five seconds. `at_the_bound_on_unmerged_bytes_only_commits_to_that_container_wait_and_logs_stay_within_their_budget`. Wide transactions hide it, since they keep hearing from every container.
- Seed 195 of `redelivery`, once a new actor had changed what each seed does, found an older bug. While storage was down and the log full, every listing by an administrator took a little of the log servers' reserve,
  until a new leader had no room for its takeover and the cluster was stopped for good. Administrators now get half of the reserve. `an_administrator_gets_through_when_only_the_log_servers_reserve_is_left`
  had tested that they get in, and not what they leave. That was not enough: their calls then piled up as one entry each, and the next placement carried 161 of them into the other half.
  So a log that is far behind now gets no more entries, and calls share its open batch. Only that seed guards this second rule.
- **Not mended:** seed 30352 of `pipeline` at 122ffc1 stays throttled, and its stage does not catch up in time. After about 490 scales the four snapshots take 115 KB, on log servers of 512 KB that have 254 KB
  for data. The controller's limit on its state never falls below 512 KB, so it refuses none of those scales. It was one of 4,000 seeds at that commit.

A piece whose object cannot be *found* is not given up, though a damaged one is. Storage that is mounted wrongly says "not found" too, and a loss marker cannot be taken back.
So that merge waits, and is named as overdue, until the object is put back or the stream is deleted. `a_piece_whose_object_cannot_be_found_waits_until_that_is_put_back`.

A second independent check asked what a pull that takes long, because it is huge or its source cannot be read, does to the rest of its container. Every earlier test of a stuck pull had one stream.

- The container kept the result of every later cut and seal, of any stream, in its snapshot and in each answer to the controller, since it could only be told "all up to this order". Anyone who may take cuts could have made
  that answer too large to send. The orders are now named one by one. `a_container_keeps_no_results_of_later_cuts_for_as_long_as_a_pull_takes`.
- One transaction with 1 GiB to pull stopped the commits of every stream in the container until it was merged, and a million pieces stopped their cuts and scales too. A full queue now holds back only the streams that have
  an even share of it. `a_stream_that_has_reached_the_bound_on_unmerged_bytes_holds_up_no_other_streams_commits`.
- Each call to a holder began with the oldest pieces, so one huge piece, or 512 that could not be read, held up every stream's pulls from there. The streams now take turns.
  `more_unreadable_pieces_than_a_call_can_ask_for_hold_up_no_other_streams_pulls`.
- When a reply was nearly full and the rest of a shadow had no events for the puller, the holder went through all of it, an event at a time and without yielding its thread.
  A call now makes 16 reads of a piece at most. `a_holder_does_not_search_a_whole_shadow_at_one_go_for_keys_that_are_not_in_it`.
- A client could wait for ever beside a host that was ready to serve it. Once it had marked every undrained host as failed, it fell back on a drained host's address, which answered each write that it was not the owner.
  A failed host was asked again only for heavy traffic, or as a second opinion, and that is never sought from the supposed owner. Seed 3 of 743b04d broke `Progress` so, but it needs no late call. A client whose home was cut off hung in the same way if the only other host had failed.
  A client whose home gives errors now asks the failed hosts in turn if it has no other, and leaves at once a home that the routes do not list.
  `a_terminal_that_fell_back_on_a_drained_host_returns_to_the_one_that_had_failed` and `a_terminal_whose_home_is_cut_off_returns_to_the_only_other_host_though_it_had_failed`.
  The tests of drains and of failures each left a sound host to turn to, and the simulator's drains and partitions all end, which ends the wait.

## An address that has outlived its node

`anabranch up` once failed to start with "this node does not serve call 5.60". Its nodes get new ports at each start, and a log server had been given that of the controller that last led.
The host passed the log server's refusal on to its client. The tests in `controller/tests/cluster/reused_addresses.rs` put each kind of stranger at the address of a leader, a host and a log server.

- Another kind of node, a node of another cluster and another program all gave refusals, which end a writer or a transaction for good. Each now counts as a closed port, and the error still says what was found.
  Our tests of strangers asked only that no call was carried out, and every simulated node kept its address for ever.
- A host that had been given the old leader's address forwarded each call to itself, again and again, until there was a new leader. It now answers that no controller leads.

## Failures that the commit protocol's checks left open

None of them showed a lost, repeated or reordered event. `anabranch-sim SCENARIO --seed N` repeats a simulated run, on the commit that is named.

- **A worker with a backlog hardly ever committed to a throttled store.** The audit's seed 7051, at 7fdca16, stalled after full disks and a crash of every process. We had written that writes stayed throttled for 120 s,
  but its logs show that every wait ended within 10 s, and that only the patient worker of the archiving stage made no progress, without any error. Its record was not kept, so the rest is inferred, and shown in the simulator.
  A worker can have 38 MB unacknowledged, and with a backlog it reads that in a moment. The store could not take it within the transaction's 20 s. The worker read less only after two such failures in a row, and each success doubled the amount again.
  With 40 MB of backlog and storage that takes 400 KB/s, 8 transactions timed out, and commits that were due every 4 s came 12 to 54 s apart.
  [The trial](audit.md), in which a worker flushes after what the store takes in a second, now begins again whenever a container says that it is throttling. One transaction times out, and commits then come at most 7 s apart.
  Our first try let one quick flush end that trial, as it does a new worker's. Four transactions still timed out, because the log drains while a transaction fails, and room was taken for speed.
  `a_worker_that_falls_behind_on_a_throttled_log_soon_commits_on_time_again`. The tests of backlogs all had new workers, and asked only whether they finished.
- **Snapshots outgrew the simulator's smallest budget**, in `redelivery` 10000214 and 6000513, both at de37c48. They took 157 and 141 KB of 512 KB, and the guarantees promise progress only up to about a quarter.
  In the first, the controller's snapshot and a few small entries after it held 10 of a server's 15 files, so no data was ever let in again. In the second, writing snapshots again used nearly all the room that tiering freed.
  The controller would have refused to grow so far, but its limit is never under 512 KB, which matters only for budgets under 6 MB. So the scenario was asking for what is not promised.
  When its time is up, and only if the snapshots that the registry lists are over a quarter of the budget, it now raises the budgets as the guarantees advise, and requires progress after that.
  With that change alone, both seeds pass at de37c48. Seed 30352 of `pipeline`, above, has the same figures, but was not run again.
- **The scenario left no room for a named writer to count twice**, in `redelivery` 5003107. Three clients had two each, of eight. One with marks in more than eight segments counts as two, and a secure cluster
  gives a client no more once it holds as many as are free. The refusal was as [documented](../docs/reference/limits.md#what-a-container-holds). Secure runs now have nine, which is the same margin as the others have.
- **The audit could not see detours.** It looked for `shadow_detoured` in the nodes' metrics, but that is counted by clients. Hosts now count `detour_pulled`, and the audit looks for that. One run of nine minutes counted 282, with no change to the load.
- **The audit once found two datagrams in a secure cluster**, on an overloaded machine. Its tap counted whatever the socket had taken in before the filter for UDP was attached, which is the likely cause. It now checks each packet itself.
  `a_tcp_packet_that_came_before_the_filter_is_not_taken_for_a_datagram`.

The bound on unmerged bytes was also measured on real processes, with one host frozen, and showed no fault. With 400 MB committed and unmerged, and 80 MB more waiting for a decision, hosts that were given 200 MB
took at most 101 MB, controllers took 24 MB, and log servers stayed within their 256 MB of disk. `at_the_bound_on_unmerged_bytes_commits_wait_and_memory_and_logs_stay_within_their_budgets`.

## Found by attacking encrypted datagrams and successors

An independent check looked for a packet that could be used twice, and for a successor whose state could differ from its log's. It found neither, but it did find these.

- The routes left a sick host out of their list of hosts, and not out of their list of boots. So each later host was given its neighbour's boot, and turned down every encrypted datagram while the verdict stood.
  The two features had been tested only apart. `a_sick_host_that_is_left_out_of_the_routes_spoils_no_datagrams_to_the_others`.
- A successor counted toward its next snapshot everything since it had begun to replay, later snapshots included. After three snapshots it took its state for 28 times the true size. It had the log servers keep that much room,
  and took a needless snapshot just after the takeover. It now keeps a count from each snapshot, and uses the checkpoint's. `a_successor_that_has_followed_several_snapshots_counts_only_what_came_after_the_checkpoint`.

## Found by aiming the audit at failover

- **A reader kept going to a former owner for ever.** Seed 1701 of [the audit](audit.md#faults-that-aim-at-failover) stalled one client for 120 s, from the moment of a planned move, while all answers to datagrams were being lost.
  A client that had once had a datagram answered left every watch for new routes by datagram, and a watch that is lost looks like one with no news. The former owner refused at once, so no request was late enough to ping it.
  The record does not say which call waited, so that was inferred, and then shown in the simulator: `a_reader_whose_datagrams_have_stopped_getting_through_follows_a_planned_move`.
  A request that goes straight to an owner now has the routes watched by a connection. Our tests had blocked datagrams only for writers, whose own losses stop them from sending more.
- **The guarantees promised too much of named writers' counts.** Two processes wrote one event under one name during a takeover, with nothing lost or delayed. By connections, one counted it as skipped. By datagrams both counted it as stored,
  since a datagram that is turned down has an unknown outcome, and a client cannot tell its own late copy from another process. No event is harmed. The guarantees now say so, which is weaker than before named writers used datagrams.

## A leader that moved a container for ever

A container whose host could not reach its log was handed to a host that had been found silent, and at once failed over back again, all on reports from before the first move. The leader's thread never returned.
It hung 5 of the first 160 `pipeline` seeds, and was on the main branch for an hour. The sweep over seeds had no limit in real time and printed nothing, so its silence was twice taken for a busy machine.
Now only a report of the container's present epoch can start such a move, and a host that has failed is never its target. `container_whose_log_only_a_silent_host_reaches_does_not_go_back_and_forth` guards it.

## A client whose routes looked newer than every host's

A host kept its routes' version when an assignment changed nothing for clients. If it had missed a container's move away and heard only of the move back, its version stayed below that of a client which had heard only of the move away.
That client asked the wrong host for good. `redelivery` seed 385 found it, at 8ce390c. A host now raises the version whenever it has skipped an assignment, and `a_client_hears_of_a_move_back_from_a_host_that_missed_the_move_away` guards that.

## Still open

The README's [known issues](../docs/reference/known-issues.md) list the bugs that are open now. These failures have no known cause, or were open at 52adcb5.

| where | what happens |
| --- | --- |
| the audit, seed 7051 with `--faults 46`, at 4719101, on an overloaded machine | A host was found silent while connections were being reset, and was still called sick two minutes after that had ended, so `node wait` did not return. No other promise was broken. It is not diagnosed. A guess is that a verdict is lifted only while most observers have no complaint at all, which overload may never allow. That rule has since been changed, but this run has not been repeated. |
| the audit, seed 7051 with `--faults 104`, at fce263f, with 100 runnable threads on 20 cores | One hasty administrator, whose deadlines are at most 1.5 s, finished nothing in 120 s. The patient clients all made progress. Neither run reached the round in which this seed first stalled. A later stall of this kind was [the audit's own doing](changed-tests.md#the-audit-hasty-administrators-on-a-slow-machine). |
| `pipeline` 5000872, at de37c48 | The last reading takes longer than the scenario allows, and given longer it ends with every promise kept. Hosts have 256 KB of memory and objects of 1 MB, so the cache keeps no block, and 2,420 are fetched in 140 s. The `anabranch` command never makes objects larger than a 48th of the memory. |
| `load_finds_the_nodes_that_still_work_when_random_links_break`, which is [bug 67](bugs/67-slow-failovers.md) | With up to a quarter of all links among the nodes broken, nothing should wait for over 100 ms after the first 3 s. About one seed in a hundred still misses that, for the reasons in the bug's file. |
| the audit, seed 8215, at 8ce390c | One member of etcd ended by itself with a panic, which the audit counts as a failure. It is not diagnosed. |
