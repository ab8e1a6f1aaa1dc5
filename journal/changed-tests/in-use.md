# Older tests changed when deletions and retention began to respect groups

| test | change | reason |
| --- | --- | --- |
| The simulator's `pipeline`, `redelivery`, `stateful` and `copies` scenarios | They force the deletions and the retention limit with which they empty the store | Their groups still have members, or unread events. What must then be gone is as before |
| The fuzzer's calls | They force too | So they reach the same states as before |
| `TOUR`, in the tests of HTTP | It has three more requests | It must call every operation |

## An independent check

They are as strict as before, since a forced call does what every call used to do. The fuzzer makes no call without force, so it does not reach the new refusals.
