# 502: A standby built on a lost attachment

**Fixed.** An independent test of backups found it.

## How it showed

After the file with the tokens was lost, a standby confirmed 631 more backups. None of those that it kept could be restored.

## Cause

It looked only for missing objects of events, and only when it pruned.

## Fix

It lists its location against all that its newest backup needs, as often as a tenth of its time allows, and writes again whatever is missing. Each prune also reads the attachments, and reports any damage that it finds to the run.
A backup that is confirmed between the loss and the next look still lacks the file, as do those from before the loss.

## Tests

`a_running_standby_replaces_an_attachment_that_is_lost_or_damaged`

## Cost

At most two more listings for each backup.
