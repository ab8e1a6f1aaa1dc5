# Bug 2719: one long key stopped a topic's native readers

Found by an independent test. A record with a key of 1,100 bytes could not be made an event, and its error gave no way past it.

A record is now given if the event's layout can hold it, which allows keys of 64 KiB and values of 16 MiB. Writing such an event to a stream is refused before it is sent. For any other record, the error has the position behind it. The test is `a_record_that_is_too_large_to_write_natively_stops_no_reader`.
