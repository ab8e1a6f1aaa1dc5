# Bug 133: a container was handed back for ever to a host without long-term storage

## How it showed

In a simulated cluster of 14 hosts with lasting faults, a stream could not be read, and some containers had moved over 90 times.
Three hosts are enough. One is cut off from storage, and the registry answers the others 700 ms late. That gave 82 moves in two minutes.

## Cause

The container left the sick host for one that had replayed its log. That takeover needed 3 s, and after 400 ms its host said that the log was not promptly in reach. The sick host was ready at once, and got the container back.
Each takeover in a row is given twice as long, but the count began again whenever the container was served.

## Fix

The count goes on while the container is served by a host that it is to leave: one with a verdict, one that is draining, or a stand-in for a home that is well ([moves](../../crates/controller/src/policy/container_placer/moves.rs)).
It begins again if that host fails.

## Tests

`a_container_is_not_handed_back_for_ever_to_a_host_without_storage` and `a_container_is_not_handed_back_for_ever_on_its_way_home`, in `control`.

## Cost

After several such rounds, a takeover that really cannot reach its log is left for up to 25 s. One that is stuck for no known reason a second time is left for 80 s or more, as in a single outage. No format or protocol changed.

## What failed on the way

Nothing.

## Attempt to break it

An independent review broke the first fix, which covered only owners with a verdict. A container on its way to a home with a slow registry still moved 22 times in 30 s, for good.
The same fault with a draining owner, or one without the registry, settled by itself.

A later review ran the second fix on 200 seeds with two to five hosts. At random, each had a registry that was 0.2 to 1.5 s late, lacked storage, or restarted. After 150 s no container moved for a minute, and writes were acknowledged. That test is not kept.
