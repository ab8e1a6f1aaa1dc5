# Older tests that the work on the terminals' path changed

| test | change | reason |
| --- | --- | --- |
| `a_named_writers_datagram_that_finds_no_room_is_not_refused_since_a_copy_may_find_some`, in `sim/tests/pipeline/late_datagrams.rs` | Its client first writes two events, as the file's other terminals do, where it wrote one. It now runs seeds 0 to 40, requires that the ten events left in a datagram, and counts what is stored | It failed at 20 of those seeds, and its set-up was at fault |

A client uses datagrams only after a probe has been answered. At exactly the 20 failing seeds, the one first write had started no probe, so the named writer's events went by a connection.
There the refusal is final, as docs/security.md says, and it was true: eight events were acknowledged and eight were stored. At the other 21 seeds, ten were acknowledged and stored.
The new `a_named_writers_call_that_finds_no_room_is_refused_and_never_stored` holds the case of the connection.

Since one packet can answer several writes, the fuzz target for datagrams accepts such a packet. Each answer in it must have been asked for, and the packet may be at most six times its requests together.
Two mutants of `host-frontend.toml` were refitted to the new text, one of them to `datagram_answers.rs`, which now has the limit on an answer's size.

## An independent check

The named writer's test is stricter: it has 41 seeds for one, and counts what is stored. The fuzz target bounds a shared packet by the same factor as a single answer.
