# Tests that changed when 0.4.0 was frozen

A server now speaks three versions of the protocol, and greets with the middle one. [The journal](../three-protocols.md) says why.

| test | change |
| --- | --- |
| those of `commands/versions.rs` | The newest version that is refused is still 19, which is now three behind. The host's hello must name the middle version, and count one later. |
| `nodes_of_0_3_and_clients_of_earlier_ones_are_refused` | It was renamed. |
| `a_client_of_the_last_release_does_all_its_work_in_its_own_protocol` | It poses as 0.4.0, and a new test keeps the run as 0.3.0. |
