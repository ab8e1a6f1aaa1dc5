# A partition's last record

This change awaits an independent check.

| test | change |
| --- | --- |
| `each_keys_latest_record_stays_at_its_offset_and_a_tombstone_goes_in_the_end` | It expected a tombstone at the last offset to go, which is [bug 2645](../bugs/2645-last-offset-has-no-record.md). It now expects that to stay, and to go once a record follows it. |
