# Bug 2975: DeleteRecords takes the output of a stage of 0.4.0

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/settings/2975-delete-records-takes-an-old-stages-output.py) is expected to fail.

**How it shows.** A stage with the client of 0.4.0 stores most of its output in a topic without offsets, so Kafka's consumers never get it. Native readers do, but DeleteRecords frees it with the records around it. Upgrade such stages first, and run them again from their input.

**Cause,** by reading. The listener counts only batches when it chooses how far the head may move.

**A fix to try.** Let an event that is no batch hold the head back.
