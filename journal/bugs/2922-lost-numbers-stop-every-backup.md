# Bug 2922: one lost object of a named writer's old numbers stopped every backup

An independent test lost such an object. Every event could be read, so there was no loss to accept, but each backup failed, and an offline one dropped all groups and state.

A backup now finds the damaged stretch of pages and leaves just that out, with a warning. The restored cluster refuses a replay of those numbers, as the original does.
`a_lost_page_of_a_named_writers_numbers_costs_nothing_else` shows it.
