# Bug 146: containers stay on a host without long-term storage, if the only host that has it has a verdict

This is fixed. It lost nothing.

## How it showed

In 8 of 1,473 fresh seeds of `work_goes_on_among_distant_racks_after_long_outages_of_storage`, old events could not be read, and nothing was tiered.
They were 51000375, 51000464, 51000632, 51000638, 51000797, 51000898, 51000971 and 51001148. The usual case was a host that reached all that it needed, but had been found silent or slow by the other hosts, which lacked the storage.

## Causes

1. A host is found cut off from storage only while storage answers another. The answers to a host that had a verdict did not count.
2. A container that was being served left a host with a verdict only for one that had none.

## Fix

1. After 30 s, any host's answer counts ([evidence](../../crates/controller/src/policy/evidence.rs)).
2. A host that has a verdict and lacks storage hands its containers to any host that has not both, and is not drained. Hosts with no verdict come first. Once those have all missed the log, the others take turns ([moves](../../crates/controller/src/policy/container_placer/moves.rs)).

## Tests

`old_events_can_be_read_though_the_only_host_with_long_term_storage_has_a_verdict`, in `control`. It failed at all three seeds without the fix, and also with the second part alone. The eight seeds pass with both.

## Cost

While no host is both well and has storage, a slow or silent host gets all the load. If clients cannot reach that host either, writes stop at once, where they used to stop when the logs were full. No format or protocol changed.

## What failed on the way

The second part alone mended only four of the eight seeds. A leader that does not reach the host with storage still keeps leading: see [bug 67](67-slow-failovers.md#what-is-left).

## Attempt to break it

It has run under [fresh seeds](../fresh-seeds.md). An independent review ran 66 cases with three to five hosts. One was silent or slow, and the others lacked storage or log servers, or were slow, at random.
In most, the first then froze, died, or lost its storage or log servers. Of four writes a minute apart none took over 5 s, and no container moved in the last two minutes. Faults that come and go were not run.
