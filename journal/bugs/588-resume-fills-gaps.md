# Bug 588: `--resume` stored part of a changed input

## How it showed

An independent test of the interfaces resumed with other sequence numbers, and 65,000 lines were stored before the refusal.

## Cause

Numbers up to the last saved one went to the writer before the digests were compared. One that lay in a gap was stored.

## Fix

If the earlier input had gaps, they are not sent, and count as skipped. A first fix did so for every input, which broke `a_command_whose_counts_cannot_be_known_says_so_and_exits_with_4`. Without gaps the store still does the counting. Refusing only numbers known to be unused was rejected, since old ones need a look-up.

## Tests

`a_changed_input_stores_nothing_in_the_gaps_between_saved_numbers`.

## Cost

None.
