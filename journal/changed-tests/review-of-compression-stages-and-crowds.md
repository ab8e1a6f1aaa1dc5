# Review of the tests that changed from 441d3de7 to 8ee786cc

A model that wrote none of these changes read the differences in every older test, rig, mutant, script and benchmark. It compiled and ran nothing, so each verdict comes from reading.
No mutant was removed, and no workload changed. Three tests were renamed, and none is ignored. What is not listed here is as strict as before, or stricter.

## Weaker

| what | how | what would restore it |
| --- | --- | --- |
| Both tests in the client's `slow_storage_backlog.rs`, and `a_worker_that_goes_on_writing_to_a_throttled_store_loses_no_transaction` with its control | Their text is unchanged, but the client's rigs start hosts with the defaults, which now compress. Their events are 10,000 zeros, so caps of 0.2 to 2 MB/s should no longer bind, and nothing asserts a throttle. [The account of compression](compression.md) misses them | Random bytes, other for each event, and an assertion that the store throttled |
| The simulator's storms | Two thirds of them compress, and their filler repeats every 256 bytes. So the cap of 2,000 bytes a second binds less | A filler of random bytes, seeded by the event's id, for half of the events |
| The benchmark's `wait_for_hosts` | Each host must have served once, where all had to serve at one moment. A cluster that never settles now reaches time 0, and streams may be placed while hosts are sick. The limits are the same | The old condition, with the slower polling. At least report how many hosts served when the streams were made |
| The mutant `writers-starve-stages` | It now turns off two rules at once. Nothing shows that its test catches the loss of the window alone | A mutant of the first edit alone, with a test that catches it |
| `writers_whose_ids_were_chosen_to_collide…` | It no longer covers anonymous writers, whose ids clients choose. Their table's hash has a random key, but no test requires that | A test that two such tables hash one id differently |

## Failures that are open

- **[Bug 2300](../bugs/2300-new-standby-and-a-swamped-leader.md) has no test.** Its scenario was never committed, so the test that was swapped out could not be read. `standby_that_cannot_reconnect_to_a_swamped_leader…` is not as strict:
  its standbys have met the leader, and the bug needs one that has not. Add the bug's three steps as a test that is expected to fail. The new tests in that file [have not been seen to fail](../busy-leader.md) without their rules.
- **[Bug 2301](../bugs/2301-late-move-without-the-registry.md)** makes an older test fail at seed 2. That test is rightly unchanged and unmarked.
- **[Bug 2121](../bugs/2121-starved-survivor-keeps-its-containers.md)** is the one new expected failure, in a new test. It accepts any stall from 3 s up, even one that never ends, and one seed's failure is enough. A second test could bound the stall at what it is today.

## As strict, with a remark

- **The simulator's default does not compress, and production's does.** The older directed tests run as before, so none of those that use that default covers a compressed object on a host. Those of scrubbing, collection, pulls and lost pieces should run both ways.
  Drawn settings compress exactly when `gather` is not zero, so two of the four combinations never occur.
- **The benchmark's generator** has about half as many threads again on a crowded machine (`CROWDED_THREAD_FACTOR` went from 2.5 to 1.7), which no account here mentions. The load is the same, but ceilings from before and after do not compare.
  The payloads of the benchmark, the audit and the drills are random, so compression does not ease them.
- **The backups' `write`** gives every event the same random bytes, so two events in one block can still compress. A seed for each event would prevent it.
- **`only_the_rounds_of_collection_that_list…`** has no lower bound, so it would pass if its counter were dead. Its mutant covers that.
- **`a_standby_with_a_large_location…`** allows 0, as [the last review](review-of-keepers-shards-and-stand-ins.md) asked. The other remedies that are listed there as applied are as strict or stricter, and so are [the tests of upgrades](upgrades-with-two-containers.md).
- **The controller's `random_calls`** draws other calls at each seed. Its new exception covers only the stream that a group loads.

## Promises

[The promises](../../docs/reference/promises.md) lost no number.

| | promises |
| --- | --- |
| Weaker, by a change of the product | P22: a worker that holds the GIL kept its keys for any time, and now loses them after `batch_timeout`. The changelog says so |
| Weaker, by a new admission | Z3 is missed under heavy load. P2 is broken by bug 2241 |
| Narrower on the page, as other pages already had it | F7 (a minority of the event's own log's servers), Q8 (for seven days), and the marks of older bugs on S4, P14, P15, P18, P24, O1, O11, B10 and B12 |
| Narrower on the page, and not traced to an older page | T28 (only for commits every 250 ms or more often), S11 (readers wait until an operator gives the events up), P9 (or half the deadline for writes), and the dead letter after a cancelled call that changes something |
| Stronger, or newly numbered | S25, T31, K13 to K16, E12, Q11 to Q17, and additions to S5, S15, T29, C4, E2, Q1, Q6 and Q8 |
