# Bug 89: A takeover offered its copies to the same servers for ever

## How it showed

An independent review suspected it from reading, and the simulator then showed it. A takeover that finds the log's last entries on too few servers copies them to others before it goes on.
If the first servers that it chose answered surveys but stored nothing, as with a full disk or a link that loses large packets, it waited for good, though another server would have taken the copies.
So the runbook's advice to start more log servers did not always help. Nothing was lost.

## Cause

Each try took the first three servers that answered, members first and then in the order of the ring. No try remembered what had failed before.

## Fix

The takeover counts how often each server has failed to store its copies, and takes those with the fewest failures first. Repair and rolls already leave out servers that fail.

## Tests

`a_takeover_offers_its_copies_to_other_servers_when_the_first_take_none`, in `log_hazards`. Without the fix it is still waiting after ten minutes.

## Cost

None.

## What failed on the way

Nothing.

## Attempt to break it

An independent review put the only server that takes copies 12 ms away, as in another rack, and the takeover again waited for good. Its survey ended once the nearer ones had answered, so that server was never a candidate.
After a failure the survey now waits for every server, which may add one patience to each further try: `a_takeover_offers_its_copies_to_a_distant_server_when_the_near_ones_take_none`.
A roll in the same position found the distant server within 1.2 s, at 12 ms and at 60 ms.
