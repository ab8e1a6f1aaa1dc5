# Bug 1150: a failed read at a start destroys a sound copy

An independent test of the ledger found it, on real processes.

## How it showed

One log server was down. The other two restarted, and one read of the journal failed on each. Both started, and wrote over 40 acknowledged events.

## Cause

Recovery put zeros for what it could not read, so the journal seemed to end there. An unreadable manifest counted as none, which makes a folder empty, and an unreadable mark as no evidence against the registry.

## Fix

An I/O error is never evidence of absence or damage. A start tries each read four times in five seconds, and then fails with the file's name, having changed nothing. One readable manifest is still enough.
A file that is too short is now extended only after its damage has been recorded, since a start that failed in between would have hidden it.

Four uses of `Path::exists` made the same mistake. After an error, `read --position-file` began again at the head, `certs` made a new authority, and `up` made a new token or left a log server out.
The registry's file, folders of storage, file stores and backups were read for it, and take only "not found" for absence.

Starting anyway, in a fresh file, was considered. Unread entries would pin no file, so theirs would soon be used again.

## Tests

`a_read_that_fails_once_at_a_start_costs_nothing` and `a_server_that_cannot_read_its_files_does_not_start_and_changes_none` both failed before. The four uses of `exists` have no test.

## Cost

A bad sector in the newest file, in a summary or in the mark keeps a server down until an operator acts.
