# The transport's stubs count as having answered

`connect` in `crates/client/src/transport/tests.rs` now calls `trust_all` after connecting. No assertion has changed.

A client whose seed is not in the routes now keeps to it until a listed host has answered. The stubs answer no such call, so the
client with the seed `drained` would take itself to be behind a load balancer. The test is of a client that can reach the hosts.
