# Bug 2717: a damaged object stopped a topic's retention

An independent test damaged a topic's oldest object. Nothing expired any more, since the head moves only once the expired records have been counted.

Retention now finds the offsets at its cut [as an accepted loss does](../kafka-gaps.md#behind-an-accepted-loss): from a checkpoint, or by counting back from the next known offset. If there is none, the partition goes on from a far higher one.
It accepts no loss, so a reader still gets an error there. An object that is merely missing or archived is passed only if the offsets are exact.
`damaged_records_expire_like_any_others_and_their_offsets_are_not_given_again` shows it.
