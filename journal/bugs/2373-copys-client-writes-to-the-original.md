# Bug 2373: an event for a running copy of a cluster was stored in the original

It broke S22. `anabranch-sim copies --seed 840210008` showed it at d1ce113b, as the only failure in 3,700 seeds of that scenario. An independent test then showed that it loses data: see bugs [2655](2655-copys-client-deletes-the-originals-streams.md), [2656](2656-node-wait-answers-for-the-original.md) and [2657](2657-copys-listener-joins-the-original.md).

## How it showed

A copy of a cluster's disks started beside its running original, on one network, and its controller came up before some of its hosts. Clients that had only the copy's addresses wrote to the original, and stayed there if its routes had the higher version.

## Cause

The first guess was that the first assignment lists every host at its stored address. It does not: it already waited until each of those had reported or been declared down.
But a host that a leader has never heard counted as one that had *fallen silent*. So once it was declared down it came back into the routes as a [stranded owner](1980-owner-with-a-quorum-leaves-the-routes.md), at the original's address, until another host served its containers.

## Fix

One set, `UnprovenHosts`, has the addresses that a leader found when it began. No host is told one, be it as a host that is up, a stranded owner or a new host. A report from an address proves it, and a report from a host that already has an assignment proves the whole placement. [The options](../unproven-hosts.md) are in the journal.
It is all in the leader, so it protects clients of every release.

## Cost

If the leader and every host that it reaches have restarted at once, a silent owner leaves the routes at once. Nothing could tell that from a copy.

## Tests

`a_copys_routes_never_name_a_host_of_the_original`, `an_event_for_a_copy_is_not_stored_in_the_original`, `a_new_leader_keeps_a_stranded_owner_unless_every_host_has_begun_afresh_as_in_a_copy` and `a_host_that_registered_before_its_leader_began_is_placed_only_once_it_has_reported`.
