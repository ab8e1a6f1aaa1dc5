# Bug 1397: an offline backup did not notice that a journal had lost its end

**Closed.** [Damage is now looked for](../looking-for-damage.md). What is left below takes the loss of two copies of three, and is under "Not promised".

An independent test of the tools for disasters found it, on real processes.

**How it showed.** One server had been down, a second one's folder was missing, and the end of the third's journal was overwritten with zeros or noise. The command succeeded, with 50 or 250 of 300 events. It should refuse once two folders are missing or damaged.

**Cause.** A journal's end is the last batch that can be found. Only the registry's mark said how far it had been durable.

**Fix.** A server writes that position beside each mark on its own disk. An offline reader judges the journal by it, as a starting server does by the registry's. Release 0.2.0 does not read those bytes, and writes zeros there.

**What is left.** No mark is made without the registry, so a loss of only what was written after the last mark goes unnoticed, as does any in a folder of 0.2.0. It takes a second missing or damaged folder to lose an event by that.
Writing the file during an outage too was rejected. A torn write there would destroy the server's evidence against a stale registry, just when that is needed.

**Test.** `a_journal_that_has_lost_its_end_counts_as_damaged`. It was not run without the fix. The test that found the bug now passes, as does its control.

**Cost.** Twelve bytes, in a block that was written anyway.
