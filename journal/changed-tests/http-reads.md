# Older tests of HTTP reads that were changed

| test | change | reason |
| --- | --- | --- |
| The set-up of `a_missing_object_is_named_and_is_not_taken_for_a_missing_segment` and its neighbours | It waits for reports that count the 100 events and show no backlog, where any report without a backlog used to do | It took a report from before the write, and restarted hosts that had not yet recorded their objects. They rightly served the events from the log, in 6 runs of 8 |

## An independent check

It is as strict as before. The set-up waits for more, and the assertions are the same.
