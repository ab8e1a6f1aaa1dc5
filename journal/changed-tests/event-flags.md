# Older tests changed for headers and tombstones

| test | change | reason |
| --- | --- | --- |
| The fuzzer's `event` | The sum of an accepted event's parts includes its headers and its trailer | A spoiled byte can now set a flag that is valid. The sum must still be exact |

## An independent check

It is as strict as before. For an event without the new flags, the sum is the old one.
