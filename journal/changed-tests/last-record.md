# A partition's last record

An independent check found this as strict for tombstones. It no longer covers a partition that ends with an empty batch, which the test of [bug 2955](../bugs/2955-streams-never-loads-past-an-empty-batch.md) does.

| test | change |
| --- | --- |
| `each_keys_latest_record_stays_at_its_offset_and_a_tombstone_goes_in_the_end` | It expected a tombstone at the last offset to go, which is [bug 2645](../bugs/2645-last-offset-has-no-record.md). It now expects that to stay, and to go once a record follows it. |
