# Bug 1281: hosts at new IP addresses stall small writes

An independent test of what surrounds a cluster found it in release 0.2.0, on real processes.

## How it showed

In a rolling restart, hosts kept their names and got new addresses, as pods do. Small writes waited up to 14 s, though DNS was right throughout.

## Cause

A client kept each host's IP address for datagrams, even once the routes had said that the host was gone.

## Fix

It forgets the address when the host leaves the routes, joins them or has another boot. An idle client hears none of that, so it also looks the host up when it enquires about a late answer, and repeats the enquiry if the address has changed.

## Tests

`a_terminal_that_has_seen_its_owner_leave_sends_nothing_more_to_its_old_ip_address` and `a_terminal_that_was_idle_while_its_hosts_moved_does_not_wait_for_a_timeout`.

## Cost

A restart costs one lookup in each client that sends to that host again. A host that is late costs each waiting client a lookup in 5 s at most, unless its address is numeric.
