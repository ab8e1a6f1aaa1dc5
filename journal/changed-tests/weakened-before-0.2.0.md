# Tests and promises that were eased before release 0.2.0

An independent review judged each change against f44040c7, by reading its commit or record and today's code. It ran nothing, so it cannot say whether a case passes once it is put back.
One that fails needs a fix, or else a mark and a place among the open bugs. Rows such as Z3 are those of [the promises](../../docs/reference/promises.md).

| change | verdict | what must be put back |
| --- | --- | --- |
| Z3 and the runbook allow "2 to 5 s" for the loss of the zone of etcd's leader (23603a43) | **weaker**. It was fitted to runs that missed the aim, and one took 5.4 s. `zone-loss.toml` still has `stall_s = 3` | "3 s at most" in both, with today's figure beside it. Move the stall from the known limits to the open bugs, with a test that is expected to fail |
| S17 and R1 to R3, on rebuilding the registry, were deleted (95bb49e7, 49fcb36e) | No released promise is weaker, and the rows rightly went with the command. B12 now covers a running cluster | Not the rows. The rest is open [bug 1260](../bugs/1260-lost-registry-and-stopped-nodes.md), which has its test |
| B8 got an exception. Request ids, promoted copies and `verify` got warnings (fad3aae3, 0b32868a, 13075888) | Was weaker, and is restored. Bugs 404, 405 and 505 have fixes and tests, and those words are gone | Nothing |
| Two busy hosts that are parted stall for 30 s, and not 5 ([bug 340](../bugs/340-busy-hosts-stay-apart.md)) | **weaker**. The broken link alone can make a host count as overloaded. `an_overload_keeps_two_containers_that_cannot_pull_apart_…` requires the 30 s | A test of a cluster in which two busy hosts lose only their link, and reads and commits go on after 5 s. Until it passes, P7 must say what holds today, and the stall is an open bug and not a limit |
| P3 holds only "until the log is full" | **weaker** in its words, though 0.1.0 did the same | Nothing. No log is endless |
| P10 and O11 need a claim after a break | **weaker**, as the price of bug 74's fix | Nothing. Otherwise a copy deletes its original's objects |
| P16 and P17 allow later moves and returns | **weaker**. The words on overload are the price of bug 100's fix. The 250 ms in an idle cluster only save CPU | P16's 0.4 s for silence as the promise, with today's figure beside it |
| P18 excepts a lost zone, and S1 compaction | as strict for a cluster or a stream that does not ask for those | Nothing |
| W17, P4, P23, P24 and T13 were rewritten to fit the system | Their words are restored, and none is met. T13's gap is up to 200 ms wider than in 0.1.0 | No words |
| `a_client_that_has_never_heard_from_a_throttled_container_makes_no_detour` fills for 40 s, and then writes events of 6,000 bytes (9cb0873b) | **weaker**. The assertions are the same, but a smaller write at an earlier throttle is no longer tried. Nothing records which assertion failed | Put back, as `a_small_write_at_an_early_throttle_makes_no_detour`. That write makes no detour, but is not late, so only the check of lateness is left out |
| `an_event_takes_two_messages_and_at_most_three_when_every_write_is_late` stalls disks for 250 ms of each 300 (1c978150) | **weaker**. A sixth of the writes now meet no stall, where a 60th did, which lowers the mean that it bounds. The same commit changed the enquiries that it counts | Put back, and it passes |
| [Three bounds on clients' traffic](client-budget.md#after-that-check) were loosened | **weaker**, still. The bound on dials allows nine, where two were seen | The `5 / 4` in `outages.rs` is put back, and passes. The other two first guesses never held, and still do not: an idle reader gets 10.3 heartbeats from each host in 20 s, and 2 workers in 20 dial |
| `rolling-upgrade` calls `stop_late_copies` ([why](../rolling-upgrades.md#two-builds-under-load)) | **weaker**. A held call rightly does not count as a wait, but no late copy now meets another build | Written as `rough-upgrade`, which `make test-upgrade` runs. It has not yet been run |
| Its script drains hosts before it restarts them | as strict for the runbook, whose commands it runs. The limit is still 250 ms, and no recorded run has met it | `rough-upgrade` has plain restarts, and has not yet been run. List the missed limit among the open bugs |
| [The overload tests'](overloaded-nodes.md) limits, length and seeds | Restored. The 60 s and the storm of ten times the capacity are back, and both older limits on packets are tests of bug 175. Counting moves in the registry is as strict | Nothing |
| Bug 67's `load_soon_settles_on_one_of_two_controllers_…` lost its mark | **weaker**, and not "stricter". It runs one seed, and 6 of 40 missed, so no test shows an open bug | The same test at 40 seeds, expected to fail |
| The tests of bugs 177 and 236 pass since their draws shifted | **weaker**. Neither cause was traced, and no test shows either | For each, a seed that fails today under the same limits, expected to fail |
| Bug 178's seed may no longer reach it | as strict for the rule, since the cause was fixed, and `badge::tests::copies` tests it. The seed shows little | Nothing. The paused host never had a test |
| A site of the `restore` storm has at most one storm (f5abb15d) | **weaker**. Only the sum of lost disks was beyond the promise, but every fault of the second storm went | Put back, and it passes, as does `offline`. A loss that the first storm did not see made good counts throughout the second |
| It waits 30 s after a site is lost (f5abb15d) | slightly **weaker**. It hides a flaw of the rig, and no restore now follows a backup at once | Put back, and it passes. The lost site's connections close with it. The pause is up to 30 s, and a third of the time there is none |
| Its first token is tried twice (9a3008e6) | as strict. It does so only if no time has passed since the hosts were started | Nothing |
| Its operator ends with its site (6c94269d) | as strict. But that this explains seed 71011711 was never shown | Run 71011711 and 93000076 at the commits where they failed, with only this change. Add both outcomes to [the failures](../fresh-seeds.md), which lack the second |
| [Two tests of an unfinished copy](listings.md) finish it before their audit | **weaker**, as the price of bug 113's fix. Those objects now count, and no promise covers the loss of one | Nothing |
| Pages that 0.1.0 left in a log go through no power cut | **weaker**, since they are still read | Put back in part, and it passes: `an_index_that_the_release_paged_out_outlasts_…` has merges, a takeover and two kills of every process. Those lose no unsynced write, as a power cut would |
| `await_empty_store` claims the storage | **weaker**. It claims after restarts that never overlapped too, so it would hide objects that are held for no reason | Claim only if those nodes were down at the same time |
| No storm strikes a server before its first mark | **weaker**. The directed test has only power cuts | Put back as the `init` scenario, which passes 300 seeds. It is `ledger` with `init` inside the storm, so it has no real hosts or controllers |
| Half of the `ledger` seeds begin no log in the storm | **weaker** | Put back, and it passes with every rare path reached. The controller's log always exists, so no seed now has only one log |
| `old_copy` waits while servers are on empty folders | as strict within the promise, since that case replaced every copy | Nothing |
| A surge excuses a delay on most of a node's links | **weaker** on purpose, since that is how a full queue of packets looks. A node with one slow link is still not excused | Nothing |
| The worker's trial waited once for a fast store, and [slow start](slow-start.md) waits ever more seldom | **weaker** on purpose, in speed only | Nothing |
| [A format may change](formats.md) until it is released | as strict for every released format | Nothing |
| `make test` runs at most eight tests of real processes at once | as strict. No test's own load, faults or limits changed | Nothing |
| [Five mutants of the client](../mutants-second-run.md) name only tests of their rules | as strict for the rules, but **weaker** for the tests of clusters, which missed them | A case in a cluster that catches each of `silent-owner-dialled`, `unlisted-home-kept`, `routes-watched-only-by-datagram`, `throttling-not-noticed` and `round-trip-ignored` |
| `whole-reserve-for-administrators` makes three edits | **weaker**. The first alone survived | A mutant with only the edit in `replicated_state.rs`, and a test that catches it |
| No storm need catch three mutants | **weaker** for the storms. Two survived short runs, and one was not tried | `check = "pipeline"` for `marks-not-restored-at-takeover` and `bypass-before-its-object`, and `check = "redelivery"` for `waiting-request-forgotten`, as mutants beside today's |
| The mutants were run by a script that was not kept | **weaker** as evidence, since it cannot be repeated | A whole run of `make mutants` |
| [The final audit](../check-of-0.2.0.md) had `--slowdown` of up to 36, and seldom required progress (fe3cbb9e) | The audit's defaults are as strict. That run is **weaker** as evidence, as it says | Storms on the final code with `--slowdown 1 --progress-every 1`, and seed 9430 with the flags at which it stalled |
