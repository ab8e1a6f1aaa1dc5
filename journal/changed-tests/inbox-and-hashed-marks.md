# The inbox, and marks in a hash table

| test | change | why |
| --- | --- | --- |
| `inbox::an_append_is_given_back_without_a_driver_or_on_its_thread_or_when_there_is_no_room_or_after_closing` | It no longer expects an append from the driver's own thread to be given back, and its name has lost that part | Every small write now goes through the inbox, so that a beat is sorted by segment |
| `by_stream::writers_whose_ids_were_chosen_to_collide_take_little_work_to_replay_and_to_restore` | It fills the map with `insert` | `entry` had only the anonymous writers as a user. Those are now in a table whose hash has a random key, so this test covers named writers alone |
| the mutants `packet-replayed`, `datagram-ids-shared`, `false-key-hash-stored` and `bypassed-events-have-no-time` | They quote the new code | Each plants the same bug |

Nobody else has checked these yet.
