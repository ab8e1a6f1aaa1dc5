# Bug 632: the same two cuts give a transfer, and later only its credit

An independent test of suspected bugs found it in release 0.2.0, on real processes.

## How it showed

A transfer and a later event of the debit's key lay between two cuts. After a pass, a read between those left out the debit, with no error.

## Cause

A reader whose start had been compacted went into the base, whatever it had been asked for. It was refused only if a key could be lacking.

## Fix

Each part of a base records the id from which no pass has removed anything. A read from a position up to a named cut is refused as truncated if it starts before that, and otherwise gets every event.
Reads from the head or a time, and reads up to the present, still get each key's latest event.

The first fix left out every position that a reader from the head or a time had saved in the base, so that such reads could go on in pages. An independent test of the fix saved one, wrote a transfer, and got only the credit after the next pass.
Now the one exception is a position whose reader began in the very base that is there. A place from the head had that pass's number already, and one from a time now has it too, with a mark.

Refusing every start that a pass has overtaken needed no new field, but would have refused reads of which nothing was missing.

The cost is that a program which brings a copy of a table from a position to a named cut is now refused once it has fallen behind a pass. A position does not say whether it is a cut, so it cannot be told from a replay.
A base that was written before the upgrade was finalised has no record, so every such read that starts in it is refused.
A read in pages from the head to a named cut is refused if a pass ends in between, and each page asks the controller for the head. A group's position in a base does not name the base, nor does that of a time which lies before a tombstone that has gone. So those are refused even before the next pass.
A client of release 0.2.0 took a marked place for one that needs no tombstone. [Release 0.4.0](../upgrade-with-a-stop.md) refuses those clients.

## Tests

`a_read_from_among_compacted_events_to_a_cut_gives_the_same_events_or_is_refused`, `a_read_between_two_cuts_gives_a_whole_transaction_or_is_refused_after_a_pass` and `a_read_between_two_cuts_goes_on_in_pages_until_a_pass_removes_one_of_its_events`
