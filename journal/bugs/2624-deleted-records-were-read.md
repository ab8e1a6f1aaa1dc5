# Bug 2624: native readers got deleted records

Found by an independent test. DeleteRecords raised only an offset, and native readers know none.

[The account](../topics-settings.md) has the fix and its cost. The test is `native_readers_get_no_deleted_record_though_it_is_still_stored`.
