# Bug 2638: an accepted loss let a fenced producer commit

An independent test lost the row by which a successor had taken a transactional id over. The replay passed the hole, and the older row counted again.

Whoever accepts a loss in the coordinators' log now first appends a notice to each shard that it concerns. A row from before the notice is treated as one from before a restore, so every producer of that shard must begin again.
`a_producer_stays_fenced_when_the_row_that_fenced_it_is_lost` shows it.
