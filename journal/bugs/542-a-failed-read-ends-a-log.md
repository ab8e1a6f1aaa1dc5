# Bug 542: one failed read ends a log early

An independent test of log disks found it, on real processes.

## How it showed

An event was on two servers. After a power cut one was declared lost, and one read failed on the other. Reads then succeeded without the event.

## Cause

With a member declared lost, `find_tail` ended the ledger at the first entry that nobody held. The survivor no longer listed the entry as held, though its own `end` was beyond it.

## Fix

The search starts at the greatest `end` of the members that are not declared lost. So a declaration gives up only what no other member has ever stored.

## Test

`a_declaration_does_not_give_up_what_another_member_has_failed_to_read`.

## Cost

If the survivor's copy is damaged for good, the takeover waits until that server is declared lost too.
