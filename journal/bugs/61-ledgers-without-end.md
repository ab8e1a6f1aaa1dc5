# Bug 61: one stuck disk made ledgers without end

## How it showed

One of three log servers answered, but its disk finished no write. Each log rolled away from it and back, and had 401 ledgers after ten minutes. Every survey cost a healthy server the square of that number.

## Cause

A log that lacked a third copy tried a doubtful server again after a second, however often it had failed. For each ledger that a survey named, a server went through all earlier ones.

## Fix

Once a server has left more than three ledgers short, the wait before it is tried again doubles with each. So the number of ledgers grows with the logarithm of the time. Repair goes on offering it
what it lacks, and the wait ends when it has stored that, or when the log is truncated. It is still used if a quorum needs it. A server now goes through a survey's ledgers once.

## Tests

`a_server_that_stores_nothing_does_not_make_ledgers_without_end` and `a_disk_that_was_stuck_for_an_hour_has_made_few_ledgers_and_is_soon_used_again`, in `cargo test -p anabranch-sim --test sim log_hazards::`.

## Cost

A server that has failed many times takes appends again only once it has been repaired, or has waited. No format or protocol changed.

## What failed on the way

Nothing.

## Attempt to break it

An independent review found nothing. It added `two_stuck_disks_of_three_make_few_ledgers_and_the_log_goes_on_when_one_works`, in which the disk that returns is the one that has failed most often.
It also repeated the first case on real processes for five minutes, with syncs held up by `strace`. The cluster's logs had rolled 59, 68, 75, 76 and 83 times in all at the end of each minute, and a write took at most 55 ms.
