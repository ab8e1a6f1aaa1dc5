# Bug 37: a client never tried its other seeds while its one known host answered with errors

## How it showed

A client could not connect if it drew a seed that had not heard from a controller. A running client whose routes listed one host was stuck for as long as that host was cut off from the others, though its seeds were sound.

## Cause

Seeds were consulted only after a connection was lost. Watches, and the choice of another gateway, looked only at the hosts that the routes listed.

## Fix

One rule, in `hosts/search.rs`. When requests have failed for two timeouts and the routes have not changed, the client asks one address after another for its routes, by a connection:
the listed hosts, its seeds, and the last eight hosts that left the routes. Throttling does not count as failure.

## Tests

`cargo test --workspace --test client seeds`, and `a_client_finds_a_drained_host_that_has_been_given_the_containers_back`.

## Cost

During an outage, each client that is failing opens one more short connection every 2 s, slowing to one in 16 s.

## What failed on the way

Nothing.

## Attempt to break it

The search begins only on errors, so an independent review tried a reader whose subscription is open and idle when its only known host is cut off. It found the other hosts at each of three seeds, with and without datagrams.
That is now the test `a_reader_that_is_waiting_at_the_tail_leaves_the_only_host_in_its_routes_when_that_is_cut_off`.
