# Bug 133: a container was handed back for ever to a host without long-term storage

## How it showed

In a simulated cluster of 14 hosts with lasting faults, a stream could not be read, and some containers had moved over 90 times.
Three hosts are enough. One is cut off from storage, and the registry answers the others 700 ms late. That gave 82 moves in two minutes.

## Cause

The container left the sick host for one that had replayed its log. That takeover needed 3 s, and after 400 ms its host said that the log was not promptly in reach. The sick host was ready at once, and got the container back.
Each takeover in a row is given twice as long, but the count began again whenever the container was served.

## Fix

The count goes on while the container is served by a host that is slow or lacks storage ([moves](../../crates/controller/src/policy/roster/moves.rs)).

## Tests

`a_container_is_not_handed_back_for_ever_to_a_host_without_storage`, in `control`.

## Cost

After several such rounds, a takeover that really cannot reach its log is left for up to 25 s. No format or protocol changed.

## What failed on the way

Nothing.

## Attempt to break it

No one else has attacked this repair.
