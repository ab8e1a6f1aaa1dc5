# Tests that compression changed

Many tests fill their events with one repeated byte, which now takes almost no room.

| test | change | why it is as strict |
| --- | --- | --- |
| All that use the simulator's `Tuning::default()` | Their hosts do not compress | They run exactly as before. With compression, their sizes and their caps on the storage's bandwidth would bind nothing. Two thirds of the drawn settings compress, and no draw was added, so storms keep their seeds. `containers/compression.rs` has objects of many blocks |
| The simulated tests of backups | `write` gives random bytes of the same length | A backup always compresses. A location that was meant to be full had room, and a slow link had little to carry |
| `describe_gives_the_size_of_the_streams_files_in_long_term_storage` | Random letters in place of `x`, of the same length | It expects megabytes. It now checks the size of compressed objects |
| The fuzz target `objects` | It runs a second time, with large compressed events | The first run is the old one |
| `tests/objects.rs` and the fingerprint of objects | They follow `Draft`'s new interface | The same assertions. The samples of a plain object are those of version 5 |
| The mutants `upload-not-counted` and `bypass-before-its-object` | They quote the new code | The second now strikes every object that has no logged events |
| `a_cold_read_takes_no_more_round_trips_for_being_compressed_but_for_the_first_object`, and the others in its file | The cache keeps blocks for 5 s, and the others wait that out before they read | It failed once, with 29 round trips for plain objects and 32 for compressed ones. Its log showed every wrong guess in the first round trip, as designed. The cache kept nothing, so each sweep dropped what had been fetched ahead, and 120 blocks were fetched 400 times. The difference was where the sweeps fell. Its limit, load and seed are the same |
| Both tests in the client's `slow_storage_backlog.rs`, and `a_worker_that_goes_on_writing_to_a_throttled_store_loses_no_transaction` with its control | Random bytes of the same length, other for each event | Their zeros had come to compress, so their caps no longer bound. [A review](review-of-compression-stages-and-crowds.md) found that. They store as much as before compression |

## Verdict

A model that wrote none of this read the change, and ran nothing.

This covers only the last row. **The old payloads had become wrong, and the new ones restore the tests.** Sizes, caps, limits and assertions are the same, and each event has its own seed. Still nothing asserts that the store throttled.
