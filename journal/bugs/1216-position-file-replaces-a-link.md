# Bug 1216: a position file that was a link was replaced

## How it showed

An independent test of the operator's tools gave `read --position-file` a fresh link to one file on each run, as deployments do. The second run printed the events again.

## Cause

The new text was renamed over the link.

## Fix

The path is resolved first, even if the link's target does not exist yet.

## Tests

`a_position_file_that_is_a_link_stays_one_even_before_its_target_exists`.

## Cost

None.
