# What the reviews of the clients suspected and did not run

The independent reviews of the Rust client and of the other interfaces named some faults from reading alone. This says what became of each that could lose data, give a wrong answer, crash or hang.

| suspicion | outcome |
| --- | --- |
| A Python transaction's first write to a stream gives up at the deadline for administration, as a stage's did. | The fix of [bug 5](bugs/05-python-write-swallowed.md) covers it. `test_a_transactions_first_write_to_a_stream_outlasts_an_outage` |
| A signal handler hangs if it interrupts a write that waits for room, or a call on a transaction. | The fix of [bug 47](bugs/47-signal-handler-hangs.md) covers them. `test_a_signal_handler_that_interrupts_a_wait_for_room_or_a_transaction_does_not_hang` |
| A file store that is restarted on an empty folder swallows events. | Since [bug 2](bugs/02-unmounted-storage.md), the file store takes a put only beside the badge. `every_put_beside_a_witness_is_in_the_witnesss_folder_however_often_that_is_swapped`, and the audit's scenario `empty-file-store`. |
| A client that draws a full secure host as its seed never tries the others. | The fix of [bug 37](bugs/37-other-seeds-never-tried.md) was not enough, and a running client was stuck too. That is [bug 125](bugs/125-full-host-never-avoided.md). |

## Still not examined

- The client's storms were stuck at five seeds at 52adcb5. Three were bugs 37 and 38, and two were never diagnosed. The storms have changed since, so those seeds no longer give the same runs. [A second review](review-clients.md) ran 640 more, and none was stuck.
- The reviews did not try `etcdctl snapshot`, systemd or mixed builds, nor the operators' procedures in a secure cluster. They named no fault in any of those.
