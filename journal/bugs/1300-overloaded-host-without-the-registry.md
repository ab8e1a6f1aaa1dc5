# Bug 1300: an overloaded host that has lost the registry keeps its containers

It was known from reading the code. An independent stress test of release 0.2.0 then showed it on real processes.

## How it showed

A host that was short of CPU was cut off from the registry. Its log could not be truncated, and after 47 s it had filled the log servers, which stopped every host's writes.

## Cause

A flood of packets can crowd out a host's calls to the registry, and a move would only take the flood along. So an overload excused the loss, whatever its kind and however long it lasted.

## Fix

One rule now covers the registry and [failing pulls](340-busy-hosts-stay-apart.md). A flood that stalls one connection for seconds also stalls the host's reports to the leader. So an overload is an excuse only if a report has been overdue in the last 10 s, and then for 30 s at most.

## Test

`an_overloaded_host_that_has_lost_the_registry_hands_its_container_over`.

## Cost

The successor gets the load, and may be overloaded in turn.
