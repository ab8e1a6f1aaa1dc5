# Bug 1830: a declaration that has lapsed lets one old disk take a log back

## How it showed

It was found by reading, and both cases then lost 40 acknowledged events on real processes. Release 0.3.0 waits in both cases below.

Of three log servers, C and then B stop, and B is declared lost. A's machine is copied, with the registry. B returns with its disk, and A and B acknowledge events.
After a power cut, A returns on the copy, C returns, and B stays off. A and C then serve without those events.
The same happens if B and C go together, and B was only paused or cut off.

## Cause

- The set of keepers can shrink to one, so one disk decides what follows it.
- A change of the set believes a declaration that was made before a voter's last start. That voter's disk may have been the only one here to know that the server came back.
- A declared server that was only cut off makes no mark while it is idle, so its declaration goes on standing.

## Fix

This bug is **fixed**, and both cases now wait on real processes. A set never has fewer than two members, a declaration counts only if it is later than each restarted voter's start, and a server that sees its own declaration makes a mark.
