# Bug 2692: `backup offline --accept-loss` took a full target for a loss

An independent test filled the backup's location for eight seconds. The command succeeded without groups, state or named writers, since any error was a reason to save only the events.

Once every stream has been cut and read, only damage now counts against the source. Nothing is given up for a stall or an unreadable object while a call to the old storage or the scratch folder is failing.
`nothing_is_given_up_for_a_storage_or_a_location_that_only_fails` shows it.
